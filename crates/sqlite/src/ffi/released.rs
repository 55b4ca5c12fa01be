//! The connections that SQLite may have left in an empty transaction.
//!
//! If an outermost `RELEASE` fails to commit, SQLite rolls back, and then turns autocommit off again.
//! Lone writes would go into that transaction, which nobody commits. A volume has no lock by then and
//! does not hear it end. So all statements are prepared again, and the authorizer listens.
//! It also refuses a `COMMIT` or another `RELEASE`, which would succeed with nothing saved.
//! If the program replaces the authorizer meanwhile, its next write in any transaction fails once.

use std::{
    collections::BTreeMap,
    sync::{Mutex, OnceLock},
};

use super::Connection;
use crate::{
    fault::{Fault, Result},
    process::lock,
    statement::Kind,
};

/// The savepoints that each has begun since. It is set at the first such failure.
static CONNECTIONS: OnceLock<Mutex<BTreeMap<usize, Vec<String>>>> = OnceLock::new();

impl Connection {
    /// Something has failed, and not with the plain busy code, which keeps the transaction whole.
    pub fn note_failed_release(&self) {
        if !self.is_in_transaction() && self.is_running(Kind::Release) {
            lock(CONNECTIONS.get_or_init(Mutex::default)).insert(self.id(), Vec::new());
            self.chain_authorizer();
            self.expire_statements();
        }
    }

    /// Forgets such a failure, and says whether there was one.
    pub fn take_failed_release(&self) -> bool {
        CONNECTIONS.get().is_some_and(|all| lock(all).remove(&self.id()).is_some())
    }

    /// A statement is being prepared that begins or ends a transaction or a savepoint. One that would
    /// commit the empty transaction is refused. After a `ROLLBACK TO` of its old savepoint, the
    /// program knows that its writes are gone.
    pub(super) fn hear_control(&self, verb: &str, savepoint: Option<&str>) -> Result<()> {
        let Some(mut all) = CONNECTIONS.get().map(lock) else { return Ok(()) };
        let Some(nested) = all.get_mut(&self.id()) else { return Ok(()) };
        let is_named = |name: &String| savepoint.is_some_and(|it| it.eq_ignore_ascii_case(name));
        match (verb, nested.iter().rposition(is_named)) {
            _ if !self.is_in_transaction() => _ = all.remove(&self.id()),
            ("BEGIN", _) => nested.extend(savepoint.map(String::from)),
            ("ROLLBACK", None) => _ = all.remove(&self.id()),
            ("ROLLBACK", Some(at)) => nested.truncate(at + 1),
            (_, Some(at)) => nested.truncate(at),
            (_, None) => {
                return Err(Fault::refused(
                    "a RELEASE has failed to commit, so this would succeed without that \
                     transaction's writes; roll back",
                ));
            }
        }
        Ok(())
    }
}
