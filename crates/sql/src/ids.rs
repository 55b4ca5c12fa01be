//! Whether a transaction that is sent again was saved before.
//!
//! An id is a *base*, which is an LSN that its client has seen, and a nonce. It is stored in its
//! transaction's commit. A transaction commits only on a state that has reached the base, and only if
//! no commit between the two has the id. That is checked in a turn, and the commit is refused if
//! another comes first. So a history has each id once at most, whatever any clock or cache says.
//! Where the check cannot be made, nothing is saved.
//!
//! | module | job |
//! |---|---|
//! | `id` | The form of an id. |
//! | `search` | What one pass over the commits remembers, in bounded memory. |
//! | `cache` | Which searches a node keeps. |
//!
//! Those do no I/O. This module gives them commits, from a turn or from the [`History`].

mod cache;
mod history;
mod id;
mod search;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{Attributes, Commit, Error, Have, Head, Lsn, Result};
use fencepost_service::Transaction;
use futures::{TryStreamExt, future::ready, stream::FuturesOrdered};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore};

use crate::limits::node_bytes_max;
use cache::{Cache, Cached};
use history::History;
use id::Key;
pub use id::{Id, NONCE_CHARS_LEAST};
use search::{Answer, Search};

/// The history is read in rounds of this many runs at once, each this long.
const ROUND_RUNS: usize = 8;
const RUN_COMMITS: u64 = 512;
pub const ROUND_COMMITS: u64 = ROUND_RUNS as u64 * RUN_COMMITS;
/// Searches that need more than one round take turns at this many places.
const LONG_READS_MAX: usize = 4;
/// A search that is not used is dropped after this, or after twice this.
const SWEEP_GAP: Duration = Duration::from_secs(600);

/// The searches of one node.
#[derive(Clone)]
pub struct Ids {
    cache: Arc<Mutex<Cache>>,
    long_reads: Arc<Semaphore>,
}

/// What became of an id.
#[derive(Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    Durable(Lsn),
    /// Its commit is on its way to the store, and may yet be lost.
    Provisional(Lsn),
    /// The state has not reached its base.
    PastHead,
    /// Some commits after its base are deleted or damaged.
    Unreadable,
    /// More must be read than the caller would wait for. That goes on without it.
    NotYet,
}

impl Ids {
    pub fn start() -> Self {
        let cache = Arc::default();
        tokio::spawn(sweep(Arc::downgrade(&cache)));
        Self { cache, long_reads: Semaphore::new(LONG_READS_MAX).into() }
    }

    /// Looks among the commits that `turn` sees. It waits for `reads_max` of the history's at most.
    pub async fn find(
        &self,
        history: &impl History,
        turn: &dyn Transaction,
        id: &Id,
        reads_max: u64,
    ) -> Result<Found> {
        let cached = self.cache().furthest(history.volume(), id.key, Lsn::EMPTY);
        let state = cached.as_ref().map(|it| it.search().through()).unwrap_or_default();
        let since = turn.commits_since(Have { state, behind_max: u64::MAX }).await?;
        if id.key.base > since.commits.last().map_or(since.from.lsn, |tip| tip.lsn()) {
            return Ok(Found::PastHead);
        }
        let count = since.commits.partition_point(|commit| commit.lsn() <= since.durable);
        let (durable, provisional) = since.commits.split_at(count);
        let has_it = |it: &&Arc<Commit>| it.attributes.transaction() == Some(id.text.as_str());
        if let Some(commit) = provisional.iter().find(has_it) {
            // The history may have its state by now, but from an equal sale with another id.
            return Ok(Found::Provisional(commit.lsn()));
        }
        // Usually the search is only a few commits behind, and the turn has brought those.
        if let Some(cached) = cached.filter(|_| since.from.is_same(&state)) {
            cached.take(durable.iter().map(|it| (it.head, &it.attributes)), id.key);
            match cached.answer(id.key, since.durable) {
                Answer::Saved(lsn) => return Ok(Found::Durable(lsn)),
                Answer::Unsaved => return Ok(Found::Nothing),
                _ => {}
            }
        }
        let state = durable.last().map_or(since.from, |commit| commit.head);
        self.find_saved(history, state, id, reads_max).await
    }

    /// The same among the commits up to a durable state.
    pub async fn find_saved(
        &self,
        history: &impl History,
        state: Head,
        &Id { key, .. }: &Id,
        reads_max: u64,
    ) -> Result<Found> {
        let (mut start, upto) = (search::start_for(key, state.lsn), state.lsn);
        loop {
            let cached = self.search_from(history, key, start, state);
            let read = |reader| {
                fencepost_bucket::spawn_off_loop(read(
                    self.clone(),
                    history.clone(),
                    cached.clone(),
                    reader,
                    key,
                    upto,
                ))
            };
            let (answer, through) = (cached.answer(key, upto), cached.search().through());
            // A read has a task of its own, so that it goes on if this request runs out of time.
            let is_this_history = if !answer.is_open() {
                through.is_same(&state) || check_history(self, history, &cached).await?
            } else if upto.since(through.lsn) <= reads_max {
                let task = read(cached.reader.clone().lock_owned().await);
                task.await.map_err(|why| Error::Unavailable(why.to_string()))??
            } else {
                _ = cached.reader.clone().try_lock_owned().map(read);
                if answer == Answer::Behind {
                    return Ok(Found::NotYet);
                }
                true
            };
            match cached.answer(key, upto) {
                _ if !is_this_history => {}
                Answer::Saved(lsn) => return Ok(Found::Durable(lsn)),
                Answer::Unsaved => return Ok(Found::Nothing),
                Answer::StuckAfterBase => return Ok(Found::Unreadable),
                Answer::StuckBeforeBase => start = key.base.min(upto),
                Answer::Behind | Answer::Elsewhere => {}
            }
        }
    }

    /// A search that has come as far as `start`, or a new one from there.
    fn search_from(
        &self,
        history: &impl History,
        key: Key,
        start: Lsn,
        state: Head,
    ) -> Arc<Cached> {
        let first = if start == state.lsn { state } else { Head { lsn: start, ..Head::default() } };
        let mut cache = self.cache();
        let known = cache.furthest(history.volume(), key, start);
        known.unwrap_or_else(|| cache.insert(history.volume(), Search::new(first)))
    }

    fn cache(&self) -> parking_lot::MutexGuard<'_, Cache> {
        let mut cache = self.cache.lock();
        cache.make_room(node_bytes_max() / 4);
        cache
    }
}

async fn sweep(cache: Weak<Mutex<Cache>>) {
    while let ((), Some(cache)) = (tokio::time::sleep(SWEEP_GAP).await, cache.upgrade()) {
        cache.lock().sweep();
    }
}

/// Says whether a search is of the volume's history, and drops it if not. A bucket that is put back
/// from a copy has another.
async fn check_history(ids: &Ids, history: &impl History, cached: &Arc<Cached>) -> Result<bool> {
    let Some(last) = cached.search().last_taken() else { return Ok(true) };
    let is_saved = history.has(last).await?;
    if !is_saved {
        ids.cache().remove(history.volume(), cached);
    }
    Ok(is_saved)
}

/// Gives a search commits until it can answer for `key` or is stuck, after [`check_history`].
async fn read(
    ids: Ids,
    history: impl History,
    cached: Arc<Cached>,
    _reader: OwnedMutexGuard<()>,
    key: Key,
    upto: Lsn,
) -> Result<bool> {
    if !check_history(&ids, &history, &cached).await? {
        return Ok(false);
    }
    let mut count = RUN_COMMITS;
    while cached.answer(key, upto).is_open() {
        let after = cached.search().through().lsn;
        let is_long = upto.since(after) > ROUND_COMMITS;
        let _place = if is_long { Some(ids.long_reads.acquire().await) } else { None };
        let run = |after| history.run(Lsn(after), upto.min(Lsn(after + count)));
        let starts = (after.0..upto.0).step_by(count as usize).take(ROUND_RUNS);
        let mut taken = after;
        let take = |run: Vec<(Head, Attributes)>| {
            cached.take(run.iter().map(|(head, attributes)| (*head, attributes)), key);
            taken.0 += run.len() as u64;
            ready(Ok(()))
        };
        match FuturesOrdered::from_iter(starts.map(run)).try_for_each(take).await {
            // The id may lie before the damage.
            Err(Error::Damaged { .. }) if count > 1 => count /= 2,
            Err(Error::Damaged { .. } | Error::Expired { .. }) => {
                cached.fail_after(taken);
                break;
            }
            round => round?,
        }
    }
    Ok(true)
}
