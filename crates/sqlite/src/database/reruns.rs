//! Running a lone statement again once it has lost its turn.

use super::Database;
use crate::{
    fault::Fault,
    statement::{Kind, may_call_changes},
};

/// SQLite prepares a statement again 25 times or more, and a rerun that meets a new schema uses up
/// two of those. Stopping short makes the last error the true one.
const RERUNS_MAX: u32 = 10;

#[derive(Default)]
pub struct Reruns {
    pub count: u32,
    /// `last_insert_rowid()` as the statement began.
    rowid: i64,
    /// Whether a run has been lost, and the next has not begun. No rollback restores that rowid.
    pub is_due: bool,
}

impl Database {
    /// Whether SQLite should run the statement again, and not report `fault`.
    pub fn should_rerun(&mut self, fault: &Fault) -> bool {
        let rerun = fault.is_lost()
            && self.reruns.count < RERUNS_MAX
            && self.connection.can_rerun()
            && !self.may_miscount();
        self.reruns.count = if rerun { self.reruns.count + 1 } else { 0 };
        self.reruns.is_due = rerun;
        rerun
    }

    /// A run that fails sets `changes()` to 0, and nothing can set it back. A `CREATE` or `DROP`
    /// that only guessed wrong has counted nothing.
    fn may_miscount(&self) -> bool {
        let has_write_lock = self.claim.is_some();
        (has_write_lock || !self.connection.is_running(Kind::IfNeeded))
            && (self.connection.may_call_changes(has_write_lock)
                || may_call_changes(self.lens.schema_bytes()))
    }

    pub(super) fn keep_rowid(&mut self) {
        if std::mem::take(&mut self.reruns.is_due) {
            self.connection.set_last_rowid(self.reruns.rowid);
        }
        self.reruns.rowid = self.connection.last_rowid();
    }
}
