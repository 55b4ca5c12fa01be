//! The connections that SQLite may have left in an empty transaction.
//!
//! If an outermost `RELEASE` fails to commit, SQLite rolls back, and then turns autocommit off again.
//! Lone writes would go into that transaction, which nobody commits. A volume has no lock by then and
//! does not hear it end. So all statements are prepared again, and the authorizer listens.
//! If the program has replaced that, its next write in any transaction fails once.

use std::{
    collections::BTreeMap,
    sync::{Mutex, OnceLock},
};

use super::Connection;
use crate::{process::lock, statement::Kind};

/// Whether each has begun another savepoint since. It is set at the first such failure.
static CONNECTIONS: OnceLock<Mutex<BTreeMap<usize, bool>>> = OnceLock::new();

impl Connection {
    /// Something has failed, and not with the plain busy code, which keeps the transaction whole.
    pub fn note_failed_release(&self) {
        if !self.is_in_transaction() && self.is_running(Kind::Release) {
            lock(CONNECTIONS.get_or_init(Mutex::default)).insert(self.id(), false);
            self.expire_statements();
        }
    }

    /// Forgets such a failure, and says whether there was one.
    pub fn take_failed_release(&self) -> bool {
        CONNECTIONS.get().is_some_and(|all| lock(all).remove(&self.id()).is_some())
    }

    /// A statement is being prepared that begins or ends a transaction or a savepoint. After a
    /// `ROLLBACK TO` of its old savepoint, the program knows that it is in a transaction.
    pub(super) fn hear_control(&self, verb: &str, is_savepoint: bool) {
        let Some(mut all) = CONNECTIONS.get().map(lock) else { return };
        let Some(has_nested) = all.get_mut(&self.id()) else { return };
        *has_nested |= is_savepoint && verb == "BEGIN";
        let ends = if is_savepoint { verb == "ROLLBACK" && !*has_nested } else { verb != "BEGIN" };
        if ends || !self.is_in_transaction() {
            all.remove(&self.id());
        }
    }
}
