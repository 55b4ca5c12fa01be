//! Reads from other nodes' caches, and chooses the node that reads a shard's young segments for all.

use std::{collections::BinaryHeap, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::Shard;
use fencepost_history::ShardReader;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::links::Routes;
use crate::transport::{Call, Detector, Path};

/// Sequencers are spared the reads if at least so many other nodes can share them.
const IDLE_READERS_MIN: usize = 8;
/// A shard's reader and its stand-ins.
const READERS_PER_SHARD: usize = 3;
/// A peer that is heard has this long. It may be reading the bucket for all, and to give up sooner
/// would add to the work of a busy cluster.
pub const PATIENCE: Duration = Duration::from_secs(4);

/// Asks for what a peer may have cached: pages, or blocks of young segments. The failure detector
/// says when to give up, and the bucket then has the same.
pub async fn ask_cache(detector: &Detector, peer: &str, call: &Call) -> Option<Bytes> {
    let asked = (!detector.is_unfit(peer)).then(|| detector.ask(peer, call))?;
    timeout(PATIENCE, asked).await.ok()?
}

/// Sends reads of a shard's young segments to one node, so that a cluster fetches them once.
///
/// The shards are dealt out among the nodes that may carry lanes, which pools their memory. The
/// node with the next lot stands in for one that is silent, or has lost the store.
pub struct Readers {
    address: String,
    routes: Arc<Routes>,
    detector: Arc<Detector>,
}

impl Readers {
    pub fn new(address: String, routes: Arc<Routes>, detector: Arc<Detector>) -> Self {
        Self { address, routes, detector }
    }

    /// The nodes that may read for a shard and are fit to, in order.
    fn readers(&self, shard: Shard) -> impl Iterator<Item = String> {
        // While the sequencer is silent, it is its successor that reads, and all writers wait for that.
        let link = self.routes.link_now(shard).filter(|link| link.is_trusted());
        let readers = match link.map(|link| link.path) {
            // A commit with an old base waits for this read, so it must not wait for a third node.
            Some(Path::Local) => vec![self.address.clone()],
            Some(Path::Direct | Path::Tunnel) => self.dealt(shard),
            Some(Path::Inbox) | None => Vec::new(),
        };
        readers.into_iter().filter(|node| !self.detector.is_unfit(node))
    }

    /// Each node draws a lot for each shard, so few shards change hands when the members do.
    fn dealt(&self, shard: Shard) -> Vec<String> {
        let links = self.routes.lanes().into_iter().filter_map(|lane| self.routes.link_of(lane));
        let reports: Vec<_> = links.map(|link| link.report()).collect();
        let is_idle = |node: &&String| reports.iter().all(|report| report.sequencer != **node);
        let members = self.routes.members.lock();
        let willing = || members.list.iter().filter(|member| member.sequences).map(|m| &m.address);
        let spares_sequencers = willing().filter(is_idle).nth(IDLE_READERS_MIN - 1).is_some();
        let mut lots: BinaryHeap<_> = willing()
            .filter(|node| !spares_sequencers || is_idle(node))
            .map(|node| (xxh3_64_with_seed(node.as_bytes(), shard.index() as u64), node))
            .collect();
        let best = std::iter::from_fn(|| lots.pop()).take(READERS_PER_SHARD);
        best.map(|(_, node)| node.clone()).collect()
    }
}

#[async_trait]
impl ShardReader for Readers {
    fn is_here(&self, shard: Shard) -> bool {
        self.readers(shard).next().is_some_and(|reader| reader == self.address)
    }

    async fn ask(&self, shard: Shard, question: Bytes) -> Option<Bytes> {
        let call = Call::History(question);
        for reader in self.readers(shard).take_while(|reader| *reader != self.address) {
            let answer = ask_cache(&self.detector, &reader, &call).await;
            // One that is only slow waits for the bucket, and so would the next.
            if answer.is_some() || !self.detector.is_unfit(&reader) {
                return answer;
            }
        }
        None
    }
}
