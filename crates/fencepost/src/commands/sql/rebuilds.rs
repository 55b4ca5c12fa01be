//! Keeps sales out of a table's rebuild that has no transaction, as Prisma's and drizzle-kit's.
//!
//! A sale between the copy and the `DROP` would be lost, and none comes in the middle of a request.
//! So a rebuild goes in one. Where it cannot, as its rest is too late or too long, the `DROP` is refused.

use std::collections::HashSet;

use anyhow::{Result, bail};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};
use fencepost_sql::{Nesting, alters, table_after};

/// Follows the statements of a script that are outside its transactions, as they are read.
#[derive(Default)]
pub struct Rebuilds {
    nesting: Nesting,
    /// Whether the statements that are not sent yet may be the start of a rebuild.
    pub may_go_on: bool,
    created: HashSet<String>,
    /// The names in the queries that have filled those tables: of this piece, and of earlier ones.
    copied: HashSet<String>,
    copied_earlier: HashSet<String>,
}

impl Rebuilds {
    pub fn follow(&mut self, sql: &str) -> Result<()> {
        self.nesting.follow(sql);
        if self.nesting.is_open() {
            self.may_go_on = false;
            return Ok(());
        }
        self.may_go_on |= may_start_rebuild(sql);
        if starts_with(sql, &["CREATE", "TABLE"]) {
            self.created.extend(table_after("TABLE", sql));
            self.copied.extend(sources(sql));
        } else if starts_with(sql, &["INSERT"]) || starts_with(sql, &["REPLACE"]) {
            if table_after("INTO", sql).is_some_and(|table| self.created.contains(&table)) {
                self.copied.extend(sources(sql));
            }
            // The rows of a dump need not share a request.
            self.may_go_on &= !self.copied.is_empty();
        } else if starts_with(sql, &["DROP", "TABLE"])
            && let Some(table) = table_after("TABLE", sql)
            && self.copied_earlier.contains(&table)
            && !self.created.contains(&table)
        {
            bail!(
                "table {table:?} is not dropped, as it may have changed since the script copied it; \
                 put the copy and the DROP between BEGIN and COMMIT"
            );
        }
        Ok(())
    }

    /// The statements so far are sent.
    pub fn end_piece(&mut self) {
        self.may_go_on = false;
        self.copied_earlier.extend(self.copied.drain());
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
