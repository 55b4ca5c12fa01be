//! The queue in which a node's bulk fetches wait for their turn.
//!
//! Its one signal is the bytes in flight. A fetch holds its turn until it has been read and decoded,
//! so a slow store, a thin link and a busy processor all slow the queue down, and none needs a
//! measure of its own. A read of a few pages costs less than waiting would, and takes no turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::channel::oneshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Why something is fetched, from the most urgent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Need {
    /// A transaction waits for it.
    Miss,
    /// Transactions will soon want it.
    ReadAhead,
    /// A feed is behind.
    CatchUp,
    /// Nobody waits: segments are due to be merged, or a cache to be written to disk.
    Merge,
}

/// To the others, misses in flight count this many times, so they give way before misses queue.
const MISS_WEIGHT: usize = 4;
const NEEDS: [Need; 4] = [Need::Miss, Need::ReadAhead, Need::CatchUp, Need::Merge];

/// Gives turns by [`Need`], and within one in order of arrival.
pub struct FetchQueue {
    capacity_bytes: usize,
    miss_bytes: usize,
    lines: Mutex<[Line; NEEDS.len()]>,
}

#[derive(Default)]
struct Line {
    /// Keys, with the bytes that each is to fetch.
    order: VecDeque<(u64, usize)>,
    waiters: FxHashMap<u64, Vec<oneshot::Sender<Arc<Turn>>>>,
    flying_bytes: usize,
}

/// Leave to fetch, until it is dropped.
pub struct Turn {
    queue: Arc<FetchQueue>,
    need: Need,
    bytes: AtomicUsize,
}

impl FetchQueue {
    /// Misses may have `capacity_bytes` in flight. The others start only in what is left of that.
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Self::with_misses(capacity_bytes, 0)
    }

    /// The same, but misses may have `miss_bytes` in flight if that is more.
    pub fn with_misses(capacity_bytes: usize, miss_bytes: usize) -> Arc<Self> {
        let miss_bytes = miss_bytes.max(capacity_bytes);
        Arc::new(Self { capacity_bytes, miss_bytes, lines: Mutex::default() })
    }

    /// See [`FetchQueue::new`].
    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Waits until `bytes` may be fetched. Those who wait with one `key` want the same bytes, so they
    /// share the turn of the first, and their reads join.
    pub async fn turn(self: &Arc<Self>, need: Need, key: u64, bytes: usize) -> Arc<Turn> {
        let (waiter, turn) = oneshot::channel();
        self.change(need, |line| {
            let waiters = line.waiters.entry(key).or_default();
            line.order.extend(waiters.is_empty().then_some((key, bytes)));
            waiters.push(waiter);
        });
        turn.await.expect("a waiter leaves the queue only with its turn")
    }

    fn change(self: &Arc<Self>, need: Need, change: impl FnOnce(&mut Line)) {
        let mut started = Vec::new();
        let mut lines = self.lines.lock();
        change(&mut lines[need as usize]);
        for need in NEEDS {
            while let Some(&(key, bytes)) = lines[need as usize].order.front()
                && self.may_start(&*lines, need, bytes)
            {
                let line = &mut lines[need as usize];
                line.order.pop_front();
                let waiters = line.waiters.remove(&key).expect("each key in line has waiters");
                if !waiters.iter().all(oneshot::Sender::is_canceled) {
                    line.flying_bytes += bytes;
                    let turn = Turn { queue: self.clone(), need, bytes: bytes.into() };
                    started.push((Arc::new(turn), waiters));
                }
            }
        }
        // A turn that nobody takes comes back, under the same lock.
        drop(lines);
        for (turn, waiters) in started {
            waiters.into_iter().for_each(|waiter| drop(waiter.send(turn.clone())));
        }
    }

    fn may_start(&self, lines: &[Line], need: Need, bytes: usize) -> bool {
        let own_bytes = lines[need as usize].flying_bytes;
        let other_bytes: usize = lines[1..].iter().map(|line| line.flying_bytes).sum();
        let all_bytes = MISS_WEIGHT * lines[Need::Miss as usize].flying_bytes + other_bytes;
        let is_next = lines[..need as usize].iter().all(|line| line.order.is_empty());
        match need {
            Need::Miss => own_bytes == 0 || own_bytes + bytes <= self.miss_bytes,
            Need::Merge => is_next,
            // One at a time goes on whatever else is in flight, so only misses can stop it.
            _ if own_bytes == 0 => lines[Need::Miss as usize].order.is_empty(),
            _ => is_next && all_bytes + bytes <= self.capacity_bytes,
        }
    }
}

impl Turn {
    /// Gives back all but `bytes`.
    pub fn shrink_to(&self, bytes: usize) {
        let spare_bytes = self.bytes.fetch_min(bytes, Relaxed).saturating_sub(bytes);
        self.queue.change(self.need, |line| line.flying_bytes -= spare_bytes);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};

    use super::*;

    type Waiter<'q> = BoxFuture<'q, Arc<Turn>>;

    fn waits(queue: &Arc<FetchQueue>, need: Need, key: u64, bytes: usize) -> Waiter<'_> {
        let mut waiter = queue.turn(need, key, bytes).boxed();
        assert!(got(&mut waiter).is_none());
        waiter
    }

    fn starts(queue: &Arc<FetchQueue>, need: Need, bytes: usize) -> Arc<Turn> {
        queue.turn(need, u64::MAX, bytes).now_or_never().unwrap()
    }

    fn got(waiter: &mut Waiter) -> Option<Arc<Turn>> {
        waiter.now_or_never()
    }

    #[test]
    fn sales_come_first_then_feeds_then_merges() {
        let queue = FetchQueue::new(10);
        let first_feed = starts(&queue, Need::CatchUp, 10);
        let mut feed = waits(&queue, Need::CatchUp, 1, 10);
        let mut merge = waits(&queue, Need::Merge, 2, 0);
        let first_sale = starts(&queue, Need::Miss, 10);
        let mut sale = waits(&queue, Need::Miss, 3, 10);
        drop(first_feed);
        assert!([&mut sale, &mut feed, &mut merge].into_iter().all(|it| got(it).is_none()));
        drop(first_sale);
        assert!([&mut sale, &mut feed, &mut merge].into_iter().all(|it| got(it).is_some()));
    }

    #[test]
    fn only_misses_get_the_further_room() {
        let queue = FetchQueue::with_misses(10, 30);
        let _feed = starts(&queue, Need::CatchUp, 10);
        let _next_feed = waits(&queue, Need::CatchUp, 1, 10);
        let _sales = [10; 3].map(|bytes| starts(&queue, Need::Miss, bytes));
        drop(waits(&queue, Need::Miss, 2, 10));
    }

    #[test]
    fn those_who_want_the_same_bytes_share_one_turn() {
        let queue = FetchQueue::new(10);
        let blocker = starts(&queue, Need::CatchUp, 10);
        let [gone, mut first, mut other, mut same] =
            [0, 1, 2, 1].map(|key| waits(&queue, Need::CatchUp, key, 10));
        drop((gone, blocker));
        let (first, same) = (got(&mut first).unwrap(), got(&mut same).unwrap());
        drop(first);
        assert!(got(&mut other).is_none());
        drop(same);
        assert!(got(&mut other).is_some());
    }

    #[test]
    fn reading_ahead_slows_feeds_down_and_never_stops_them() {
        let queue = FetchQueue::new(10);
        let _ahead = (starts(&queue, Need::ReadAhead, 8), waits(&queue, Need::ReadAhead, 1, 8));
        let _feeds = (starts(&queue, Need::CatchUp, 1), waits(&queue, Need::CatchUp, 2, 1));
    }
}
