//! Keeps sales out of a table's rebuild that has no transaction, as Prisma's and drizzle-kit's.
//!
//! A sale between the copy and the `DROP` would be lost, and none comes in the middle of a request.
//! So a rebuild goes in one. Where it cannot, as its rest is too late or too long, the `DROP` is refused.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};
use fencepost_sql::{Nesting, alters, table_after};

const CHANGES_ROWS: [&str; 5] = ["DELETE", "INSERT", "REPLACE", "UPDATE", "WITH"];

/// Follows the statements of a script as they are read.
#[derive(Default)]
pub struct Rebuilds {
    nesting: Nesting,
    /// Whether the statements that are not sent yet may be the start of a rebuild.
    pub may_go_on: bool,
    /// The tables that it may have created.
    created: HashSet<String>,
    /// The names that are surely its own, so that no till writes to them.
    own: HashSet<String>,
    copies: Vec<Copy>,
}

/// A query that has filled a new table, and none of whose tables is dropped yet.
struct Copy {
    sources: HashSet<String>,
    is_sent: bool,
}

impl Rebuilds {
    pub fn follow(&mut self, sql: &str) -> Result<()> {
        self.nesting.follow(sql);
        let has = |keyword| tokens(sql).any(|word| word.eq_ignore_ascii_case(keyword));
        let table = may_start_rebuild(sql).then(|| table_after("TABLE", sql)).flatten();
        let creates = starts_with(sql, &["CREATE", "TABLE"]);
        match table {
            Some(table) if starts_with(sql, &["DROP"]) => self.drop_table(&table)?,
            Some(table) if creates => {
                self.own
                    .extend((!starts_with(sql, &["CREATE", "TABLE", "IF"])).then(|| table.clone()));
                self.created.insert(table);
            }
            Some(table) if has("RENAME") && !self.created.contains(&table) => {
                self.own.extend(table_after("TO", sql));
            }
            _ => {}
        }
        let changes_rows = CHANGES_ROWS.iter().any(|verb| starts_with(sql, &[verb]));
        let fills =
            changes_rows && table_after("INTO", sql).is_some_and(|it| self.created.contains(&it));
        if (creates || fills) && !self.nesting.is_open() && has("FROM") {
            self.copies.push(Copy { sources: sources(sql).collect(), is_sent: false });
        }
        // Other rows need not share a request with a definition.
        self.may_go_on |= may_start_rebuild(sql);
        self.may_go_on &= !self.nesting.is_open() && (self.is_copying() || !changes_rows);
        Ok(())
    }

    /// Whether a copy is not sent yet, and its `DROP` may come.
    pub fn is_copying(&self) -> bool {
        self.copies.last().is_some_and(|copy| !copy.is_sent)
    }

    fn drop_table(&mut self, table: &str) -> Result<()> {
        let copies = self.copies.extract_if(.., |copy| copy.sources.contains(table));
        let is_behind = copies.last().is_some_and(|copy| copy.is_sent);
        ensure!(
            self.own.remove(table) || !is_behind,
            "table {table:?} is not dropped, as it may have changed since the script copied it; put \
             the copy and the DROP between BEGIN and COMMIT"
        );
        Ok(())
    }

    /// The statements so far are sent.
    pub fn end_piece(&mut self) {
        self.may_go_on = false;
        self.copies.iter_mut().rev().take_while(|it| !it.is_sent).for_each(|it| it.is_sent = true);
    }
}

pub fn may_start_rebuild(sql: &str) -> bool {
    alters(sql) || starts_with(sql, &["CREATE", "TABLE"])
}

/// The words that may name a table which the statement reads.
fn sources(sql: &str) -> impl Iterator<Item = String> {
    let rest = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("FROM"));
    rest.map(|word| unquoted(word).to_ascii_lowercase())
}
