//! Deletes the generations that have expired, and the objects that no other needs.
//!
//! Another backup may be about to list an object that no generation has yet. So a sweep deletes only
//! objects that were in the backup *before* its round read the source, and that the round's own
//! generation lacks. The source had dropped those by then, and never takes an object back. A backup
//! that read the source earlier cannot store its generation, since this round has taken the number.
//! A source that is put back does take objects back. It counts as another copy, and needs [`spares`].

use std::{collections::HashSet, time::Duration};

use fencepost_core::{Error, Result, Timestamp};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::forks::{Entries, unless_damaged};
use crate::generation::{Generation, Listing};
use crate::shard::{Ends, of_backup};
use crate::{keep, spares};

/// Each generation is kept for this long. Older ones would hold every tier of every commit.
const ALL_FOR: Duration = Duration::from_secs(3600);
/// After that, only the first in each stretch of this length is.
const ONE_IN: Duration = Duration::from_secs(300);
const READS_AT_ONCE: usize = 16;
/// Fewer are read at once if they would pass this size. Each holds all consumers.
const READS_BYTES_MAX: usize = 32 << 20;

pub struct Sweep {
    /// The keys under `shards/`, from before the source was read.
    pub listed: HashSet<String>,
    /// The generation that the round has then stored.
    pub newest: u64,
}

/// When a generation was made.
#[derive(Clone, Copy)]
struct Dates {
    /// By the bucket's clock. For a generation from before 0.6, that may be the time of a move.
    stored: Timestamp,
    /// By the backup's clock, which is trusted only to say which generations lie close together.
    began: Timestamp,
}

/// What a sweep needs of a generation.
struct Found {
    number: u64,
    dates: Dates,
    modified: Timestamp,
    /// Empty if the generation is damaged, as nothing can be recovered from it.
    shards: Entries,
}

impl Sweep {
    pub async fn run(self, ends: &Ends, keep: Option<Duration>) -> Result<()> {
        let target = &ends.target;
        let keep = keep.or(keep::stored(target).await?).unwrap_or(Duration::MAX);
        let mut listed = Generation::list(target).await?;
        listed.retain(|it| it.number <= self.newest);
        // If it is gone, another backup has swept since.
        let Some(newest) = listed.pop().filter(|it| it.number == self.newest) else {
            return Ok(());
        };
        let Some(mut next) = self.read(ends, newest).await? else { return Ok(()) };
        let (now, mut needed, mut expired) = (next.dates.stored, HashSet::new(), Vec::new());
        let mut whole = need(ends, &next.shards, &mut needed).await;

        let largest = listed.iter().map(|it| it.size_bytes).fold(1, usize::max);
        let reads = Vec::from_iter(listed.iter().rev().map(|it| self.read(ends, *it)));
        let reads =
            stream::iter(reads).buffered((READS_BYTES_MAX / largest).clamp(1, READS_AT_ONCE));
        let mut older = reads.try_filter_map(futures::future::ok);
        let mut before = older.try_next().await?;
        while let Some(found) = before {
            before = older.try_next().await?;
            let around = (before.as_ref().map(|it| it.dates), found.dates, next.dates);
            if is_kept(around, now, keep) && !self.has_come_back(ends, &found, &next).await? {
                whole = whole.and(need(ends, &found.shards, &mut needed).await);
            } else {
                expired.push(Generation::key(found.number));
            }
            next = found;
        }
        // In this order, a generation that is there is whole.
        target.delete(&expired).await?;
        whole.map_err(of_backup)?;
        let mut garbage = spares::needless(target, self.newest, &needed).await?;
        garbage.extend(self.listed.difference(&needed).cloned());
        ends.held.lock().retain(|key| needed.contains(key) || !self.listed.contains(key));
        target.delete(&garbage).await
    }

    /// Whether a generation's put has landed again after it had expired, and its objects had gone. A
    /// slow move of the backup gives the same dates, but brings the objects along.
    async fn has_come_back(&self, ends: &Ends, found: &Found, next: &Found) -> Result<bool> {
        if found.modified.0 <= next.modified.0 + ALL_FOR.as_micros() as u64 {
            return Ok(false);
        }
        let mut needed = HashSet::new();
        let read = unless_damaged(need(ends, &found.shards, &mut needed).await)?;
        needed.retain(|key| !self.listed.contains(key));
        if !needed.is_empty() {
            let readable = spares::readable(&ends.target).await?;
            needed.retain(|key| !readable.contains_key(key));
        }
        Ok(read.is_none() || !needed.is_empty())
    }

    /// `None` if it is gone.
    async fn read(&self, ends: &Ends, listing: Listing) -> Result<Option<Found>> {
        let (number, loaded) = (listing.number, listing.load(&ends.target).await);
        let Some(modified) = ends.target.modified(&Generation::key(number)).await? else {
            return Ok(None);
        };
        let (stored, began, shards) = match loaded {
            Err(Error::Damaged { .. }) if number != self.newest => (None, modified, Entries::new()),
            loaded => {
                loaded.map(|it| (it.making.stored, it.began(), it.shards)).map_err(of_backup)?
            }
        };
        let dates = Dates { stored: stored.unwrap_or(modified), began };
        Ok(Some(Found { number, dates, modified, shards }))
    }
}

/// Adds the objects of a generation's shards to `needed`.
async fn need(ends: &Ends, shards: &Entries, needed: &mut HashSet<String>) -> Result<()> {
    let is_known = |key: &str| needed.contains(key);
    let reads = shards.values().map(|entry| ends.backup.needed_parts(&entry.history, is_known));
    let parts = try_join_all(Vec::from_iter(reads)).await?;
    needed.extend(parts.iter().flatten().map(|part| part.key()));
    Ok(())
}

/// Whether a generation stays, by its dates and its neighbours'. It ages only once the next is there,
/// as it is the state until then.
fn is_kept(
    (before, own, next): (Option<Dates>, Dates, Dates),
    now: Timestamp,
    keep: Duration,
) -> bool {
    let stretch = |dates: Dates| u128::from(dates.began.0) / ONE_IN.as_micros();
    let age = Duration::from_micros(now.0.saturating_sub(next.stored.0));
    // The state in which a quiet cluster stayed is kept as well.
    let is_at_an_edge =
        before.map(stretch) != Some(stretch(own)) || stretch(next) > stretch(own) + 1;
    age <= keep && (age <= ALL_FOR || is_at_an_edge)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(seconds: impl IntoIterator<Item = u64>, keep_s: u64) -> Vec<u64> {
        let seconds = Vec::from_iter(seconds);
        let dates = |at: usize| {
            let time = Timestamp(seconds[at] * 1_000_000);
            Dates { stored: time, began: time }
        };
        let (last, keep) = (seconds.len() - 1, Duration::from_secs(keep_s));
        let around = |at: usize| (at.checked_sub(1).map(dates), dates(at), dates(at + 1));
        let kept = (0..last).filter(|at| is_kept(around(*at), dates(last).stored, keep));
        kept.chain([last]).map(|at| seconds[at]).collect()
    }

    #[test]
    fn the_state_at_any_time_within_the_keep_stays() {
        assert_eq!(kept([0, 10, 500, 990, 1000], 600), [10, 500, 990, 1000]);
        assert_eq!(kept([0, 10, 900_000], 1), [10, 900_000]);
        assert_eq!(kept([7], 1), [7]);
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
