//! Joins a script's own transactions into one, which saves nothing that they would not have saved.

use anyhow::{Context, Result, bail, ensure};
use fencepost_dbfile::words::{starts_with, tokens, unquoted};

use super::script::set_by;

#[derive(Default)]
pub struct Transactions {
    has_begun: bool,
    savepoints: Vec<String>,
    has_deferred_keys: bool,
    /// Whether one of the script's commits would have checked deferred keys by now.
    owes_check: bool,
    /// Whether it has dropped a table while keys were deferred. SQLite counts the rows that referred
    /// to that as violations, even once another table has its name.
    has_dropped: bool,
}

impl Transactions {
    pub fn is_open(&self) -> bool {
        self.has_begun || !self.savepoints.is_empty()
    }

    /// What stands for the script's next statement in the one transaction.
    pub fn join(&mut self, sql: String) -> Result<Vec<String>> {
        self.owes_check |= self.has_deferred_keys && !self.is_open();
        self.has_dropped |= self.has_deferred_keys && starts_with(&sql, &["DROP", "TABLE"]);
        match set_by(&sql, "defer_foreign_keys") {
            Some(Some(true)) => self.has_deferred_keys = true,
            Some(_) if self.owes_check && self.has_dropped => {
                (self.has_deferred_keys, self.owes_check, self.has_dropped) = Default::default();
                return Ok(vec!["PRAGMA foreign_key_check".into(), sql]);
            }
            // SQLite would forget the violations that it has counted. The statement keeps its
            // place, on which the numbers of the script's steps depend.
            Some(_) if self.owes_check => return Ok(vec!["PRAGMA defer_foreign_keys".into()]),
            _ => {}
        }
        let words = tokens(&sql).filter(|token| *token != ";").take(7);
        let words = Vec::from_iter(words.map(str::to_ascii_lowercase));
        match &Vec::from_iter(words.iter().map(String::as_str))[..] {
            ["begin", "deferred" | "immediate" | "exclusive", rest @ ..] | ["begin", rest @ ..] => {
                check_ends("BEGIN", rest)?;
                self.has_begun = true;
                return Ok(Vec::new());
            }
            ["commit" | "end", rest @ ..] => {
                check_ends("COMMIT", rest)?;
                (self.has_begun, self.savepoints) = (false, Vec::new());
                return Ok(Vec::new());
            }
            ["savepoint", name] => self.savepoints.push(unquoted(name)),
            ["release", "savepoint", name] | ["release", name] => {
                self.savepoints.truncate(self.depth(name)?);
            }
            ["rollback", .., "to", "savepoint", name] | ["rollback", .., "to", name] => {
                self.savepoints.truncate(self.depth(name)? + 1);
            }
            ["rollback", ..] => bail!("a script cannot have a ROLLBACK, but to a savepoint"),
            _ => {}
        }
        Ok(vec![sql])
    }

    /// How many savepoints are around this one.
    fn depth(&self, name: &str) -> Result<usize> {
        let depth = self.savepoints.iter().rposition(|open| *open == unquoted(name));
        depth.with_context(|| format!("the script has no open savepoint {name}"))
    }
}

/// These statements never reach SQLite, so nothing else would find words too many in them.
fn check_ends(verb: &str, rest: &[&str]) -> Result<()> {
    ensure!(!rest.contains(&"readonly"), "a script's transaction cannot be READONLY");
    match rest {
        [] | ["transaction"] => Ok(()),
        ["transaction", name] if !["analyze", "reindex", "vacuum"].contains(name) => Ok(()),
        _ => bail!("{verb} goes on with `{}`; is its semicolon missing?", rest.join(" ")),
    }
}
