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

/// SQLite's busy handler sleeps for at most a second between two tries.
const TRIES_APART_MAX: Duration = Duration::from_secs(2);

/// The first and the last of SQLite's tries for a write lock that this very thread holds elsewhere.
///
/// Its busy handler counts them, but starts again at each statement that the extension runs.
#[derive(Default)]
pub struct OwnWait(Option<(Instant, Instant)>);

impl OwnWait {
    pub fn note_try(&mut self, connection: &Connection, is_busy: bool) {
        let tries = self.0.take();
        if is_busy {
            let now = Instant::now();
            let began = tries.filter(|it| now - it.1 < TRIES_APART_MAX).map_or(now, |it| it.0);
            match now - began < Duration::from_millis(connection.busy_timeout_ms() as u64) {
                true => self.0 = Some((began, now)),
                false => connection.spend_busy_timeout(),
            }
        }
    }
}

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
