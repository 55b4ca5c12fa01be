//! The calls of a session that are waiting. Only those that have been woken are polled.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use parking_lot::Mutex;
use slab::Slab;

/// Unlike `FuturesUnordered`, it polls a call as it is added, and allocates nothing for it.
pub struct Running<F> {
    calls: Slab<F>,
    /// By a call's key. A key's next call reuses it, so a call may be polled once in vain.
    wakers: Vec<Waker>,
    /// For the session's timers, which are then not polled in every round either.
    pub upkeep: Waker,
    woken: Arc<Mutex<Woken>>,
    /// The keys that are left of the last [`Running::take_woken`], last first.
    due: Vec<usize>,
}

#[derive(Default)]
struct Woken {
    keys: Vec<usize>,
    is_upkeep_due: bool,
    task: Option<Waker>,
}

struct Bell {
    /// `None` for the upkeep.
    key: Option<usize>,
    woken: Arc<Mutex<Woken>>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let mut woken = self.woken.lock();
        woken.keys.extend(self.key);
        woken.is_upkeep_due |= self.key.is_none();
        let task = woken.task.take();
        drop(woken);
        task.into_iter().for_each(Waker::wake);
    }
}

impl<F: Future + Unpin> Running<F> {
    pub fn new() -> Self {
        let woken = Arc::new(Mutex::new(Woken { is_upkeep_due: true, ..Woken::default() }));
        let upkeep = Arc::new(Bell { key: None, woken: woken.clone() }).into();
        Self { calls: Slab::new(), wakers: Vec::new(), upkeep, woken, due: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &F)> {
        self.calls.iter()
    }

    pub fn remove(&mut self, key: usize) -> F {
        self.calls.remove(key)
    }

    /// Polls a call, and keeps it unless it has ended.
    pub fn start(&mut self, mut call: F) -> Option<(F, F::Output)> {
        let key = self.calls.vacant_key();
        if key == self.wakers.len() {
            self.wakers.push(Arc::new(Bell { key: Some(key), woken: self.woken.clone() }).into());
        }
        match call.poll_unpin(&mut Context::from_waker(&self.wakers[key])) {
            Poll::Ready(output) => Some((call, output)),
            Poll::Pending => {
                self.calls.insert(call);
                None
            }
        }
    }

    /// Begins a round, and has the next wake-up reach `task`. Says whether the upkeep is due.
    pub fn take_woken(&mut self, task: &Waker) -> bool {
        let woken = &mut *self.woken.lock();
        self.due.extend(woken.keys.drain(..).rev());
        woken.task.get_or_insert_with(|| task.clone()).clone_from(task);
        std::mem::take(&mut woken.is_upkeep_due)
    }

    /// The round's next call that has ended, in the order in which they were woken.
    pub fn next_ended(&mut self) -> Option<(F, F::Output)> {
        loop {
            let key = self.due.pop()?;
            if let Some(call) = self.calls.get_mut(key)
                && let Poll::Ready(output) =
                    call.poll_unpin(&mut Context::from_waker(&self.wakers[key]))
            {
                return Some((self.calls.remove(key), output));
            }
        }
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.calls.shrink_to_fit();
        self.wakers.truncate(self.calls.capacity());
        self.wakers.shrink_to_fit();
    }
}
