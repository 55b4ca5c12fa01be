//! How the workers of one consumer divide the shards among them. No I/O.
//!
//! Each worker sends a heartbeat about once a second, and is told its share. A shard has one owner
//! at a time. It changes hands in two steps: its owner is first told to stop, and gives it up with
//! the heartbeat that saves its last cursors. Only then can another worker take it. A worker whose
//! lease has run out loses its shards at once.
//!
//! No commit depends on any of this. Whoever gets a shard starts from the saved cursors, so a wrong
//! clock or a paused worker can only cause repeats.

use std::{collections::BTreeMap, time::Duration};

use fencepost_core::{Error, Result, Shard, Share, Timestamp};
use serde::{Deserialize, Serialize};

/// A worker that has not been heard for this long is taken for dead.
pub const LEASE: Duration = Duration::from_secs(10);
/// A heartbeat that changes nothing else is written only if the last one is this old.
const RENEW_AFTER: Duration = Duration::from_secs(3);
/// One more worker would have no shard, and gets `too_large`.
const WORKERS_MAX: usize = Shard::COUNT;

/// A worker's sign of life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// A name that no other running worker of the consumer has.
    pub worker: String,
    /// The shards whose commits it may still be handling. `None` if it is leaving.
    pub holds: Option<Share>,
}

/// The live workers, by name.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Workers(BTreeMap<String, Lease>);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Lease {
    /// By the clock of the node that wrote it.
    renewed: Timestamp,
    owns: Share,
}

impl Lease {
    /// One from a clock that is far ahead must not last until that time has come.
    fn age(&self, now: Timestamp) -> Duration {
        Duration::from_micros(now.0.abs_diff(self.renewed.0))
    }
}

impl Workers {
    /// Renews a worker's lease, and gives the shards that it should follow from now on.
    pub fn hear(&mut self, heartbeat: &Heartbeat, now: Timestamp) -> Result<Share> {
        let Heartbeat { worker, holds } = heartbeat;
        self.0.retain(|name, lease| name == worker || lease.age(now) < LEASE);
        let lease = self.0.remove(worker);
        let Some(holds) = holds else { return Ok(Share(0)) };
        if self.0.len() >= WORKERS_MAX {
            return Err(Error::TooLarge(format!("a consumer has at most {WORKERS_MAX} workers")));
        }
        let owned = lease.as_ref().map_or(0, |lease| lease.owns.0);
        let free = !self.0.values().fold(owned, |taken, lease| taken | lease.owns.0);
        let quota = self.quota(worker);
        let kept = lowest(owned, quota);
        let share = kept | lowest(free, quota - kept.count_ones() as usize);
        let renewed =
            lease.filter(|lease| lease.age(now) < RENEW_AFTER).map_or(now, |it| it.renewed);
        self.0.insert(worker.clone(), Lease { renewed, owns: Share(share | owned & holds.0) });
        Ok(Share(share))
    }

    /// Whether no lease is running.
    pub fn are_gone(&self, now: Timestamp) -> bool {
        self.0.values().all(|lease| lease.age(now) >= LEASE)
    }

    /// How many shards are due to a worker beside those in the map. The first names get the odd ones.
    fn quota(&self, worker: &str) -> usize {
        let count = self.0.len() + 1;
        let rank = self.0.keys().filter(|name| name.as_str() < worker).count();
        Shard::COUNT / count + usize::from(rank < Shard::COUNT % count)
    }
}

/// The first `count` shards of a set.
fn lowest(shards: u64, count: usize) -> u64 {
    (0..u64::BITS).map(|bit| shards & 1 << bit).filter(|shard| *shard != 0).take(count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Workers that hold what they were last told.
    #[derive(Default)]
    struct Team {
        workers: Workers,
        shares: BTreeMap<String, Share>,
        seconds: u64,
    }

    impl Team {
        fn beat(&mut self, worker: &str, holds: Option<Share>) -> Result<Share> {
            let heartbeat = Heartbeat { worker: worker.into(), holds };
            self.workers.hear(&heartbeat, Timestamp(self.seconds * 1_000_000))
        }

        /// Runs these workers alone, and gives the sizes of their shares, which must never overlap.
        fn run(&mut self, names: &[&str], seconds: u64) -> Vec<u32> {
            self.shares.retain(|name, _| names.contains(&name.as_str()));
            for _ in 0..seconds {
                self.seconds += 1;
                for name in names {
                    let holds = self.shares.remove(*name).unwrap_or_default();
                    let share = self.beat(name, Some(holds)).unwrap();
                    assert!(self.shares.values().all(|other| other.0 & share.0 == 0));
                    self.shares.insert((*name).into(), share);
                }
            }
            self.shares.values().map(|share| share.0.count_ones()).collect()
        }
    }

    #[test]
    fn shards_are_dealt_evenly_and_taken_from_the_dead_and_the_departed() {
        let mut team = Team::default();
        assert_eq!(team.run(&["b"], 1), [64]);
        assert_eq!(team.run(&["a", "b", "c"], 4), [22, 21, 21]);
        let before = team.shares["a"];
        assert_eq!(team.run(&["a", "c"], 6), [22, 21]);
        assert_eq!(team.run(&["a", "c"], 5), [32, 32]);
        assert_eq!(team.shares["a"].0 & before.0, before.0, "a survivor keeps what it had");
        team.beat("a", None).unwrap();
        assert_eq!(team.run(&["c"], 1), [64]);
    }

    #[test]
    fn a_shard_stays_with_a_live_worker_until_it_lets_go() {
        let mut team = Team::default();
        let all = team.beat("slow", Some(Share(0))).unwrap();
        for second in 0..30 {
            team.seconds = second;
            assert_eq!(team.beat("new", Some(Share(0))), Ok(Share(0)));
            assert_eq!(team.beat("slow", Some(all)), Ok(Share(0xffff_ffff)));
        }
        team.beat("slow", Some(Share(0xffff_ffff))).unwrap();
        assert_eq!(team.beat("new", Some(Share(0))), Ok(Share(!0xffff_ffff)));
    }

    #[test]
    fn a_worker_that_wakes_after_its_lease_owns_nothing() {
        let mut team = Team::default();
        team.run(&["paused"], 1);
        assert_eq!(team.run(&["other"], 11), [64]);
        assert_eq!(team.beat("paused", Some(Share(u64::MAX))), Ok(Share(0)));
    }

    #[test]
    fn there_is_a_worker_for_each_shard_at_most() {
        let names = Vec::from_iter((0..64).map(|number| number.to_string()));
        let mut team = Team::default();
        assert_eq!(team.run(&Vec::from_iter(names.iter().map(String::as_str)), 4), [1; 64]);
        assert_eq!(team.beat("more", Some(Share(0))).unwrap_err().code(), "too_large");
    }
}
