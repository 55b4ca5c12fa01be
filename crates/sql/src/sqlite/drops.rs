//! Notices a `DROP TABLE` whose foreign-key actions reach other tables.
//!
//! With foreign keys on, SQLite deletes a table's rows before it drops the table. A migration that
//! rebuilds a table expects them to be off, as they are at first on a file.

use std::cell::{Cell, RefCell};
use std::ffi::c_int;

use libsqlite3_sys as sys;

/// What the authorizer has been asked about the statement that was compiled last.
#[derive(Default)]
pub struct Drops {
    table: RefCell<Option<String>>,
    reaches_others: Cell<bool>,
}

impl Drops {
    pub fn note(&self, action: c_int, table: Option<&str>) {
        match (action, table) {
            (sys::SQLITE_DROP_TABLE, Some(table)) => *self.table.borrow_mut() = Some(table.into()),
            (sys::SQLITE_DELETE | sys::SQLITE_UPDATE, Some(table))
                if !table.starts_with("sqlite_")
                    && self.table.borrow().as_ref().is_some_and(|dropped| dropped != table) =>
            {
                self.reaches_others.set(true);
            }
            _ => {}
        }
    }

    /// The dropped table, if it reaches others. Both are then forgotten.
    pub fn take(&self) -> Option<String> {
        let reaches_others = self.reaches_others.take();
        self.table.take().filter(|_| reaches_others)
    }
}
