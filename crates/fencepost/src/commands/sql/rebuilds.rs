//! Keeps sales out of a table's rebuild that is not one transaction, as Prisma's and EF Core's.
//!
//! A sale between the copy and the `DROP` would be lost, and none comes in the middle of a request.
//! So a rebuild goes in one. Where it cannot, as its rest is too late or too long, the `DROP` is refused.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};
use fencepost_sql::{Nesting, alters, table_after};

const CHANGES_ROWS: [&str; 5] = ["DELETE", "INSERT", "REPLACE", "UPDATE", "WITH"];

/// Follows the statements of a script as they are read. They are numbered from 1.
#[derive(Default)]
pub struct Rebuilds {
    nesting: Nesting,
    /// The last statement, the last whose transaction has ended, and the last such that is sent.
    last: usize,
    ended: usize,
    sent: usize,
    /// Whether the statements that are not sent yet may be the start of a rebuild.
    pub may_go_on: bool,
    /// The tables that it may have created.
    created: HashSet<String>,
    /// The names that are surely its own, so that no till writes to them.
    own: HashSet<String>,
    /// For other names, the last statement that may have copied rows from there.
    copied: HashMap<String, usize>,
    /// The last copy into a new table, until a table that it read is taken away.
    filling: usize,
}

impl Rebuilds {
    /// Says how many statements before this one must share its request.
    pub fn follow(&mut self, sql: &str) -> Result<usize> {
        self.nesting.follow(sql);
        self.last += 1;
        let table = may_start_rebuild(sql).then(|| table_after("TABLE", sql)).flatten();
        let creates = starts_with(sql, &["CREATE", "TABLE"]);
        let mut tied = 0;
        match table {
            Some(table) if starts_with(sql, &["DROP"]) => tied = self.take_away(&table)?,
            Some(table) if creates => {
                if !starts_with(sql, &["CREATE", "TABLE", "IF"]) {
                    self.copied.remove(&table);
                    self.own.insert(table.clone());
                }
                self.created.insert(table);
            }
            Some(table) => {
                if let Some(new) = new_name(sql) {
                    tied = self.take_away(&table)?;
                    self.own.extend((!self.created.contains(&table)).then_some(new));
                }
            }
            None => {}
        }
        let changes_rows = CHANGES_ROWS.iter().any(|verb| starts_with(sql, &[verb]));
        let target = changes_rows.then(|| table_after("INTO", sql)).flatten();
        if creates || target.is_some() {
            self.note_copy(sql, target.is_none_or(|it| self.created.contains(&it)));
        }
        if !self.nesting.is_open() {
            self.ended = self.last;
        }
        // Other rows need not share a request with a definition.
        self.may_go_on |= may_start_rebuild(sql);
        self.may_go_on &= self.filling > self.sent || !(self.nesting.is_open() || changes_rows);
        Ok(tied)
    }

    fn note_copy(&mut self, sql: &str, fills_new_table: bool) {
        for source in sources(sql) {
            if self.own.contains(&source) {
                self.copied.remove(&source);
            } else {
                self.copied.insert(source, self.last);
            }
            if fills_new_table {
                self.filling = self.last;
            }
        }
    }

    /// Drops or renames a table. Sales that it has taken since its copy would be missing there.
    fn take_away(&mut self, table: &str) -> Result<usize> {
        self.own.remove(table);
        let Some(copy) = self.copied.remove(table) else { return Ok(0) };
        ensure!(
            copy > self.sent,
            "table {table:?} stays, as it may have changed since the script copied it; put the whole \
             rebuild between one BEGIN and COMMIT"
        );
        if copy == self.filling {
            self.filling = 0;
        }
        Ok(self.last - copy)
    }

    /// The statements so far are sent.
    pub fn end_piece(&mut self) {
        (self.may_go_on, self.sent) = (false, self.ended);
    }
}

pub fn may_start_rebuild(sql: &str) -> bool {
    alters(sql) || starts_with(sql, &["CREATE", "TABLE"])
}

/// The words that may name a table which the statement reads.
fn sources(sql: &str) -> impl Iterator<Item = String> {
    let rest = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("FROM"));
    // A long script has too many values to keep.
    let is_value =
        |word: &str| word.starts_with(|c: char| c.is_ascii_digit()) || word.ends_with('\'');
    let words = rest.scan(false, move |is_table, word| {
        let may_be_name = *is_table || !is_value(word);
        *is_table = word.eq_ignore_ascii_case("FROM");
        Some(may_be_name.then_some(word))
    });
    words.flatten().map(|word| unquoted(word).to_ascii_lowercase())
}

/// The name that an `ALTER TABLE` gives to its table.
fn new_name(sql: &str) -> Option<String> {
    let after = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("RENAME")).nth(1)?;
    after.eq_ignore_ascii_case("TO").then(|| table_after("TO", sql)).flatten()
}
