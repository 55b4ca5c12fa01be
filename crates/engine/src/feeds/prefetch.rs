//! Bounds the commits that feeds hold for their readers, who may stop reading at any moment.
//!
//! What a feed has fetched waits in the node's [`PrefetchBuffer`], as a [`Prefetch`]. It can be fetched
//! again, so a crowded buffer cuts its oldest prefetches down to one small item each. Only if that is not
//! enough do further fetches wait, until those have been there for a second, and are dropped.
//!
//! An item that a feed has handed to its reader cannot be taken back. So once readers hold much
//! together, items get small.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::Commit;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// A feed's own budget covers an item of this size. An item has at least one commit.
pub const SMALL_ITEM_BYTES: usize = 16 << 10;
const KEPT_FOR: Duration = Duration::from_secs(1);

pub struct PrefetchBuffer {
    rows: Mutex<Rows>,
    /// For each of the two tallies.
    bytes_max: usize,
    fetched: Arc<Tally>,
    handed_out: Arc<Tally>,
}

#[derive(Default)]
struct Rows {
    whole: Row,
    cut: Row,
}

/// Prefetches, with when each may be dropped, the oldest first.
type Row = VecDeque<(Instant, Weak<Place>)>;

#[derive(Default)]
struct Tally {
    bytes: AtomicUsize,
    has_fallen: Notify,
}

/// Bytes that count until this is dropped.
pub struct Counted(Arc<Tally>, usize);

/// The commits of one fetch that are yet to be handed out.
pub struct Prefetch {
    place: Arc<Place>,
    /// Their mean size.
    pub commit_bytes: usize,
}

type Place = Mutex<Left>;

struct Left {
    commits: VecDeque<Arc<Commit>>,
    /// All count until the last has gone, as they may share their buffers.
    counted: Counted,
    is_cut: bool,
}

impl PrefetchBuffer {
    pub fn new(bytes_max: usize) -> Self {
        let (rows, fetched, handed_out) = Default::default();
        Self { rows, bytes_max, fetched, handed_out }
    }

    /// The other half is for the fetches that are under way.
    pub fn is_crowded(&self) -> bool {
        self.fetched.bytes.load(SeqCst) > self.bytes_max / 2
    }

    /// Waits until a fetch may start.
    pub async fn room(&self) {
        loop {
            let fallen = self.fetched.has_fallen.notified();
            let Some(next_at) = self.clear() else { return };
            _ = timeout_at(next_at, fallen).await;
        }
    }

    /// Cuts and drops prefetches while it is crowded. If it still is, gives when the next will be old.
    fn clear(&self) -> Option<Instant> {
        let Rows { whole, cut } = &mut *self.rows.lock();
        while self.is_crowded() {
            if let Some((_, place)) = cut.pop_front_if(|(old_at, _)| *old_at <= Instant::now()) {
                place.upgrade().inspect(|place| place.lock().cut_to(None));
            } else if let Some((old_at, place)) = whole.pop_front() {
                place.upgrade().inspect(|place| place.lock().cut_to(Some(SMALL_ITEM_BYTES)));
                cut.push_back((old_at, place));
            } else {
                return Some(cut.front()?.0);
            }
        }
        None
    }

    /// Keeps as many of the first commits as there is room for. There must be one.
    pub fn put(&self, mut commits: Vec<Arc<Commit>>) -> Prefetch {
        let (count, bytes) = fitting(&commits, self.room_in(&self.fetched));
        let is_cut = count < commits.len();
        commits.truncate(count);
        let left = Left { commits: commits.into(), counted: self.fetched.count(bytes), is_cut };
        let (place, whole) = (Arc::new(Mutex::new(left)), &mut self.rows.lock().whole);
        if whole.len() == whole.capacity() {
            whole.retain(|(_, place)| place.strong_count() > 0);
            whole.reserve(whole.len());
        }
        whole.push_back((Instant::now() + KEPT_FOR, Arc::downgrade(&place)));
        Prefetch { place, commit_bytes: bytes / count }
    }

    /// The most that the next item may have.
    pub fn item_bytes_max(&self) -> usize {
        self.room_in(&self.handed_out)
    }

    /// Counts an item, unless it is small.
    pub fn hand_out(&self, commits: &[Arc<Commit>]) -> Option<Counted> {
        let (_, bytes) = fitting(commits, usize::MAX);
        (bytes > SMALL_ITEM_BYTES).then(|| self.handed_out.count(bytes))
    }

    fn room_in(&self, tally: &Tally) -> usize {
        self.bytes_max.saturating_sub(tally.bytes.load(SeqCst)).max(SMALL_ITEM_BYTES)
    }
}

impl Left {
    fn cut_to(&mut self, item_bytes: Option<usize>) {
        let commits = self.commits.make_contiguous();
        let (count, bytes) = item_bytes.map(|most| fitting(commits, most)).unwrap_or_default();
        self.is_cut |= count < commits.len();
        self.commits = self.commits.drain(..count).collect();
        self.counted = self.counted.0.count(bytes);
    }
}

impl Prefetch {
    /// Its next commits. There are none once it has been dropped.
    pub fn take(&self, bytes_max: usize) -> Vec<Arc<Commit>> {
        let commits = &mut self.place.lock().commits;
        let (count, _) = fitting(commits.make_contiguous(), bytes_max);
        commits.drain(..count).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.place.lock().commits.is_empty()
    }

    /// Whether some of it was fetched in vain.
    pub fn is_cut(&self) -> bool {
        self.place.lock().is_cut
    }
}

impl Tally {
    fn count(self: &Arc<Self>, bytes: usize) -> Counted {
        self.bytes.fetch_add(bytes, SeqCst);
        Counted(self.clone(), bytes)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1, SeqCst);
        self.0.has_fallen.notify_waiters();
    }
}

/// How many of the first commits fit, and their bytes. The very first always does.
fn fitting(commits: &[Arc<Commit>], bytes_max: usize) -> (usize, usize) {
    let mut bytes = 0;
    for (count, commit) in commits.iter().enumerate() {
        match bytes + commit.weight_bytes() {
            more if more > bytes_max && count > 0 => return (count, bytes),
            more => bytes = more,
        }
    }
    (commits.len(), bytes)
}

#[cfg(test)]
mod tests {
    use fencepost_core::{
        Changes, CommitId, Head, Lsn, Proposal, Resize, Timestamp, Write, Writes, zero_page,
    };

    use super::*;

    fn commits(count: usize) -> Vec<Arc<Commit>> {
        let writes = Writes::pack([Write::whole(0, zero_page()).borrowed()].into_iter());
        let proposal = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(0),
            base: Lsn::EMPTY.into(),
            reads: None,
            changes: Changes::Inline(writes.unwrap()),
            resize: Resize::Fit,
            attributes: Default::default(),
        };
        let commit = Arc::new(proposal.into_commit(&Head::default(), Timestamp(1)));
        vec![commit; count]
    }

    #[tokio::test(start_paused = true)]
    async fn slow_readers_keep_no_quick_one_waiting() {
        let (buffer, began) =
            (PrefetchBuffer::new(100 * commits(1)[0].weight_bytes()), Instant::now());
        let _slow = [20; 5].map(|count| buffer.put(commits(count)));
        buffer.room().await;
        assert_eq!(began.elapsed(), Duration::ZERO, "it waited for them");
    }

    #[tokio::test(start_paused = true)]
    async fn readers_that_have_stopped_lose_their_prefetches_and_make_items_small() {
        let buffer = PrefetchBuffer::new(100 * commits(1)[0].weight_bytes());
        let [first, second, third] = [40, 40, 40].map(|count| buffer.put(commits(count)));
        buffer.room().await;
        assert!(
            [first, second]
                .iter()
                .all(|prefetch| prefetch.is_cut() && prefetch.take(usize::MAX).len() == 3)
        );
        let _stopped = buffer.hand_out(&commits(100));
        assert_eq!(third.take(buffer.item_bytes_max()).len(), 3);
        assert_eq!(third.take(usize::MAX).len(), 17, "only 20 had found room");
    }

    #[tokio::test(start_paused = true)]
    async fn a_buffer_that_is_full_of_small_items_holds_a_fetch_up_for_a_second() {
        let (buffer, began) =
            (PrefetchBuffer::new(100 * commits(1)[0].weight_bytes()), Instant::now());
        let prefetches = [2; 40].map(|count| buffer.put(commits(count)));
        buffer.room().await;
        assert_eq!(began.elapsed(), KEPT_FOR);
        assert_eq!(prefetches.iter().position(|prefetch| !prefetch.is_empty()), Some(15));
    }
}
