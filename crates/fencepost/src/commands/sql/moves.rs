//! Keeps sales out of a move of rows that is not one transaction: a copy, and then a `DELETE`.
//!
//! As for [a rebuild](super::rebuilds), the two share a request, or the `DELETE` is refused. One
//! with a `WHERE` goes with the copies that name its table. One without goes with all, as a copy may
//! have read the table through a view.

use std::collections::HashMap;

use fencepost_dbfile::words::{from_token, starts_with, tokens, unquoted};
use fencepost_sql::table_after;

#[derive(Default)]
pub struct Moves {
    /// By each name that a copy has used. `None` stands for any.
    copies: HashMap<Option<String>, Copy>,
}

struct Copy {
    statement: usize,
    /// Whether a `DELETE` has followed, so that the next copy begins another move.
    is_complete: bool,
}

impl Moves {
    pub fn note_copy(&mut self, sql: &str, statement: usize) {
        let rest = tokens(sql).skip_while(|word| !word.eq_ignore_ascii_case("FROM"));
        let names = rest.filter(|word| !word.starts_with(|it: char| it.is_ascii_digit()));
        for name in names.map(|word| Some(unquoted(word).to_ascii_lowercase())).chain([None]) {
            if self.copies.get(&name).is_none_or(|copy| copy.is_complete) {
                self.copies.insert(name, Copy { statement, is_complete: false });
            }
        }
    }

    /// The first copy that a `DELETE` of this table must share a request with.
    pub fn note_delete(&mut self, sql: &str, table: String) -> Option<usize> {
        let is_of_all = !tokens(sql).any(|word| word.eq_ignore_ascii_case("WHERE"));
        let complete = |name| {
            let copy = self.copies.get_mut(&name)?;
            copy.is_complete = true;
            Some(copy.statement)
        };
        [Some(table)].into_iter().chain(is_of_all.then_some(None)).filter_map(complete).min()
    }

    pub fn has_begun_after(&self, statement: usize) -> bool {
        self.copies.values().any(|copy| copy.statement > statement && !copy.is_complete)
    }

    pub fn note_rollback(&mut self) {
        self.copies.values_mut().for_each(|copy| copy.is_complete = false);
    }
}

/// The table of a `DELETE`.
pub fn deleted_from(sql: &str) -> Option<String> {
    let is_delete = |word: &&str| word.eq_ignore_ascii_case("DELETE");
    let may_be = starts_with(sql, &["DELETE"]) || starts_with(sql, &["WITH"]);
    table_after("FROM", from_token(sql, may_be.then(|| tokens(sql).find(is_delete))??))
}
