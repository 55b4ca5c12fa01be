//! Keeps sales out of a commit that migrates.
//!
//! All that a request commits becomes one commit. If that alters or drops a table, feeds give all of
//! its rows the origin `migration`, and consumers do not count them. That is right only for rows
//! which changed in the same transaction, and for those of a table that the request *rebuilds*: it
//! creates and fills the table, and also alters or drops one of that name. The scripts of Prisma and
//! drizzle-kit do that without a transaction.

use fencepost_core::Error;
use fencepost_dbfile::header::{self, CHANGE_COUNTER, SCHEMA_COOKIE};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};
use rustc_hash::FxHashSet;

use crate::Failure;
use crate::sqlite::copies::copy_of;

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
    /// The tables that it has created, those of them that it has filled, and the names that it has
    /// altered or dropped. Only statements outside a transaction count.
    created: FxHashSet<String>,
    filled: FxHashSet<String>,
    altered: FxHashSet<String>,
}

impl Mixing {
    pub fn note_statement(&mut self, sql: &str, changes_rows: bool) {
        self.alters |= alters(sql);
        // A new virtual table fills tables of its own.
        self.changes_rows |= changes_rows && !starts_with(sql, &["CREATE"]);
    }

    /// The open transaction has run again. It has not changed the schema.
    pub fn note_replay(&mut self, changes_rows: bool) {
        self.changes_rows |= changes_rows;
    }

    /// A transaction has ended with this statement, which ran between these counts. If it
    /// `has_triggered`, it may have changed other tables than its own.
    pub fn note_end(&mut self, sql: &str, has_triggered: bool, before: Counts, after: Counts) {
        let changed_schema = before.schemas != after.schemas;
        let migrates = std::mem::take(&mut self.alters) && changed_schema;
        let sells = std::mem::take(&mut self.changes_rows) && before.commits != after.commits;
        self.has_migration |= migrates;
        if alters(sql) {
            let table = table_after("TABLE", sql);
            // An older table may get its name.
            table.iter().filter(|_| migrates).for_each(|table| _ = self.created.remove(table));
            self.altered.extend(table);
        } else if changed_schema && starts_with(sql, &["CREATE", "TABLE"]) {
            self.created.extend(table_after("TABLE", sql));
        } else if sells && !migrates {
            let may_fill =
                !self.created.is_empty() && !has_triggered && starts_with(sql, &["INSERT"]);
            match may_fill.then(|| table_after("INTO", sql)).flatten() {
                Some(table) if self.created.contains(&table) => _ = self.filled.insert(table),
                _ => self.has_sale = true,
            }
        }
    }

    /// The table that a statement outside a transaction drops, unless this request has copied it.
    pub fn drops_apart(&self, sql: &str) -> Option<String> {
        let table = starts_with(sql, &["DROP", "TABLE"]).then(|| table_after("TABLE", sql))??;
        let copy = copy_of(&table);
        (!self.created.contains(&copy) && !self.filled.contains(&copy)).then_some(table)
    }

    /// Must come at the end of each request. A volume that it creates has no table to migrate.
    pub fn finish(&mut self, volume_existed: bool) -> Result<(), Failure> {
        let of_transaction =
            Self { alters: self.alters, changes_rows: self.changes_rows, ..Self::default() };
        let Self { has_migration, has_sale, filled, altered, .. } =
            std::mem::replace(self, of_transaction);
        let is_mixed = has_migration && (has_sale || !filled.is_subset(&altered));
        let message = "one transaction of this request alters or drops a table and another changes \
                       rows, which feeds would take for part of the migration; nothing was saved. If \
                       they are, put all between BEGIN and COMMIT, but for any PRAGMA foreign_keys, and \
                       otherwise send them apart";
        if is_mixed && volume_existed {
            return Err(Error::Invalid(message.into()).into());
        }
        Ok(())
    }
}

/// Whether it alters or drops a table.
pub fn alters(sql: &str) -> bool {
    starts_with(sql, &["ALTER"]) || starts_with(sql, &["DROP", "TABLE"])
}

/// The name that follows a keyword, as SQLite compares it.
pub fn table_after(keyword: &str, sql: &str) -> Option<String> {
    let is_among = |word: &str, all: &[&str]| all.iter().any(|it| it.eq_ignore_ascii_case(word));
    let rest = tokens(sql).skip_while(|word| !is_among(word, &[keyword])).skip(1);
    let mut rest = rest.skip_while(|word| is_among(word, &["IF", "NOT", "EXISTS"]));
    let first = rest.next()?;
    let name = if rest.next() == Some(".") { rest.next()? } else { first };
    Some(unquoted(name).to_ascii_lowercase())
}
