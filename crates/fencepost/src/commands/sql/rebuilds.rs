//! Keeps sales out of a table's rebuild that is not one transaction, as Prisma's and EF Core's.
//!
//! A sale between the copy and the `DROP` would be lost, and none comes in the middle of a request.
//! So a `DROP` goes in one with the last statement that read its table, and a copy that takes that
//! table's name with all that filled it. Where the rest is too late or too long, the `DROP` is refused.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};
use fencepost_sql::{Nesting, alters, table_after};

use super::script::Statement;

const CHANGES_ROWS: [&str; 5] = ["DELETE", "INSERT", "REPLACE", "UPDATE", "WITH"];
const OTHER_CLAUSES: [&str; 7] =
    ["GROUP", "ORDER", "RETURNING", "SELECT", "SET", "VALUES", "WHERE"];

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
    /// The names that it has taken from the tills, who write to any new table of such a name.
    taken: HashSet<String>,
    /// What it has read from tables that are not its own.
    copies: HashMap<String, Copies>,
    /// The same for tables that it has dropped or renamed, with the statement that did so.
    gone: HashMap<String, (usize, Copies)>,
}

#[derive(Clone, Default)]
struct Copies {
    /// For each table that it has filled from this one, the first statement that did.
    first: HashMap<String, usize>,
    last: usize,
}

impl Rebuilds {
    /// Says how many of the `unsent` statements must share this one's request. If it fails, it takes
    /// those away that would lose sales.
    pub fn follow(&mut self, sql: &str, unsent: &mut Vec<Statement>) -> Result<usize> {
        self.nesting.follow(sql);
        self.last += 1;
        let changes_rows = CHANGES_ROWS.iter().any(|verb| starts_with(sql, &[verb]));
        let defined = may_start_rebuild(sql).then(|| table_after("TABLE", sql)).flatten();
        let mut copy = None;
        match defined {
            Some(table) if starts_with(sql, &["CREATE"]) => self.create(sql, table),
            Some(table) if starts_with(sql, &["DROP"]) => {
                copy = self.take_away(&table).map(|it| (it.last, self.last, table));
            }
            Some(table) => copy = new_name(sql).and_then(|new| self.rename(&table, new)),
            None if changes_rows => {
                table_after("INTO", sql).inspect(|target| self.copy(sql, target));
            }
            None => {}
        }
        let mut tied = 0;
        if let Some((copied_by, taken_by, table)) = copy {
            if copied_by <= self.sent {
                unsent.truncate(unsent.len().saturating_sub(self.last - taken_by));
                bail!(
                    "table {table:?} stays, as it may have changed since the script copied it; put \
                     the whole rebuild between one BEGIN and COMMIT"
                );
            }
            tied = self.last - copied_by;
        }
        if !self.nesting.is_open() {
            self.ended = self.last;
        }
        // Other rows need not share a request with a definition.
        self.may_go_on |= may_start_rebuild(sql);
        if self.may_go_on && (self.nesting.is_open() || changes_rows) {
            self.may_go_on = self.is_under_way();
        }
        Ok(tied)
    }

    /// Whether it has not yet sent a copy whose `DROP` may come, or a `DROP` whose `RENAME` may.
    pub fn is_under_way(&self) -> bool {
        let mut copies = self.copies.values().flat_map(|it| &it.first);
        copies.any(|(target, at)| *at > self.sent && self.created.contains(target))
            || self.gone.values().any(|(at, _)| *at > self.sent)
    }

    /// Whether this is the `DROP` of a table that an unsent statement has copied.
    pub fn would_tie(&self, sql: &str) -> bool {
        let dropped = starts_with(sql, &["DROP"]).then(|| table_after("TABLE", sql)).flatten();
        dropped.and_then(|table| self.copies.get(&table)).is_some_and(|it| it.last > self.sent)
    }

    fn create(&mut self, sql: &str, table: String) {
        if !starts_with(sql, &["CREATE", "TABLE", "IF"]) && !self.taken.contains(&table) {
            self.own.insert(table.clone());
        }
        self.copy(sql, &table);
        self.created.insert(table);
    }

    fn copy(&mut self, sql: &str, target: &str) {
        for source in sources(sql).filter(|it| it != target) {
            // No sale can follow this copy, even if the table had the tills' name at an earlier one.
            if self.own.contains(&source) {
                self.copies.remove(&source);
                continue;
            }
            let copies = self.copies.entry(source).or_default();
            copies.first.entry(target.into()).or_insert(self.last);
            copies.last = self.last;
        }
    }

    /// If a copy takes its original's name, gives the statements that began it and took that away.
    fn rename(&mut self, old: &str, new: String) -> Option<(usize, usize, String)> {
        if !self.created.contains(old) && !self.taken.contains(&new) {
            self.own.insert(new.clone());
        }
        let replaced = self.gone.remove(&new).filter(|(taken_by, _)| *taken_by > self.sent);
        for copies in self.copies.values_mut() {
            let first = copies.first.remove(old);
            copies.first.extend(first.map(|at| (new.clone(), at)));
        }
        // Its sales go with it, until it is dropped.
        if let Some(copies) = self.take_away(old) {
            self.copies.insert(new.clone(), copies);
        }
        let (taken_by, copies) = replaced?;
        Some((*copies.first.get(old)?, taken_by, new))
    }

    fn take_away(&mut self, table: &str) -> Option<Copies> {
        if !self.own.remove(table) {
            self.taken.insert(table.into());
        }
        self.copies.values_mut().for_each(|copies| _ = copies.first.remove(table));
        let copies = self.copies.remove(table)?;
        self.gone.insert(table.into(), (self.last, copies.clone()));
        Some(copies)
    }

    /// The statements so far are sent.
    pub fn end_piece(&mut self) {
        (self.may_go_on, self.sent) = (false, self.ended);
    }
}

pub fn may_start_rebuild(sql: &str) -> bool {
    alters(sql) || starts_with(sql, &["CREATE", "TABLE"])
}

/// The words of its `FROM` clauses that may name a table.
fn sources(sql: &str) -> impl Iterator<Item = String> {
    let (mut is_in_clause, mut outer, mut may_name) = (false, Vec::new(), false);
    let names = tokens(sql).filter(move |word| {
        let is_any = |all: &[&str]| all.iter().any(|it| it.eq_ignore_ascii_case(word));
        match *word {
            "(" => outer.push(is_in_clause),
            ")" => is_in_clause = outer.pop().unwrap_or_default(),
            _ => is_in_clause = is_any(&["FROM"]) || (is_in_clause && !is_any(&OTHER_CLAUSES)),
        }
        std::mem::replace(&mut may_name, is_in_clause && is_any(&["FROM", "JOIN", ",", ".", "("]))
    });
    names
        .filter(|word| !word.starts_with(|c: char| c.is_ascii_digit()))
        .map(|word| unquoted(word).to_ascii_lowercase())
}

/// The name that an `ALTER TABLE` gives to its table.
fn new_name(sql: &str) -> Option<String> {
    let after = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("RENAME")).nth(1)?;
    after.eq_ignore_ascii_case("TO").then(|| table_after("TO", sql)).flatten()
}
