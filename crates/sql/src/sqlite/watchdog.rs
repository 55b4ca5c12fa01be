//! Ends a statement whose time goes into one row.
//!
//! SQLite looks for an interruption only when it jumps, as from one row to the next, and one row may
//! have thousands of steps that take seconds each. So at the deadline the watchdog sets the limit on
//! patterns to 0. The node's SQLite, which `account` builds, looks at that before each instruction
//! and throughout a match of LIKE or GLOB.

use std::ffi::c_int;
use std::sync::Arc;

use libsqlite3_sys as sys;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};

use crate::limits::PATTERN_BYTES_MAX;

pub struct Watchdog {
    state: Arc<Mutex<State>>,
    runtime: Handle,
}

struct State {
    /// Null unless the connection is open.
    db: *mut sys::sqlite3,
    deadline: Instant,
    /// One task serves all requests that follow each other closely, so a request sets no timer.
    has_task: bool,
}

// SAFETY: see `State::limit_patterns`, the only use of the pointer.
unsafe impl Send for State {}

impl Watchdog {
    pub fn new(runtime: Handle) -> Self {
        let state = State { db: std::ptr::null_mut(), deadline: Instant::now(), has_task: false };
        Self { state: Arc::new(Mutex::new(state)), runtime }
    }

    /// Allows statements until `deadline`. `db` must stay open until [`Self::stop`].
    pub unsafe fn watch(&self, db: *mut sys::sqlite3, deadline: Instant) {
        let mut state = self.state.lock();
        (state.db, state.deadline) = (db, deadline);
        state.limit_patterns(PATTERN_BYTES_MAX);
        if !std::mem::replace(&mut state.has_task, true) {
            self.runtime.spawn(wait(self.state.clone(), deadline));
        }
    }

    pub fn stop(&self) {
        self.state.lock().db = std::ptr::null_mut();
    }
}

async fn wait(state: Arc<Mutex<State>>, mut deadline: Instant) {
    loop {
        sleep_until(deadline).await;
        let mut state = state.lock();
        if state.deadline <= deadline {
            state.has_task = false;
            return state.limit_patterns(0);
        }
        deadline = state.deadline;
    }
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
