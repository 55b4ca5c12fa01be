//! What an engine is started with.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use fencepost_core::limits::INLINE_BYTES_MAX;
use fencepost_sequencer::{FanOut, LANE_PUTS_DEFAULT};
use fencepost_wire::Zone;

use crate::disk::Disk;

/// A node's settings.
#[derive(Clone)]
pub struct Config {
    /// Where other nodes reach this one.
    pub address: String,
    /// The nodes that may fail together with it name the same.
    pub zone: Zone,
    /// Tells its machine from others. A clock of the same machine does not confirm a sequencer's lease.
    /// With `None`, every other node's does.
    pub machine: Option<u32>,
    /// Memory for cached pages and segment blocks.
    pub cache_bytes: usize,
    /// All that the node may take, or 0 if that is not known.
    pub memory_bytes: usize,
    /// Memory for recent commits.
    pub window_bytes: usize,
    /// Whether the node may run lanes.
    pub sequences: bool,
    /// The fewest lanes that the cluster keeps, while this node plans them and the bucket sets none.
    pub lanes_min: usize,
    /// The most slots that each of its lanes starts in a second.
    pub lane_puts: NonZeroU32,
    /// The cache behind memory.
    pub disk: Option<Arc<dyn Disk>>,
    /// The most that it may take.
    pub disk_bytes: u64,
    /// The store's identity. What another store's node left on the disk is not used.
    pub store_id: u128,
    /// Thresholds that only tests change.
    pub tuning: Tuning,
}

impl Config {
    /// The default settings.
    pub fn new(address: String) -> Self {
        Self {
            address,
            zone: Zone::default(),
            machine: None,
            cache_bytes: 1 << 30,
            memory_bytes: 0,
            window_bytes: 256 << 20,
            sequences: true,
            lanes_min: 1,
            lane_puts: LANE_PUTS_DEFAULT,
            disk: None,
            disk_bytes: 16 << 30,
            store_id: 0,
            tuning: Tuning::default(),
        }
    }
}

/// Thresholds that tests shrink, to make rare things happen in short runs.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The least time between a lane's compactions.
    pub flush_gap: Duration,
    /// The same for each of its shards, as each costs a put.
    pub flush_gap_per_shard: Duration,
    /// How long compacted objects stay, so that few readers find one gone.
    pub collect_delay: Duration,
    /// The commits a second for which one lane is planned, unless the bucket sets it.
    pub lane_aim: f64,
    /// The bytes a second that a hub's link carries, unless the bucket sets it.
    pub hub_bytes_per_s: Option<f64>,
    /// How often load is measured and looked at.
    pub plan_gap: Duration,
    /// How long lanes stay after the load that called for them.
    pub shrink_delay: Duration,
    /// Commits with more bytes are uploaded first.
    pub inline_bytes_max: usize,
    /// The smallest send window of a link, if it is not the usual one.
    pub link_window_bytes: Option<usize>,
    /// When a volume gets relays.
    pub fan_out: FanOut,
    /// A relay is late if it takes this long, or up to twice that, over a commit that is known to exist.
    pub relay_patience: Duration,
    /// How many of its last commits a replica can undo, to read cached pages behind its head.
    pub undos_max: u64,
    /// The pages that warming fetches together.
    pub chunk_pages: u32,
    /// A volume up to this size is fetched whole at a miss. At most `chunk_pages`.
    pub small_pages: u32,
    /// The most that the queue of fetches lets be in flight.
    pub fetch_bytes_max: usize,
    /// The memory that a node's lanes have beside their part of the cache.
    pub lanes_own_bytes: usize,
    /// The least time between two checkpoints of a volume's cache.
    pub checkpoint_gap: Duration,
    /// A replica that nobody uses for this long is dropped.
    pub replica_idle: Duration,
    /// A node keeps so many idle replicas, however small its cache.
    pub replicas_min: usize,
    /// A feed by prefix with more volumes than this keeps no replica of the quiet ones. With `None`,
    /// that is a feed which has too many for the node's memory, and was refused before.
    ///
    /// A few thousand here would save 3 KiB for each volume, and most of a large feed's start. That is off
    /// until such feeds have had their independent check. Turn it on then. See `journal/quiet-volumes.md`.
    pub quiet_past: Option<usize>,
    /// How often retention is looked up and applied.
    pub retention_gap: Duration,
    /// The shape of segments.
    pub history: fencepost_history::Tuning,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            flush_gap: Duration::from_secs(2),
            flush_gap_per_shard: Duration::from_millis(125),
            collect_delay: Duration::from_secs(5),
            lane_aim: 8000.0,
            hub_bytes_per_s: None,
            plan_gap: Duration::from_secs(1),
            shrink_delay: Duration::from_secs(600),
            inline_bytes_max: INLINE_BYTES_MAX,
            link_window_bytes: None,
            fan_out: FanOut::default(),
            relay_patience: Duration::from_millis(300),
            undos_max: 1024,
            chunk_pages: 1024,
            small_pages: 256,
            fetch_bytes_max: 256 << 20,
            lanes_own_bytes: 192 << 20,
            checkpoint_gap: Duration::from_secs(20),
            replica_idle: Duration::from_secs(3600),
            replicas_min: 32 << 10,
            quiet_past: None,
            retention_gap: Duration::from_secs(60),
            history: fencepost_history::Tuning::default(),
        }
    }
}
