//! What the connection that calls the VFS is doing.

use std::ptr::null_mut;

use libsqlite3_sys as sys;

use super::api;

/// SQLite's pointer to the connection that owns a file, which it hands over after opening it.
#[derive(Clone, Copy, Default)]
pub struct Connection(pub(super) *const *mut sys::sqlite3);

impl Connection {
    pub fn id(self) -> usize {
        self.db().map_or(0, |db| db.addr())
    }

    /// Whether it is between BEGIN and COMMIT.
    pub fn is_in_transaction(self) -> bool {
        self.db().is_some_and(|db| unsafe { (api().sqlite3_get_autocommit)(db) } == 0)
    }

    /// Whether a running statement writes to some database. BEGIN IMMEDIATE counts as one.
    pub fn is_writing(self) -> bool {
        self.running().any(writes)
    }

    /// Whether the transaction is one statement that returns no rows, so that the application
    /// cannot have seen any of it.
    pub fn can_rerun(self) -> bool {
        let mut running = self.running();
        let (Some(statement), None) = (running.next(), running.next()) else { return false };
        !self.is_in_transaction()
            && writes(statement)
            && unsafe { (api().sqlite3_column_count)(statement) } == 0
    }

    fn running(self) -> impl Iterator<Item = *mut sys::sqlite3_stmt> {
        let mut statement = null_mut();
        let all = std::iter::from_fn(move || {
            statement = unsafe { (api().sqlite3_next_stmt)(self.db()?, statement) };
            (!statement.is_null()).then_some(statement)
        });
        all.fuse().filter(|statement| unsafe { (api().sqlite3_stmt_busy)(*statement) } != 0)
    }

    fn db(self) -> Option<*mut sys::sqlite3> {
        unsafe { self.0.as_ref() }.copied()
    }
}

fn writes(statement: *mut sys::sqlite3_stmt) -> bool {
    unsafe { (api().sqlite3_stmt_readonly)(statement) == 0 }
}
