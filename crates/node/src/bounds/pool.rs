//! Memory that stays taken until a client sends or reads more.
//!
//! Refusing newcomers would let a few stalled clients lock out all others, and a timeout would cut
//! off slow clients that harm nobody. So a client may be as slow as it likes while there is room.
//! A crowded pool has each client served a little at a time, so that many more fit. When room runs
//! out, those who have kept the node waiting longest lose their connections.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{net::SocketAddr, sync::Arc, time::Duration};

use fencepost_core::{Error, Result};
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::budget::check_fits;

/// A wait starts afresh once the client has moved this much, or all that is held for it. A trickle
/// of bytes therefore counts as one long wait.
const PROGRESS_BYTES: usize = 1 << 20;
/// What a commit of a few pages holds while it arrives.
const ORDINARY_BYTES: usize = 64 << 10;
/// After a search that found too little to evict, requests are refused for this long without one.
const SEARCH_GAP: Duration = Duration::from_millis(50);
/// An eviction frees one part in this many of the limit more than it must, so searches are rare.
const SLACK_SHARE: usize = 32;
/// Connections pause while more than one part in this many of the limit is evicted and not yet
/// freed, but only for this long after an eviction.
const UNFREED_SHARE: usize = 8;
const PAUSE_MAX: Duration = Duration::from_millis(250);

pub struct Pool {
    limit_bytes: usize,
    /// How long a client may keep the node waiting before a newcomer can have its room.
    patience: Duration,
    used_bytes: AtomicUsize,
    shares: Mutex<Slab<Arc<Share>>>,
    searched_in_vain_at: Mutex<Option<Instant>>,
    /// Evicted, in shares that have not been dropped yet.
    unfreed_bytes: AtomicUsize,
    evicted_at: Mutex<Option<Instant>>,
}

struct Share {
    address: SocketAddr,
    evicted: CancellationToken,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    bytes: usize,
    /// `None` while it is the node that has work to do.
    waits_since: Option<Instant>,
    moved_bytes: usize,
    /// See [`Hold::spare`].
    is_spared: bool,
    /// What the pool has written off, as the connection is being closed.
    evicted_bytes: usize,
}

/// A share of a [`Pool`], returned when dropped.
#[must_use]
pub struct Hold {
    pool: Arc<Pool>,
    key: usize,
    share: Arc<Share>,
}

impl Pool {
    pub fn new(limit_bytes: usize, patience: Duration) -> Arc<Self> {
        let (used_bytes, shares, searched_in_vain_at, unfreed_bytes, evicted_at) =
            Default::default();
        Arc::new(Self {
            limit_bytes,
            patience,
            used_bytes,
            shares,
            searched_in_vain_at,
            unfreed_bytes,
            evicted_at,
        })
    }

    /// An empty share for the connection from `address`, which `evicted` closes.
    pub fn hold(self: &Arc<Self>, address: SocketAddr, evicted: &CancellationToken) -> Hold {
        let share = Arc::new(Share { address, evicted: evicted.clone(), state: Mutex::default() });
        let key = self.shares.lock().insert(share.clone());
        Hold { pool: self.clone(), key, share }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Whether clients should be served a little at a time.
    pub fn is_crowded(&self) -> bool {
        self.used_bytes() > self.limit_bytes / 2
    }

    /// Sees to it that `bytes` more fit under the limit, or refuses them.
    pub fn make_room(&self, bytes: usize) -> Result<()> {
        let fits = || self.used_bytes.load(Relaxed) + bytes <= self.limit_bytes;
        if fits() {
            return Ok(());
        }
        let mut in_vain_at = self.searched_in_vain_at.lock();
        if in_vain_at.is_none_or(|at| at.elapsed() > SEARCH_GAP) {
            self.evict(self.limit_bytes.saturating_sub(bytes), self.patience);
            *in_vain_at = (!fits()).then(Instant::now);
        }
        let why = "too much data is on its way to or from clients; wait, then try again";
        if fits() { Ok(()) } else { Err(Error::Overloaded(why.into())) }
    }

    /// Whether much that was evicted has yet to be freed. A connection frees its memory when its
    /// task next runs, and in a flood thousands of others are ahead of it, each ready to take more.
    pub fn is_freeing(&self) -> bool {
        self.unfreed_bytes.load(Relaxed) > self.limit_bytes / UNFREED_SHARE
            && self.evicted_at.lock().is_some_and(|at| at.elapsed() < PAUSE_MAX)
    }

    /// Closes the connections that have waited longest, and at least for `patience`, until less
    /// than `target_bytes` is in use.
    fn evict(&self, target_bytes: usize, patience: Duration) {
        let (shares, now) = (self.shares.lock(), Instant::now());
        if self.used_bytes.load(Relaxed) <= target_bytes {
            return;
        }
        let waits = shares.iter().filter_map(|(_, share)| {
            let state = share.state.lock();
            Some((now - state.waits_since.filter(|_| state.bytes > 0)?, share))
        });
        let mut slow: Vec<_> = waits.filter(|(waited, _)| *waited >= patience).collect();
        // The shares of connections that are closing anyway go first. An ordinary request goes last:
        // in a flood it can be the oldest only because the node has not got round to it.
        slow.sort_by_cached_key(|(waited, share)| {
            let state = share.state.lock();
            let is_ordinary =
                state.is_spared || (*waited < self.patience && state.bytes <= ORDINARY_BYTES);
            (share.evicted.is_cancelled(), !is_ordinary, *waited)
        });
        let target_bytes = target_bytes.saturating_sub(self.limit_bytes / SLACK_SHARE);
        let mut slowest = None;
        while self.used_bytes.load(Relaxed) > target_bytes
            && let Some((waited, share)) = slow.pop()
        {
            let mut state = share.state.lock();
            self.used_bytes.fetch_sub(state.bytes, Relaxed);
            self.unfreed_bytes.fetch_add(state.bytes, Relaxed);
            *state = State { evicted_bytes: state.bytes, ..State::default() };
            share.evicted.cancel();
            slowest.get_or_insert((share.address, waited));
        }
        if let Some((client, waited)) = slowest {
            *self.evicted_at.lock() = Some(now);
            tracing::warn!(%client, ?waited, "out of room for slow clients; closing the slowest");
        }
    }
}

impl Hold {
    /// Counts memory that is taken already, and so cannot be refused.
    pub fn set(&self, bytes: usize) {
        self.change(|_| bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.share.state.lock().bytes == 0
    }

    /// Counts memory that is about to be taken, if there is room.
    pub fn try_set(&self, bytes: usize) -> Result<()> {
        check_fits(bytes, self.pool.limit_bytes)?;
        let held = self.share.state.lock().bytes;
        if bytes > held {
            self.pool.make_room(bytes - held)?;
        }
        self.set(bytes);
        Ok(())
    }

    /// The most that one frame counts as. A larger one would have its client closed before that could
    /// read a byte, at every try. Two of this size fit side by side.
    pub fn frame_bytes_max(&self) -> usize {
        self.pool.limit_bytes / 4 * 3
    }

    /// Like [`Hold::set`], from the bytes that are held now.
    pub fn change(&self, bytes: impl FnOnce(usize) -> usize) {
        let mut state = self.share.state.lock();
        if state.evicted_bytes > 0 {
            return;
        }
        let before = state.bytes;
        state.bytes = bytes(before);
        if before == 0 && state.waits_since.is_some() {
            state.waits_since = Some(Instant::now());
        }
        if state.bytes <= before {
            self.pool.used_bytes.fetch_sub(before - state.bytes, Relaxed);
            return;
        }
        let more = state.bytes - before;
        let used = self.pool.used_bytes.fetch_add(more, Relaxed) + more;
        drop(state);
        if used > 2 * self.pool.limit_bytes {
            self.pool.evict(2 * self.pool.limit_bytes, Duration::ZERO);
        }
    }

    /// From now on the node waits for the client.
    pub fn wait(&self) {
        self.share.state.lock().waits_since.get_or_insert_with(Instant::now);
    }

    /// From now on the client waits for the node.
    pub fn work(&self) {
        self.share.state.lock().waits_since = None;
    }

    /// The client has had its answer, so a new wait begins, in which it is not spared.
    pub fn rest(&self) {
        let mut state = self.share.state.lock();
        (state.waits_since, state.is_spared) = (Some(Instant::now()), false);
    }

    /// Until it rests, it is among the last to be evicted, whatever its size.
    pub fn spare(&self) {
        self.share.state.lock().is_spared = true;
    }

    /// The client has sent or read this much.
    pub fn moved(&self, bytes: usize) {
        let mut state = self.share.state.lock();
        state.moved_bytes += bytes;
        if state.moved_bytes >= state.bytes.min(PROGRESS_BYTES) {
            (state.waits_since, state.moved_bytes) = (state.waits_since.map(|_| Instant::now()), 0);
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.set(0);
        self.pool.shares.lock().remove(self.key);
        let evicted_bytes = self.share.state.lock().evicted_bytes;
        if evicted_bytes > 0 {
            self.pool.unfreed_bytes.fetch_sub(evicted_bytes, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MIB: usize = 1 << 20;
    const SECOND: Duration = Duration::from_secs(1);

    fn waiting(pool: &Arc<Pool>, bytes: usize) -> (Hold, CancellationToken) {
        let evicted = CancellationToken::new();
        let hold = pool.hold(([127, 0, 0, 1], 1).into(), &evicted);
        hold.set(bytes);
        hold.wait();
        (hold, evicted)
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_gets_the_room_of_a_trickle_but_not_of_a_transfer_that_moves() {
        let pool = Pool::new(30 * MIB, 2 * SECOND);
        let [moving, trickling, working] = [(); 3].map(|()| waiting(&pool, 10 * MIB));
        working.0.work();
        assert!(pool.make_room(MIB).is_err(), "nobody has waited for long yet");
        for _ in 0..3 {
            advance(SECOND).await;
            moving.0.moved(MIB);
            trickling.0.moved(1000);
        }
        assert!(!trickling.1.is_cancelled(), "nobody needs its room");
        assert_eq!(pool.make_room(MIB), Ok(()));
        assert!(pool.make_room(11 * MIB).is_err());
        assert_eq!(
            [&moving, &trickling, &working].map(|(_, e)| e.is_cancelled()),
            [false, true, false]
        );
        trickling.0.set(20 * MIB);
        drop((moving, trickling, working));
        assert_eq!(pool.used_bytes.load(Relaxed), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_ordinary_request_outlasts_a_flood_that_came_after_it() {
        let pool = Pool::new(32 * MIB, SECOND);
        let (_hold, ordinary) = waiting(&pool, 16 << 10);
        let (buffer, spared) = waiting(&pool, MIB);
        buffer.spare();
        advance(SECOND / 2).await;
        let flood: Vec<_> = (0..100).map(|_| waiting(&pool, MIB)).collect();
        assert!(!spared.is_cancelled());
        assert!(
            !ordinary.is_cancelled() && flood.iter().any(|(_, evicted)| evicted.is_cancelled())
        );
    }

    #[tokio::test(start_paused = true)]
    async fn buffers_that_have_long_been_idle_go_before_a_request_that_is_arriving() {
        let pool = Pool::new(32 * MIB, SECOND);
        let idle = Vec::from_iter((0..64).map(|_| waiting(&pool, MIB)));
        idle.iter().for_each(|(buffer, _)| buffer.spare());
        advance(SECOND).await;
        idle[1..].iter().for_each(|(buffer, _)| buffer.rest());
        advance(60 * SECOND).await;
        let (request, evicted) = waiting(&pool, 0);
        request.set(MIB);
        assert!(!evicted.is_cancelled(), "the request was cut");
        assert!(!idle[0].1.is_cancelled(), "an answer that goes on was cut");
    }

    #[tokio::test(start_paused = true)]
    async fn at_twice_the_limit_the_longest_waits_end_however_short_they_are() {
        let (pool, mut clients) = (Pool::new(32 * MIB, SECOND), Vec::new());
        for _ in 0..100 {
            clients.push(waiting(&pool, MIB));
            assert!(pool.used_bytes.load(Relaxed) <= 64 * MIB);
            advance(Duration::from_millis(1)).await;
        }
        let evicted = clients.iter().take_while(|(_, evicted)| evicted.is_cancelled()).count();
        assert_eq!(evicted, 36);
        assert!(pool.is_freeing());
        assert!(clients[evicted..].iter().all(|(_, evicted)| !evicted.is_cancelled()));
        clients.drain(..evicted);
        assert!(!pool.is_freeing());
    }
}
