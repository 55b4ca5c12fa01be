//! Keeps sales out of a table's rebuild that is not one transaction, as Prisma's and EF Core's.
//!
//! A sale between the copy and the `DROP` would be lost, and none comes in the middle of a request.
//! So a rebuild goes in one. Where it cannot, as its rest is too late or too long, the `DROP` is refused.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};
use fencepost_sql::{Nesting, alters, table_after};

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
    /// For tables that are not its own, the copy that is likeliest to take their place.
    copies: HashMap<String, Copy>,
}

#[derive(Clone)]
struct Copy {
    statement: usize,
    target: String,
    kind: Kind,
}

/// How much a copy looks like the start of a rebuild.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Kind {
    IntoOlderTable,
    CreateAs,
    IntoNewTable,
}

impl Rebuilds {
    /// Says how many statements before this one must share its request.
    pub fn follow(&mut self, sql: &str) -> Result<usize> {
        self.nesting.follow(sql);
        self.last += 1;
        let changes_rows = CHANGES_ROWS.iter().any(|verb| starts_with(sql, &[verb]));
        let mut tied = 0;
        if let Some(target) = changes_rows.then(|| table_after("INTO", sql)).flatten() {
            let is_new = self.created.contains(&target);
            self.copy(sql, target, if is_new { Kind::IntoNewTable } else { Kind::IntoOlderTable });
        } else if let Some(table) =
            may_start_rebuild(sql).then(|| table_after("TABLE", sql)).flatten()
        {
            if starts_with(sql, &["CREATE"]) {
                self.create(sql, table);
            } else if starts_with(sql, &["DROP"]) {
                self.copies.retain(|_, copy| copy.target != table);
                tied = self.take_away(&table)?;
            } else if let Some(new) = new_name(sql) {
                tied = self.rename(&table, new)?;
            }
        }
        if !self.nesting.is_open() {
            self.ended = self.last;
        }
        // Other rows need not share a request with a definition.
        self.may_go_on |= may_start_rebuild(sql);
        if self.may_go_on && (self.nesting.is_open() || changes_rows) {
            let waits = |it: &Copy| it.kind > Kind::IntoOlderTable && it.statement > self.sent;
            self.may_go_on = self.copies.values().any(waits);
        }
        Ok(tied)
    }

    fn create(&mut self, sql: &str, table: String) {
        if !starts_with(sql, &["CREATE", "TABLE", "IF"]) && !self.taken.contains(&table) {
            self.own.insert(table.clone());
        }
        self.created.insert(table.clone());
        self.copy(sql, table, Kind::CreateAs);
    }

    fn copy(&mut self, sql: &str, target: String, kind: Kind) {
        let copy = Copy { statement: self.last, target, kind };
        for source in sources(sql).filter(|it| !self.own.contains(it) && *it != copy.target) {
            let known = self.copies.get(&source);
            if known.is_none_or(|it| it.kind < kind || it.target == copy.target) {
                self.copies.insert(source, copy.clone());
            }
        }
    }

    fn rename(&mut self, old: &str, new: String) -> Result<usize> {
        // No new table is about to take its place, so only its `DROP` could lose sales.
        if self.copies.get(old).is_some_and(|copy| copy.kind == Kind::IntoOlderTable) {
            let copy = self.copies.remove(old);
            self.copies.extend(copy.map(|copy| (new.clone(), copy)));
        }
        if !self.created.contains(old) && !self.taken.contains(&new) {
            self.own.insert(new);
        }
        self.take_away(old)
    }

    /// Drops or renames a table. Sales that it has taken since its copy would be missing there.
    fn take_away(&mut self, table: &str) -> Result<usize> {
        if !self.own.remove(table) {
            self.taken.insert(table.into());
        }
        let Some(Copy { statement, .. }) = self.copies.remove(table) else { return Ok(0) };
        ensure!(
            statement > self.sent,
            "table {table:?} stays, as it may have changed since the script copied it; put the whole \
             rebuild between one BEGIN and COMMIT"
        );
        // The other tables of that statement were only looked up.
        self.copies.retain(|_, copy| copy.statement != statement);
        Ok(self.last - statement)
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
