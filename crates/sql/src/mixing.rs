//! Keeps sales out of a commit that migrates.
//!
//! All that a request commits becomes one commit. If that alters or drops a table, feeds give all of
//! its rows the origin `migration`, and consumers do not count them. That is right only for rows
//! which changed in the same transaction.

use fencepost_core::Error;
use fencepost_dbfile::header::{self, CHANGE_COUNTER, SCHEMA_COOKIE};

use crate::Failure;
use crate::words::starts;

/// The header's counts of commits and of changes to the schema.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    commits: u32,
    schemas: u32,
}

impl Counts {
    pub fn of(first: &[u8]) -> Self {
        let number = |offset| header::number(first, offset);
        Self { commits: number(CHANGE_COUNTER), schemas: number(SCHEMA_COOKIE) }
    }
}

#[derive(Default)]
pub struct Mixing {
    /// What the open transaction has run. Either may have been undone, or have done nothing.
    alters: bool,
    changes_rows: bool,
    /// What the running request has committed.
    has_migration: bool,
    has_sale: bool,
}

impl Mixing {
    pub fn note_statement(&mut self, sql: &str, changes_rows: bool) {
        self.alters |= starts(sql, &["ALTER"]) || starts(sql, &["DROP", "TABLE"]);
        // A new virtual table fills tables of its own.
        self.changes_rows |= changes_rows && !starts(sql, &["CREATE"]);
    }

    /// A transaction has ended with the statement that ran between these counts.
    pub fn note_end(&mut self, before: Counts, after: Counts) {
        let migrates = std::mem::take(&mut self.alters) && before.schemas != after.schemas;
        let sells = std::mem::take(&mut self.changes_rows) && before.commits != after.commits;
        self.has_migration |= migrates;
        self.has_sale |= sells && !migrates;
    }

    /// Must come at the end of each request. A volume that it creates has no table to migrate.
    pub fn finish(&mut self, volume_existed: bool) -> Result<(), Failure> {
        let is_mixed = std::mem::take(&mut self.has_migration) & std::mem::take(&mut self.has_sale);
        let message = "one transaction of this request alters or drops a table and another changes \
                       rows, which feeds would take for part of the migration; nothing was saved. If \
                       they are, put all between BEGIN and COMMIT, and otherwise send them apart";
        if is_mixed && volume_existed {
            return Err(Error::Invalid(message.into()).into());
        }
        Ok(())
    }
}
