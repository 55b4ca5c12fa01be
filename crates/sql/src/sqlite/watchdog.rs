//! Ends a statement whose time goes into one row.
//!
//! SQLite looks for an interruption only when it jumps, as from one row to the next, and one row may
//! have thousands of steps that take seconds each. So at the deadline the watchdog sets the limit on
//! patterns to 0. The node's SQLite, which `sqlite-build` builds, looks at that before each instruction
//! and throughout a match of LIKE or GLOB.
//!
//! A report's thread may stand still at any instruction. So it never takes the list's lock, and no other
//! thread waits for the lock on its state.

use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use libsqlite3_sys as sys;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::limits::PATTERN_BYTES_MAX;

/// The connections whose deadlines have yet to come, and the [lasting](Watchdog::lasting) ones.
static WATCHED: Mutex<Vec<Watchdog>> = Mutex::new(Vec::new());

#[derive(Clone)]
pub struct Watchdog {
    state: Arc<Mutex<State>>,
    /// It is outside the lock, as a thread of low priority looks at it all the time.
    is_halted: Arc<AtomicBool>,
}

struct State {
    /// Null unless the connection is open.
    db: *mut sys::sqlite3,
    deadline: Instant,
    is_watched: bool,
    is_lasting: bool,
}

// SAFETY: see `State::limit_patterns`, the only use of the pointer.
unsafe impl Send for State {}

impl Watchdog {
    pub fn new() -> Self {
        let (db, deadline) = (std::ptr::null_mut(), Instant::now());
        let state =
            Arc::new(Mutex::new(State { db, deadline, is_watched: false, is_lasting: false }));
        Self { state, is_halted: Arc::default() }
    }

    /// One that stays on the list until its last copy is dropped, for a thread of low priority.
    pub fn lasting() -> Self {
        let this = Self::new();
        {
            let state = &mut *this.state.lock();
            (state.is_watched, state.is_lasting) = (true, true);
        }
        WATCHED.lock().push(this.clone());
        this
    }

    /// Allows statements until `deadline`. `db` must stay open until [`Self::stop`].
    pub unsafe fn watch(&self, db: *mut sys::sqlite3, deadline: Instant) {
        let mut state = self.state.lock();
        (state.db, state.deadline) = (db, deadline);
        state.limit_patterns(PATTERN_BYTES_MAX);
        let was_watched = std::mem::replace(&mut state.is_watched, true);
        drop(state);
        if !was_watched {
            WATCHED.lock().push(self.clone());
        }
    }

    /// Has a lasting one act as if every deadline had passed.
    pub fn halt(&self) {
        self.is_halted.store(true, SeqCst);
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted.load(SeqCst)
    }

    pub fn stop(&self) {
        self.state.lock().db = std::ptr::null_mut();
    }
}

/// Must be called often, by a thread that runs no SQL.
pub fn stop_late_statements() {
    let now = Instant::now();
    WATCHED.lock().retain(|watchdog| {
        // The next look will do.
        let Some(mut state) = watchdog.state.try_lock() else { return true };
        let is_late = now >= state.deadline || watchdog.is_halted();
        if is_late {
            state.limit_patterns(0);
        }
        state.is_watched =
            if state.is_lasting { Arc::strong_count(&watchdog.state) > 1 } else { !is_late };
        state.is_watched
    });
}

impl State {
    fn limit_patterns(&mut self, bytes: usize) {
        if !self.db.is_null() {
            // SAFETY: the connection is open. Another thread may be running it, which SQLite allows
            // only for `sqlite3_interrupt`. Like that, this call only stores one aligned integer. A
            // statement is right with either value.
            unsafe {
                sys::sqlite3_limit(self.db, sys::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, bytes as c_int)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each call would wait for ever, if it took the lock that this thread holds.
    #[test]
    fn a_reports_thread_shares_no_wait_with_others() {
        let watchdog = Watchdog::lasting();
        stop_late_statements();
        {
            let _list = WATCHED.lock();
            // SAFETY: a null connection is never used.
            unsafe { watchdog.watch(std::ptr::null_mut(), Instant::now()) };
        }
        let _preempted = watchdog.state.lock();
        watchdog.halt();
        stop_late_statements();
        assert!(watchdog.is_halted());
    }
}
