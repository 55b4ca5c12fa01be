//! Keeps sales out of a table's rebuild that is not one transaction, as Prisma's and EF Core's.
//!
//! A sale between the copy and the `DROP` would be lost, and none comes in the middle of a request.
//! So there is one rule: a `DROP TABLE` or a `RENAME TO` shares its request with every earlier copy
//! of rows, or is refused. A copy stops counting once the only table that it read is dropped.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use fencepost_dbfile::words::{changes_rows, starts_with, tokens};
use fencepost_sql::{Nesting, alters, table_after};

use super::effects::{has, names_after_from, target};
use super::moves::Moves;

/// Follows the statements of a script as they are read. They are numbered from 1.
#[derive(Default)]
pub struct Rebuilds {
    nesting: Nesting,
    /// The last statement, the last whose transaction has ended, and the last such that is sent.
    last: usize,
    ended: usize,
    sent: usize,
    /// The first statement that has copied from each table. `None` stands for all other sources.
    copies: HashMap<Option<String>, usize>,
    /// The same for what triggers have read. That is mostly a lookup, so it counts only for its own table.
    read_by_triggers: HashMap<String, usize>,
    /// Those copies that a `DROP` in the open transaction has ended. A rollback revives them.
    dropped: Vec<(Option<String>, usize)>,
    /// The names that it has taken from tables, and those that it has given to a copy or by renaming.
    taken: HashSet<String>,
    given: HashSet<String>,
    /// Whether a table has been defined or dropped in this piece, with no row written since.
    has_defined: bool,
    moves: Moves,
    /// Whether it has been given the volume's schema.
    has_definitions: bool,
    /// Until then, the only statement that has written. Its triggers may have copied rows.
    first_write: Option<(String, usize)>,
}

impl Rebuilds {
    /// Says how many statements before this one must share its request.
    pub fn follow(&mut self, sql: &str) -> Result<usize> {
        self.nesting.follow(sql);
        self.last += 1;
        let (is_drop, mut tied) = (starts_with(sql, &["DROP", "TABLE"]), 0);
        let (is_removal, table) = (is_drop || renames_table(sql), table_after("TABLE", sql));
        if is_removal
            && let Some(at) = table.as_ref().and_then(|it| self.read_by_triggers.remove(it))
        {
            let first = self.copies.entry(table.clone()).or_insert(at);
            *first = at.min(*first);
        }
        if is_removal && let Some(&first) = self.copies.values().min() {
            ensure!(
                first > self.sent,
                "no table is dropped or renamed after rows were copied in an earlier request, as \
                 that copy lacks the writes since; put the whole rebuild between one BEGIN and \
                 COMMIT, or if this is another matter, run the rest as a script of its own"
            );
            // A node refuses to fill an older table and drop one in the same request, unless that is
            // one transaction. A script that has set its table aside would then leave it empty.
            let in_use = self.copies.iter().filter(|(source, _)| !self.is_set_aside(source));
            tied = in_use.map(|(_, first)| self.last - first).max().unwrap_or(0);
        }
        tied = tied.max(self.follow_move(sql)?);
        let writes = writes_rows(sql);
        if is_drop {
            self.dropped.extend(self.copies.remove_entry(&Some(table.clone().unwrap_or_default())));
            self.taken.extend(table);
        } else if renames_table(sql) {
            self.taken.extend(table);
            self.given.extend(table_after("TO", sql));
        } else if copies_rows(sql) {
            self.copies.entry(only_source(sql)).or_insert(self.last);
            self.given.extend(table.filter(|_| !writes));
            self.moves.note_copy(sql, self.last);
        } else if starts_with(sql, &["ROLLBACK"]) {
            self.copies.extend(self.dropped.drain(..).rev());
            self.moves.note_rollback();
        }
        self.has_defined = may_start_rebuild(sql) || (self.has_defined && !writes);
        if !self.nesting.is_open() {
            self.ended = self.last;
            self.dropped.clear();
        }
        Ok(tied)
    }

    /// The same for a statement that clears what an earlier one has copied.
    fn follow_move(&mut self, sql: &str) -> Result<usize> {
        self.moves.definitions.note(sql);
        let target = target(sql);
        if !self.has_definitions && target.is_some() {
            self.first_write = Some((sql.into(), self.last));
        }
        let first = self.note_effects(sql, self.last);
        ensure!(
            first.is_none_or(|first| first > self.sent),
            "no rows are deleted or overwritten, and no column is dropped, after they were copied in \
             an earlier request, as that copy lacks the writes since; put both between one BEGIN \
             and COMMIT, or if this is another matter, run the rest as a script of its own"
        );
        if let Some(("UPDATE", table)) = &target {
            self.moves.note_update(sql, table, self.last);
        }
        Ok(first.map_or(0, |first| self.last - first))
    }

    /// Notes what the statement's triggers copy, and then what it clears. Gives the first copy of that.
    fn note_effects(&mut self, sql: &str, statement: usize) -> Option<usize> {
        for copy in self.moves.definitions.caused_by(sql).iter().filter(|it| copies_rows(it)) {
            for table in self.moves.definitions.expand(names_after_from(copy)) {
                self.read_by_triggers.entry(table).or_insert(statement);
            }
            self.moves.note_copy(copy, statement);
        }
        let mut sources = Vec::new();
        if !self.moves.is_empty() {
            let is_in_use = |table: &String| !self.is_set_aside(&Some(table.clone()));
            for (table, clearing) in self.moves.definitions.clearings(sql) {
                if is_in_use(&table) {
                    sources.extend(self.moves.sources(table, clearing));
                }
            }
        }
        self.moves.note_cleared(&sources)
    }

    /// Whether it must have the volume's schema before this statement. A lone write needs none.
    pub fn needs_definitions(&self, sql: &str) -> bool {
        let may_clear = || target(sql).is_some() || alters(sql);
        !self.has_definitions && (copies_rows(sql) || (self.first_write.is_some() && may_clear()))
    }

    /// Takes the definitions of the volume's tables, views and triggers.
    pub fn note_definitions<'a>(&mut self, all: impl Iterator<Item = &'a str>) {
        all.for_each(|sql| self.moves.definitions.note(sql));
        self.has_definitions = true;
        if let Some((sql, statement)) = self.first_write.take() {
            self.note_effects(&sql, statement);
        }
    }

    /// Whether the script has made up this table's name, so that no till writes to it.
    fn is_set_aside(&self, source: &Option<String>) -> bool {
        source.as_ref().is_some_and(|name| self.given.contains(name) && !self.taken.contains(name))
    }

    /// Whether the statements that are not sent yet may be the start of a rebuild.
    pub fn may_go_on(&self) -> bool {
        self.has_defined
            || self.copies.values().any(|at| *at > self.sent)
            || self.moves.has_begun_after(self.sent)
    }

    /// Whether a statement that starts so belongs with those that are not sent yet.
    pub fn would_tie(&self, start: &str) -> bool {
        (self.may_go_on() && alters(start))
            || (self.moves.has_begun_after(self.sent) && changes_rows(start))
    }

    /// The statements so far are sent.
    pub fn end_piece(&mut self) {
        (self.has_defined, self.sent) = (false, self.ended);
    }
}

pub fn may_start_rebuild(sql: &str) -> bool {
    alters(sql) || starts_with(sql, &["CREATE", "TABLE"])
}

fn copies_rows(sql: &str) -> bool {
    (writes_rows(sql) || may_start_rebuild(sql)) && has("FROM", sql)
}

fn writes_rows(sql: &str) -> bool {
    ["INSERT", "REPLACE", "UPDATE"].iter().any(|verb| starts_with(sql, &[verb]))
        || (starts_with(sql, &["WITH"]) && count("INTO", sql) + count("UPDATE", sql) > 0)
}

fn renames_table(sql: &str) -> bool {
    let next = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("RENAME")).nth(1);
    starts_with(sql, &["ALTER"]) && next.is_some_and(|word| word.eq_ignore_ascii_case("TO"))
}

/// The table after `FROM`, if the statement plainly reads no other.
fn only_source(sql: &str) -> Option<String> {
    let next = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("FROM")).nth(2);
    let ends_clause = |word: &str| [";", "WHERE", "ORDER"].contains(&&*word.to_ascii_uppercase());
    table_after("FROM", sql).filter(|_| count("FROM", sql) == 1 && next.is_none_or(ends_clause))
}

fn count(keyword: &str, sql: &str) -> usize {
    tokens(sql).filter(|word| word.eq_ignore_ascii_case(keyword)).count()
}
