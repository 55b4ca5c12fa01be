//! Deletes the generations that have expired, and the objects that no other needs.
//!
//! Another backup may be about to list an object that no generation has yet. So a sweep deletes only
//! objects that were in the backup *before* its round read the source, and that the round's own
//! generation lacks. The source had dropped those by then, and never takes an object back. A backup
//! that read the source earlier cannot store its generation, since this round has taken the number.

use std::{collections::HashSet, time::Duration};

use fencepost_core::{Error, Result, Timestamp};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::generation::Generation;
use crate::shard::{Ends, of_backup};

/// Each generation is kept for this long. Older ones would hold every tier of every commit.
const ALL_FOR: Duration = Duration::from_secs(3600);
/// After that, only the first in each stretch of this length is.
const ONE_IN: Duration = Duration::from_secs(300);
const READS_AT_ONCE: usize = 16;

pub struct Sweep {
    /// The keys under `shards/`, from before the source was read.
    pub listed: HashSet<String>,
    /// The generation that the round has then stored.
    pub newest: u64,
}

impl Sweep {
    pub async fn run(self, ends: &Ends, keep: Duration) -> Result<()> {
        let target = &ends.target;
        let time = |number| async move {
            Ok::<_, Error>(
                target.modified(&Generation::key(number)).await?.map(|time| (number, time)),
            )
        };
        let mut numbers = Generation::numbers(target).await?;
        numbers.retain(|number| *number <= self.newest);
        let times = stream::iter(Vec::from_iter(numbers.into_iter().map(time)));
        let times: Vec<_> = times.buffered(READS_AT_ONCE).try_collect().await?;
        let times = Vec::from_iter(times.into_iter().flatten());
        if times.last().is_none_or(|(number, _)| *number != self.newest) {
            // Another backup has swept since.
            return Ok(());
        }
        let (kept, expired) = split(&times, keep);
        let expired = Vec::from_iter(expired.into_iter().map(Generation::key));
        // In this order, a generation that is there is whole.
        target.delete(&expired).await?;
        let needed = self.needed(ends, kept).await.map_err(of_backup)?;
        let garbage = Vec::from_iter(self.listed.difference(&needed).cloned());
        ends.held.lock().retain(|key| needed.contains(key) || !self.listed.contains(key));
        target.delete(&garbage).await
    }

    async fn needed(&self, ends: &Ends, kept: Vec<u64>) -> Result<HashSet<String>> {
        let load = |number| async move { (number, Generation::load(&ends.target, number).await) };
        let loads = Vec::from_iter(kept.into_iter().map(load));
        let (mut loads, mut needed) = (stream::iter(loads).buffered(READS_AT_ONCE), HashSet::new());
        while let Some((number, generation)) = loads.next().await {
            let generation = match generation {
                // Nothing can be recovered from it.
                Err(Error::Damaged { .. }) if number != self.newest => continue,
                generation => generation?,
            };
            let is_known = |key: &str| needed.contains(key);
            let histories = generation.shards.values().map(|entry| &entry.history);
            let reads = Vec::from_iter(histories.map(|it| ends.backup.needed_parts(it, is_known)));
            let parts = try_join_all(reads).await?;
            needed.extend(parts.iter().flatten().map(|part| part.key()));
        }
        Ok(needed)
    }
}

/// Divides generations into the kept and the expired. Their times are by the bucket's clock, and
/// ages count from the newest. One ages only once the next is there, as it is the state until then.
fn split(times: &[(u64, Timestamp)], keep: Duration) -> (Vec<u64>, Vec<u64>) {
    let now = times.last().map_or(0, |(_, time)| time.0);
    let stretch = |index: usize| u128::from(times[index].1.0) / ONE_IN.as_micros();
    let is_kept = |index: &usize| {
        let Some((_, replaced)) = times.get(index + 1) else { return true };
        let age = Duration::from_micros(now.saturating_sub(replaced.0));
        // The state in which a quiet cluster stayed is kept as well.
        let is_at_an_edge = *index == 0
            || stretch(index - 1) != stretch(*index)
            || stretch(index + 1) > stretch(*index) + 1;
        // A put that landed after its generation had gone may lack objects.
        let is_late = times[*index].1.0 > replaced.0 + ALL_FOR.as_micros() as u64;
        age <= keep && (age <= ALL_FOR || is_at_an_edge) && !is_late
    };
    let (kept, expired): (Vec<_>, Vec<_>) = (0..times.len()).partition(is_kept);
    let numbers = |indexes: Vec<usize>| indexes.into_iter().map(|index| times[index].0).collect();
    (numbers(kept), numbers(expired))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(seconds: impl IntoIterator<Item = u64>, keep_s: u64) -> Vec<u64> {
        let times = Vec::from_iter(seconds.into_iter().map(|s| (s, Timestamp(s * 1_000_000))));
        split(&times, Duration::from_secs(keep_s)).0
    }

    #[test]
    fn the_state_at_any_time_within_the_keep_stays() {
        assert_eq!(kept([0, 10, 500, 990, 1000], 600), [10, 500, 990, 1000]);
        assert_eq!(kept([0, 10, 900_000], 1), [10, 900_000]);
        assert_eq!(kept([7], 1), [7]);
    }

    #[test]
    fn a_generation_that_came_back_long_after_its_successor_goes_again() {
        assert_eq!(kept([0, 8000, 300, 299, 9000], 90_000), [0, 300, 299, 9000]);
    }

    #[test]
    fn after_an_hour_one_in_five_minutes_stays_and_the_last_before_a_lull() {
        let day = 24 * 3600;
        let once = kept((0..=day).step_by(5), day);
        let (old, recent) = once.split_at(once.partition_point(|s| *s < day - 3605));
        assert!(old.iter().copied().eq((0..day - 3605).step_by(300)), "{old:?}");
        assert_eq!(recent.len(), 722);
        assert_eq!(kept([0, 5, 10, 5000, 9000], day), [0, 10, 5000, 9000]);
    }
}
