//! Turns the lanes' reports into loads.
//!
//! A sequencer runs out of processor, packets or bytes, and the cluster's load is the highest of the
//! three. The aims are a third to a half of what an ordinary machine carries. An operator whose hubs have
//! thinner links says so, which lowers the aim for bytes.

use fencepost_core::Shard;

use super::LaneLoad;
use crate::Demand;

/// A lane's packets and bytes, for each commit of its rate. With 8,000 commits a second they are
/// 10,000 packets and 40 MB, which is about 28 MB on the wire.
const PACKETS_PER_COMMIT: f64 = 1.25;
const BYTES_PER_COMMIT: f64 = 5000.0;
/// On a link whose capacity is known, a lane aims at this share of it: the rest is for compaction,
/// bursts and uneven shards. But it aims at no less than that share of its usual bytes.
const CAPACITY_SHARE: f64 = 1.0 / 3.0;
const BYTES_SHARE_MIN: f64 = 1.0 / 8.0;
/// A lane makes some 75 writes a second however few its commits, and part of its packets go to
/// every node however few its shards. So packets call for no lane with less than this share of the
/// rate, which is 39 commits in a slot.
const RATE_SHARE_MIN: f64 = 3000.0 / 8000.0;
/// Commits that are larger than this on average are a bulk load.
const BULK_COMMIT_BYTES: f64 = 8.0 * BYTES_PER_COMMIT;
/// A bulk load needs no room for bursts, and the trade pays for the lanes that it leaves behind. So each
/// is planned for this many times the usual bytes, which leaves half of its link for segments.
const BULK_FACTOR: f64 = 1.5;
/// The weight of one look in a running mean.
const SMOOTHING: f64 = 0.3;

/// A number for each shard.
pub(super) type ByShard = [f64; Shard::COUNT];

/// What one lane should carry in a second.
#[derive(Clone, Copy)]
pub(super) struct Aim {
    commits: f64,
    bytes: f64,
}

impl Aim {
    pub fn new(lane_rate: f64, link_bytes_per_s: Option<f64>) -> Self {
        let usual = lane_rate * BYTES_PER_COMMIT;
        let bytes = link_bytes_per_s.map_or(usual, |link| link * CAPACITY_SHARE);
        Self { commits: lane_rate, bytes: bytes.clamp(usual * BYTES_SHARE_MIN, usual) }
    }
}

/// A sum or a mean of [`Demand`]s.
#[derive(Clone, Copy, Default)]
struct Cost {
    commits: f64,
    packets: f64,
    bytes: f64,
}

impl Cost {
    /// Adds `demand`, which counts `times` over.
    fn plus(self, demand: Demand, times: f64) -> Self {
        Self {
            commits: self.commits + f64::from(demand.commits) * times,
            packets: self.packets + f64::from(demand.packets) * times,
            bytes: self.bytes + f64::from(demand.bytes) * times,
        }
    }

    fn times(self, factor: f64) -> Self {
        let Self { commits, packets, bytes } = self;
        Self { commits: commits * factor, packets: packets * factor, bytes: bytes * factor }
    }

    /// The commits, packets and bytes, in lanes.
    fn in_lanes(self, aim: Aim) -> [f64; 3] {
        let packets = self.packets / PACKETS_PER_COMMIT;
        [self.commits / aim.commits, packets / aim.commits, self.bytes / aim.bytes]
    }

    fn load(self, aim: Aim) -> f64 {
        let [commits, packets, bytes] = self.in_lanes(aim);
        let bytes = bytes.min(self.commits * BULK_COMMIT_BYTES / aim.bytes);
        commits.max(bytes).max(packets.min((commits / RATE_SHARE_MIN).round()))
    }
}

/// How many lanes the cluster needs. Packets and bytes are a node's limits, so they call for no more
/// than `hubs`.
pub(super) fn needed(lanes: &[LaneLoad], aim: Aim, hubs: usize, counts_refusals: bool) -> f64 {
    let sum = total(lanes, counts_refusals);
    sum.load(aim).min(hubs as f64).max(sum.commits / aim.commits)
}

fn total(lanes: &[LaneLoad], counts_refusals: bool) -> Cost {
    let mut sum = Cost::default();
    for lane in lanes {
        let share = counted_share(lane, counts_refusals);
        sum = lane.load.shards.iter().fold(sum, |sum, (_, demand)| sum.plus(*demand, share));
    }
    sum
}

/// How much of what a lane is offered counts.
fn counted_share(lane: &LaneLoad, counts_refusals: bool) -> f64 {
    if counts_refusals { 1.0 } else { 1.0 / lane.load.shortfall() }
}

pub(super) struct Weights {
    /// Each shard's running mean.
    means: [Cost; Shard::COUNT],
    /// A running mean of the bytes a second that all lanes accept in bulk.
    bulk_bytes: f64,
}

impl Default for Weights {
    fn default() -> Self {
        Self { means: [Cost::default(); _], bulk_bytes: 0.0 }
    }
}

impl Weights {
    /// Takes the reports of one look.
    pub fn look(&mut self, lanes: &[LaneLoad], counts_refusals: bool) {
        let Cost { commits, bytes, .. } = total(lanes, false);
        let bulk_bytes = if bytes > commits * BULK_COMMIT_BYTES { bytes } else { 0.0 };
        self.bulk_bytes += (bulk_bytes - self.bulk_bytes) * SMOOTHING;
        for lane in lanes {
            for (shard, demand) in &lane.load.shards {
                let mean = &mut self.means[shard.index()];
                let weight = SMOOTHING * counted_share(lane, counts_refusals);
                let next = mean.times(1.0 - SMOOTHING).plus(*demand, weight);
                // A shard whose lane refuses some of its commits has not become any lighter.
                if !lane.load.is_full || next.commits > mean.commits {
                    *mean = next;
                }
            }
        }
    }

    /// How many lanes a bulk load needs. It stops and goes with each flush, so one look says little.
    pub fn bulk(&self, aim: Aim) -> f64 {
        self.bulk_bytes / (aim.bytes * BULK_FACTOR)
    }

    /// Each shard's part of the cluster's load. An idle one has a little, so that those spread too.
    pub fn shards(&self, load: f64, aim: Aim) -> ByShard {
        let weights = self.means.map(|mean| mean.in_lanes(aim).iter().sum::<f64>() + 1e-6);
        let sum: f64 = weights.iter().sum();
        weights.map(|weight| weight / sum * load + 1e-9)
    }
}
