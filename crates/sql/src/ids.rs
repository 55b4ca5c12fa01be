//! The ids of the transactions that each volume has saved lately.
//!
//! An id is stored in its transaction's commit, so this is only an index of the volume's history,
//! which any node can build. It is brought up to date when an id is looked for, and that is done in
//! a turn: if another commit comes between the look and the transaction's own, that one is refused.
//!
//! The ids of a [short](SHORT) span are promised. Older ones are kept, and read, as far as a node can.

mod earlier;
mod table;
mod window;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{Commit, CommitId, Error, Have, Head, Lsn, Result, Timestamp, VolumeName};
use fencepost_service::Transaction;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, Semaphore};
use tokio::time::Instant;

use crate::limits::{ID_COMMITS_KEPT, ID_TIME_KEPT, node_bytes_max};
use crate::source::Remote;
use crate::sqlite::memory::Charge;
use earlier::Reading;
use table::{Key, Table};
use window::{LONG, SHORT, Seen, Window};

/// A standby looks at a volume's last commits each time that it has taken this many.
const STANDBY_COMMITS: u64 = 256;
/// An index that is not used is dropped after this, or after twice this.
const SWEEP_GAP: Duration = Duration::from_secs(600);

type Indexes = Mutex<FxHashMap<VolumeName, Arc<AsyncMutex<Index>>>>;

/// The indexes of one node.
#[derive(Clone)]
pub struct Ids {
    indexes: Arc<Indexes>,
    /// What all of them take.
    bytes: Arc<AtomicUsize>,
    /// Places for [`earlier`].
    reads: Arc<Semaphore>,
    /// The time of day as commits are dated. The node's own may be far ahead of that.
    date: Arc<dyn Fn() -> Timestamp + Send + Sync>,
}

/// What a transaction has passed to `fencepost_id`.
pub struct Sending {
    pub id: CommitId,
    /// Whether it has been looked for already, so that only new commits matter.
    pub is_checked: bool,
}

impl Sending {
    pub fn checked(id: CommitId) -> Self {
        Self { id, is_checked: true }
    }
}

/// The commit that has an id.
pub enum Found {
    Durable(Lsn),
    /// It is on its way to the store, and may yet be lost.
    Provisional(Lsn),
    /// It may be one whose id is forgotten.
    Unknown,
}

#[derive(Default)]
struct Index {
    /// The last durable state that it covers.
    through: Head,
    /// No later commit was deleted or damaged before the index could take it.
    lost: Option<Head>,
    /// The head at a standby's last look.
    looked_at: Lsn,
    /// The sum of the short span's [gaps](window::Span::gap) between the commits that it has taken.
    clock: u64,
    table: Table,
    /// The ids from before the first commit that it took.
    earlier: Table,
    reading: Option<Reading>,
    charge: Charge,
    /// Its part of `all_bytes`, which is [`Ids::bytes`].
    bytes: usize,
    all_bytes: Arc<AtomicUsize>,
    is_used: bool,
}

impl Ids {
    pub fn start(date: impl Fn() -> Timestamp + Send + Sync + 'static) -> Self {
        let indexes = Arc::default();
        tokio::spawn(sweep(Arc::downgrade(&indexes)));
        let reads = Semaphore::new(earlier::AT_ONCE_MAX).into();
        Self { indexes, bytes: Arc::default(), reads, date: Arc::new(date) }
    }

    /// Once the indexes take too much, they give up the ids that are not promised. If that is not
    /// enough, other volumes' are dropped. Those are read again when they are needed.
    fn index(&self, volume: &VolumeName) -> Arc<AsyncMutex<Index>> {
        let (mut indexes, bytes_max) = (self.indexes.lock(), bytes_max());
        let has_room = || self.bytes.load(Relaxed) <= bytes_max / 8 * 7;
        if self.bytes.load(Relaxed) > bytes_max {
            let idle = indexes.values().filter_map(|index| index.try_lock().ok());
            idle.take_while(|_| !has_room()).for_each(|mut index| index.shed());
        }
        if self.bytes.load(Relaxed) > bytes_max {
            indexes
                .retain(|name, index| has_room() || name == volume || Arc::strong_count(index) > 1);
        }
        let new = || {
            let mut index = Index::default();
            index.all_bytes = self.bytes.clone();
            AsyncMutex::new(index).into()
        };
        indexes.entry(volume.clone()).or_insert_with(new).clone()
    }

    /// Keeps a volume's index near `head`, so that a standby's first sale need not read the history.
    pub fn keep_up(&self, remote: Remote, head: Lsn) {
        let Ok(mut index) = self.index(&remote.volume).try_lock_owned() else { return };
        index.is_used = true;
        if head.since(index.looked_at) < STANDBY_COMMITS {
            return;
        }
        index.looked_at = head;
        // What fails here is done by the next look, or by the first transaction with an id.
        tokio::spawn(async move {
            let recent = remote.commits(Lsn(head.0 - STANDBY_COMMITS), head).await?;
            if recent.iter().any(|commit| commit.attributes.transaction().is_some()) {
                cover(index, &remote, recent[recent.len() - 1].head).await?;
            }
            Ok::<_, Error>(())
        });
    }

    /// Whether a look at `head` would first have to read much of the history.
    pub fn is_cold(&self, volume: &VolumeName, head: Lsn) -> bool {
        let index = self.index(volume);
        let through = index.try_lock().map(|index| index.through.lsn);
        through.is_ok_and(|through| through == Lsn::EMPTY && head.0 > STANDBY_COMMITS)
    }

    /// Looks among the commits that `turn` sees.
    pub async fn find(
        &self,
        remote: &Remote,
        turn: &dyn Transaction,
        Sending { id, is_checked }: &Sending,
    ) -> Result<Option<Found>> {
        let mut index = self.index(&remote.volume).lock_owned().await;
        let since = turn.commits_since(Have { state: index.through, behind_max: u64::MAX }).await?;
        index = cover(index, remote, since.from).await?;
        let count = since.commits.partition_point(|commit| commit.lsn() <= since.durable);
        let (durable, provisional) = since.commits.split_at(count);
        index.extend(durable.iter().map(|commit| Seen::of(commit.head, &commit.attributes)));
        if let Some(wait) = index.reading.as_ref().and_then(Reading::wait) {
            let shared = OwnedMutexGuard::mutex(&index).clone();
            drop(index);
            wait.await;
            index = shared.lock_owned().await;
        }
        let saved = index.find(Key::of(id.as_str())).filter(|lsn| *lsn <= since.durable);
        let has_it = |commit: &&Arc<Commit>| commit.attributes.transaction() == Some(id.as_str());
        let coming = || provisional.iter().find(has_it).map(|commit| commit.lsn());
        let found = saved.map(Found::Durable).or_else(|| coming().map(Found::Provisional));
        let now = (self.date)();
        Ok(found.or_else(|| (!is_checked && index.is_in_doubt(now)).then_some(Found::Unknown)))
    }

    /// Looks among the commits up to a durable state, and perhaps later ones.
    pub async fn find_saved(
        &self,
        remote: &Remote,
        state: Head,
        id: &CommitId,
    ) -> Result<Option<Lsn>> {
        let index = cover(self.index(&remote.volume).lock_owned().await, remote, state).await?;
        Ok(index.find(Key::of(id.as_str())))
    }
}

async fn cover(
    mut index: OwnedMutexGuard<Index>,
    remote: &Remote,
    state: Head,
) -> Result<OwnedMutexGuard<Index>> {
    index.is_used = true;
    if state.is_same(&index.through) {
        return Ok(index);
    }
    // On a task of its own, so that the work is not lost if this request runs out of time.
    let remote = remote.clone();
    let own = Arc::downgrade(OwnedMutexGuard::mutex(&index));
    let read = async move { index.catch_up(own, remote, state).await.map(|()| index) };
    tokio::spawn(read).await.map_err(|why| Error::Unavailable(why.to_string()))?
}

/// What all indexes may take.
fn bytes_max() -> usize {
    node_bytes_max() / 4
}

async fn sweep(indexes: Weak<Indexes>) {
    while let ((), Some(indexes)) = (tokio::time::sleep(SWEEP_GAP).await, indexes.upgrade()) {
        indexes.lock().retain(|_, index| {
            index.try_lock().map_or(true, |mut index| std::mem::take(&mut index.is_used))
        });
    }
}

impl Index {
    /// Makes it cover a durable state.
    async fn catch_up(
        &mut self,
        own: Weak<AsyncMutex<Self>>,
        remote: Remote,
        state: Head,
    ) -> Result<()> {
        // A bucket that is put back from a copy has another history.
        if self.through.lsn != Lsn::EMPTY && !remote.has_saved(self.through).await? {
            (self.through, self.table, self.earlier, self.reading, self.lost) = Default::default();
        }
        // One that is in use is less than half an hour behind, and must have no hole.
        let (is_new, began) = (self.through.lsn == Lsn::EMPTY, Instant::now());
        let span = if is_new { SHORT } else { LONG };
        let Window { seen, lost } = window::read(&remote, self.through.lsn, state, span).await?;
        let floor = Lsn(state.lsn.0.saturating_sub(ID_COMMITS_KEPT));
        if let Some(first) = seen.first().filter(|first| is_new && first.head.lsn > floor.next()) {
            self.reading = Some(Reading::start(own, remote, (floor, first.head), began));
        }
        self.lost = lost.or(self.lost);
        self.extend(seen);
        Ok(())
    }

    /// Whether it lacks commits that are so recent that their transactions may well be sent again.
    fn is_in_doubt(&self, now: Timestamp) -> bool {
        self.lost.is_some_and(|last| {
            let age =
                Duration::from_micros(now.max(self.through.time).0.saturating_sub(last.time.0));
            age < ID_TIME_KEPT && self.through.lsn.since(last.lsn) < ID_COMMITS_KEPT
        })
    }

    /// Adds the ids of later commits, and drops those that are then too old.
    fn extend(&mut self, commits: impl IntoIterator<Item = Seen>) {
        // A turn's durable state may be behind what another look has brought.
        let known = self.through.lsn;
        for Seen { head, key } in commits.into_iter().filter(|seen| seen.head.lsn > known) {
            self.clock += SHORT.gap(&self.through, &head);
            self.through = head;
            key.into_iter().for_each(|key| self.table.insert(key, head.lsn, self.clock));
        }
        self.table.trim(self.through.lsn);
        self.earlier.trim(self.through.lsn);
        self.count_bytes();
    }

    fn find(&self, key: Key) -> Option<Lsn> {
        self.table.find(key).or_else(|| self.earlier.find(key))
    }

    /// Drops the ids that are not promised.
    fn shed(&mut self) {
        (self.earlier, self.reading) = Default::default();
        self.table.drop_before(self.clock.saturating_sub(SHORT.micros));
        self.count_bytes();
    }

    fn count_bytes(&mut self) {
        let bytes = self.table.bytes() + self.earlier.bytes();
        self.all_bytes.fetch_add(bytes, Relaxed);
        self.all_bytes.fetch_sub(std::mem::replace(&mut self.bytes, bytes), Relaxed);
        self.charge = Charge::default();
        // It cannot do with less. `Ids::index` makes room.
        self.charge.add(bytes);
    }
}

impl Drop for Index {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    /// Saves an id at each LSN, `ms` after the one before, and says where `a` is known then.
    fn save(index: &mut Index, id: &str, lsns: RangeInclusive<u64>, ms: u64) -> Option<Lsn> {
        for lsn in lsns.map(Lsn) {
            let time = Timestamp(index.through.time.0 + ms * 1000);
            index.extend([Seen {
                head: Head { lsn, time, ..Head::default() },
                key: Some(Key::of(id)),
            }]);
        }
        index.find(Key::of("a"))
    }

    /// The same for commits without ids, up to `last`.
    fn pass(index: &mut Index, last: u64, ms: u64) -> Option<Lsn> {
        let (first, start) = (index.through.lsn.0, index.through.time.0);
        index.extend((first + 1..=last).map(|lsn| {
            let time = Timestamp(start + (lsn - first) * ms * 1000);
            Seen { head: Head { lsn: Lsn(lsn), time, ..Head::default() }, key: None }
        }));
        index.find(Key::of("a"))
    }

    #[test]
    fn an_id_is_kept_for_a_hundred_thousand_commits_however_long_they_take() {
        for ms in [1, 100, 60_000] {
            let index = &mut Index::default();
            save(index, "a", 1..=1, ms);
            assert_eq!(pass(index, 100_000, ms), Some(Lsn(1)));
            assert_eq!(pass(index, 100_001, ms), None);
        }
    }

    #[test]
    fn each_of_the_last_hundred_thousand_ids_is_found_and_takes_little_memory() {
        let index = &mut Index::default();
        for lsn in 1..=150_000 {
            save(index, &lsn.to_string(), lsn..=lsn, 400);
        }
        let find = |id: u64| index.find(Key::of(&id.to_string()));
        assert!((50_001..=150_000).all(|lsn| find(lsn) == Some(Lsn(lsn))));
        assert!((150_001..200_000).all(|new| find(new).is_none()));
        assert!(index.bytes < 1_300_000);
    }

    #[test]
    #[should_panic(expected = "a resend would apply again")]
    fn an_id_is_found_however_late_it_is_sent_again() {
        let index = &mut Index::default();
        save(index, "a", 1..=1, 100);
        assert!(pass(index, 200_000, 100).is_some(), "a resend would apply again");
    }

    #[test]
    fn what_retention_has_deleted_is_in_doubt_for_ten_minutes() {
        let index = &mut Index::default();
        save(index, "a", 1..=1, 0);
        index.lost = Some(index.through);
        assert!(index.is_in_doubt(Timestamp(599_999_999)));
        assert!(!index.is_in_doubt(Timestamp(600_000_000)));
        save(index, "b", 2..=100_000, 0);
        assert!(index.is_in_doubt(Timestamp(0)));
        save(index, "b", 100_001..=100_001, 0);
        assert!(!index.is_in_doubt(Timestamp(0)));
    }

    #[test]
    fn a_clock_that_jumps_ahead_lapses_no_id() {
        let index = &mut Index::default();
        save(index, "a", 1..=1, 100);
        save(index, "b", 2..=2, 86_400_000);
        assert_eq!(save(index, "c", 3..=5000, 100), Some(Lsn(1)));
    }

    #[test]
    fn commits_that_come_twice_are_taken_once() {
        let index = &mut Index::default();
        save(index, "a", 1..=1, 100);
        save(index, "b", 2..=4000, 100);
        assert_eq!(save(index, "a", 2..=4000, 100), Some(Lsn(1)));
    }

    #[test]
    fn an_id_that_was_saved_again_is_kept_from_then_on() {
        let index = &mut Index::default();
        save(index, "a", 1..=2, 100);
        assert_eq!(pass(index, 100_001, 100), Some(Lsn(2)));
    }

    #[tokio::test]
    async fn a_full_node_gives_up_old_ids_before_any_volumes_index() {
        let (ids, shop) =
            (Ids::start(Timestamp::default), |n| format!("shop-{n}").parse().unwrap());
        for n in 0..40 {
            let index = ids.index(&shop(n));
            let mut index = index.lock().await;
            index.earlier.reserve(bytes_max() / 10);
            save(&mut index, "b", 1..=10, 100);
        }
        for n in 0..40 {
            assert_eq!(ids.index(&shop(n)).lock().await.through.lsn, Lsn(10));
        }
        assert!(ids.bytes.load(Relaxed) <= bytes_max());
    }

    #[test]
    fn a_full_node_keeps_an_id_for_ten_minutes() {
        let index = &mut Index::default();
        save(index, "a", 1..=1, 100);
        for (last, found) in [(6001, Some(Lsn(1))), (6002, None)] {
            pass(index, last, 100);
            index.shed();
            assert_eq!(index.find(Key::of("a")), found);
        }
    }

    #[tokio::test]
    async fn many_volumes_ids_stay_within_their_part_of_the_memory() {
        let (ids, bytes_max) = (Ids::start(Timestamp::default), node_bytes_max() / 4);
        for shop in 0..40 {
            let index = ids.index(&format!("shop-{shop}").parse().unwrap());
            assert!(ids.bytes.load(Relaxed) <= bytes_max);
            let mut index = index.lock().await;
            index.table.reserve(bytes_max / 10);
            save(&mut index, "a", 1..=1, 1);
        }
        assert!(ids.bytes.load(Relaxed) > bytes_max / 2);
    }
}
