//! The ids of the transactions that each volume has saved lately.
//!
//! An id is stored in its transaction's commit, so this is only an index of the volume's history,
//! which any node can build. It is brought up to date when an id is looked for, and that is done in
//! a turn: if another commit comes between the look and the transaction's own, that one is refused.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock, Weak};

use fencepost_core::{Commit, CommitId, Error, Have, Head, Lsn, Result, Timestamp, VolumeName};
use fencepost_service::{At, Transaction};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex as AsyncMutex;

use crate::limits::{ID_COMMITS_KEPT, ID_TIME_KEPT};
use crate::source::Remote;
use crate::sqlite::memory::Charge;

/// An index that is behind reads this many runs of commits at once, each this long.
const RUNS_AT_ONCE: usize = 8;
const RUN_COMMITS: u64 = 2048;
/// A standby looks at a volume's last commits each time that it has taken this many.
const STANDBY_COMMITS: u64 = 256;

type Indexes = Mutex<FxHashMap<VolumeName, Arc<AsyncMutex<Index>>>>;

/// The indexes of one node.
#[derive(Clone)]
pub struct Ids(Arc<Indexes>);

/// The commit that has an id.
pub enum Found {
    Durable(Lsn),
    /// It is on its way to the store, and may yet be lost.
    Provisional(Lsn),
}

/// Stands for an id, in less memory.
type Key = [u64; 2];

struct Entry {
    key: Key,
    lsn: Lsn,
    time: Timestamp,
}

#[derive(Default)]
struct Index {
    /// The last durable state that it covers.
    through: Head,
    /// The head at a standby's last look.
    looked_at: Lsn,
    /// Oldest first.
    entries: VecDeque<Entry>,
    lsns: HashMap<Key, Lsn>,
    charge: Charge,
    is_used: bool,
}

impl Ids {
    pub fn start() -> Self {
        let indexes = Arc::default();
        tokio::spawn(sweep(Arc::downgrade(&indexes)));
        Self(indexes)
    }

    /// Keeps a volume's index near `head`, so that a standby's first sale need not read the history.
    pub fn keep_up(&self, remote: Remote, head: Lsn) {
        let index = self.0.lock().entry(remote.volume.clone()).or_default().clone();
        let Ok(mut index) = index.try_lock_owned() else { return };
        index.is_used = true;
        if head.since(index.looked_at) < STANDBY_COMMITS {
            return;
        }
        index.looked_at = head;
        // What fails here is done by the next look, or by the first transaction with an id.
        tokio::spawn(async move {
            let recent = remote.commits(Lsn(head.0 - STANDBY_COMMITS), head).await?;
            if recent.iter().any(|commit| commit.attributes.transaction().is_some()) {
                index.catch_up(&remote, recent[recent.len() - 1].head).await?;
            }
            Ok::<_, Error>(())
        });
    }

    /// Looks among the commits that `turn` sees.
    pub async fn find(
        &self,
        remote: &Remote,
        turn: &dyn Transaction,
        id: &CommitId,
    ) -> Result<Option<Found>> {
        let index = self.0.lock().entry(remote.volume.clone()).or_default().clone();
        let mut index = index.lock_owned().await;
        index.is_used = true;
        let since = turn.commits_since(Have { state: index.through, behind_max: u64::MAX }).await?;
        if !since.from.is_same(&index.through) {
            // On a task of its own, so that the work is not lost if this request runs out of time.
            let (remote, state) = (remote.clone(), since.from);
            let read = async move { index.catch_up(&remote, state).await.map(|()| index) };
            index =
                tokio::spawn(read).await.map_err(|why| Error::Unavailable(why.to_string()))??;
        }
        let count = since.commits.partition_point(|commit| commit.lsn() <= since.durable);
        let (durable, provisional) = since.commits.split_at(count);
        if let Some(last) = durable.last() {
            index.extend(durable.iter().filter_map(Entry::of), last.head);
        }
        let saved = index.lsns.get(&key(id.as_str())).filter(|lsn| **lsn <= since.durable);
        let has_it = |commit: &&Arc<Commit>| commit.attributes.transaction() == Some(id.as_str());
        let coming = || provisional.iter().find(has_it).map(|commit| commit.lsn());
        Ok(saved.copied().map(Found::Durable).or_else(|| coming().map(Found::Provisional)))
    }
}

async fn sweep(indexes: Weak<Indexes>) {
    while let ((), Some(indexes)) = (tokio::time::sleep(ID_TIME_KEPT).await, indexes.upgrade()) {
        indexes.lock().retain(|_, index| {
            index.try_lock().map_or(true, |mut index| std::mem::take(&mut index.is_used))
        });
    }
}

impl Index {
    /// Makes it cover a durable state.
    async fn catch_up(&mut self, remote: &Remote, state: Head) -> Result<()> {
        // A bucket that is put back from a copy has another history.
        if self.through.lsn != Lsn::EMPTY && !remote.has_saved(self.through).await? {
            *self = Self { is_used: true, ..Self::default() };
        }
        if self.through.lsn >= state.lsn {
            return Ok(());
        }
        let (lsn, time) = horizon(state);
        let too_old = match remote.service.head(&remote.volume, At::Time(time)).await {
            Err(Error::Expired { oldest }) => oldest,
            head => head?.lsn,
        };
        let starts = (too_old.max(lsn).max(self.through.lsn).0..state.lsn.0)
            .step_by(RUN_COMMITS as usize)
            .map(|after| read_run(remote, Lsn(after), state.lsn.min(Lsn(after + RUN_COMMITS))));
        let mut runs = stream::iter(starts).buffered(RUNS_AT_ONCE).boxed();
        while let Some((entries, end)) = runs.try_next().await? {
            self.extend(entries, end);
        }
        Ok(())
    }

    /// Adds the ids of the commits up to `end`, and drops those that are then too old.
    fn extend(&mut self, entries: impl IntoIterator<Item = Entry>, end: Head) {
        for entry in entries {
            self.lsns.insert(entry.key, entry.lsn);
            self.entries.push_back(entry);
        }
        let (lsn, time) = horizon(end);
        while let Some(old) = self.entries.pop_front_if(|old| old.lsn <= lsn || old.time <= time) {
            // A node that had forgotten the id may have saved it a second time.
            if self.lsns.get(&old.key) == Some(&old.lsn) {
                self.lsns.remove(&old.key);
            }
        }
        self.through = end;
        let bytes = self.entries.capacity() * size_of::<Entry>()
            + self.lsns.capacity() * size_of::<(Key, Lsn)>();
        self.charge = Charge::default();
        self.charge.add(bytes);
    }
}

impl Entry {
    fn of(commit: &Arc<Commit>) -> Option<Self> {
        let Head { lsn, time, .. } = commit.head;
        commit.attributes.transaction().map(|id| Self { key: key(id), lsn, time })
    }
}

/// In this state, the id of a commit at or before this LSN or this time no longer counts.
fn horizon(state: Head) -> (Lsn, Timestamp) {
    let time = state.time.0.saturating_sub(ID_TIME_KEPT.as_micros() as u64);
    (Lsn(state.lsn.0.saturating_sub(ID_COMMITS_KEPT)), Timestamp(time))
}

/// The ids of some durable commits, and the state after the last.
async fn read_run(remote: &Remote, after: Lsn, upto: Lsn) -> Result<(Vec<Entry>, Head)> {
    let (mut entries, mut end) = (Vec::new(), Head { lsn: after, ..Head::default() });
    while end.lsn < upto {
        let commits = remote.commits(end.lsn, upto).await?;
        entries.extend(commits.iter().filter_map(Entry::of));
        end = commits[commits.len() - 1].head;
    }
    Ok((entries, end))
}

fn key(id: &str) -> Key {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    [0u8, 1].map(|half| HASHER.hash_one((half, id)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Saves an id at an LSN and a second, and says whether `a` is known then.
    fn save(index: &mut Index, id: &str, lsn: u64, second: u64) -> Option<Lsn> {
        let (lsn, time) = (Lsn(lsn), Timestamp(second * 1_000_000));
        index.extend([Entry { key: key(id), lsn, time }], Head { lsn, time, ..Head::default() });
        index.lsns.get(&key("a")).copied()
    }

    #[test]
    fn an_id_is_kept_for_ten_minutes_or_a_hundred_thousand_commits() {
        for ([lsn, second], [next_lsn, next_second]) in
            [([2, 1599], [3, 1600]), ([100_000, 1000], [100_001, 1000])]
        {
            let index = &mut Index::default();
            save(index, "a", 1, 1000);
            assert_eq!(save(index, "b", lsn, second), Some(Lsn(1)));
            assert_eq!(save(index, "c", next_lsn, next_second), None);
        }
    }

    #[test]
    fn an_id_that_was_saved_again_is_kept_from_then_on() {
        let index = &mut Index::default();
        save(index, "a", 1, 1000);
        assert_eq!(save(index, "a", 2, 1700), Some(Lsn(2)));
    }
}
