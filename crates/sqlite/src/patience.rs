//! When a connection stops waiting for a turn.

use std::{
    cell::OnceCell,
    time::{Duration, Instant},
};

use libsqlite3_sys as sys;

use crate::{
    fault::{Fault, Result},
    ffi::Connection,
    process::waits_for_itself,
};

/// How often a wait looks at [`Patience::check`].
pub const CHECK_EVERY: Duration = Duration::from_millis(25);
/// Once a node has shown that it serves, a turn that nobody else holds comes within this time.
/// Until then the wait is for the network, and a busy timeout is not about that.
const FREE_TURN_TIME: Duration = Duration::from_millis(100);
/// A thread that may hold the turn itself takes a wait of this length for the proof.
const OWN_TURN_TIME: Duration = Duration::from_millis(500);

pub struct Patience<'a> {
    connection: &'a Connection,
    may_wait_for_itself: bool,
    limit: Option<Duration>,
    began: Instant,
    busy_timeout: OnceCell<Option<Duration>>,
}

impl<'a> Patience<'a> {
    pub fn new(
        connection: &'a Connection,
        may_wait_for_itself: bool,
        limit: Option<Duration>,
    ) -> Self {
        Self {
            connection,
            may_wait_for_itself,
            limit,
            began: Instant::now(),
            busy_timeout: OnceCell::new(),
        }
    }

    /// Fails if the wait is to end. `served` is when a node answered the request for the head.
    pub fn check(&self, served: Option<Instant>) -> Result<()> {
        if self.connection.is_interrupted() {
            let message = "interrupted while waiting for a turn";
            return Err(Fault::new(sys::SQLITE_INTERRUPT, message));
        }
        if self.limit.is_some_and(|limit| self.began.elapsed() >= limit) {
            return Err(Fault::new(sys::SQLITE_BUSY, "no spare turn came"));
        }
        if self.may_wait_for_itself && served.is_some_and(|at| at.elapsed() >= OWN_TURN_TIME) {
            self.connection.spend_busy_timeout();
            return Err(waits_for_itself());
        }
        if served.is_some_and(|at| at.elapsed() >= FREE_TURN_TIME)
            && let Some(timeout) = *self.busy_timeout.get_or_init(|| self.connection.busy_timeout())
            && self.began.elapsed() >= timeout
        {
            self.connection.spend_busy_timeout();
            let message = format!("no turn came within the busy timeout of {timeout:?}");
            return Err(Fault::new(sys::SQLITE_BUSY, message));
        }
        Ok(())
    }
}
