//! How busy a lane is, and which shards make it so.
//!
//! Everything is counted where it happens, so the figures stay true whatever the fan-out is.

use std::time::Duration;

use rustc_hash::FxHashMap;

use fencepost_core::Shard;

use crate::{Demand, LinkId, plan::median};

/// While a lane rations, its shards are taken to want at most this many times what they get. Each
/// refusal brings a repeat, so a higher figure would mostly count those.
const WANTED_FACTOR_MAX: f64 = 3.0;
/// A round trip is late if it takes this much longer than its link's quickest.
const LATE_TRIP: Duration = Duration::from_millis(10);

/// One shard's counts since the load was last measured.
#[derive(Default)]
pub(crate) struct ShardCounts {
    pub commits: usize,
    pub commit_bytes: usize,
    /// Transactions that came while the lane rationed, whether or not they went on.
    pub starts: usize,
    /// Requests and replies.
    pub messages: usize,
    pub reply_bytes: usize,
}

/// The counts that belong to no one shard.
#[derive(Default)]
pub(crate) struct LaneCounts {
    pub frames: usize,
    pub slots: usize,
    /// The batches in those slots, copies included.
    pub batches: usize,
    /// Each link's late round trips, and all of them.
    trips: FxHashMap<LinkId, (usize, usize)>,
}

impl LaneCounts {
    pub fn count_round_trip(&mut self, link: LinkId, delay: Duration) {
        let (late, all) = self.trips.entry(link).or_default();
        (*late, *all) = (*late + usize::from(delay > LATE_TRIP), *all + 1);
    }

    pub fn late_trips_share(&self) -> f64 {
        median(self.trips.values().map(|(late, all)| ratio(*late, *all))).unwrap_or(0.0)
    }

    /// What a shard sent to nodes and to the bucket.
    fn sent_bytes(&self, shard: &ShardCounts) -> f64 {
        let copies = ratio(self.batches, self.slots).max(1.0);
        shard.reply_bytes as f64 + shard.commit_bytes as f64 * copies
    }

    /// Divides the lane's frames among its shards by their messages, and adds what was refused.
    pub fn demands(&self, shards: &[(Shard, ShardCounts)], seconds: f64) -> Vec<(Shard, Demand)> {
        let messages: usize = shards.iter().map(|(_, counts)| counts.messages).sum();
        // An idle lane's frames are pings, which no move would take off it.
        let frames_a_message = ratio(self.frames, messages).min(1.0);
        let demand = |counts: &ShardCounts| {
            let wanted = ratio(counts.starts, counts.commits).clamp(1.0, WANTED_FACTOR_MAX);
            let rate = |count: f64| (count * wanted / seconds) as f32;
            Demand {
                commits: rate(counts.commits as f64),
                packets: rate(counts.messages as f64 * frames_a_message),
                bytes: rate(self.sent_bytes(counts)),
            }
        };
        shards.iter().map(|(shard, counts)| (*shard, demand(counts))).collect()
    }
}

fn ratio(count: usize, of: usize) -> f64 {
    count as f64 / of.max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_node_makes_no_lane_late_however_busy_it_is() {
        let mut counts = LaneCounts::default();
        let mut share_after = |link, trips, delay_ms| {
            let delay = Duration::from_millis(delay_ms);
            (0..trips).for_each(|_| counts.count_round_trip(LinkId(link), delay));
            counts.late_trips_share()
        };
        assert_eq!([share_after(1, 3, 2), share_after(2, 1000, 50)], [0.0; 2]);
        assert_eq!(share_after(1, 1, 50), 0.25);
    }
}
