//! Whether a transaction is open, going by the words of statements that are taken to succeed.
//!
//! That is what their sender meant. It matters where SQLite cannot be asked: before they run, and
//! after they were refused.

use fencepost_dbfile::words::{Progress, tokens, unquoted};

/// Enough for `ROLLBACK TRANSACTION name TO SAVEPOINT name`.
const WORDS_MAX: usize = 6;

/// A transaction, and the savepoints in it.
#[derive(Clone, Default)]
pub struct Nesting {
    has_begun: bool,
    savepoints: Vec<String>,
    has_work: bool,
}

impl Nesting {
    /// Whether the statements so far leave a transaction open.
    pub fn is_open(&self) -> bool {
        self.has_begun || !self.savepoints.is_empty()
    }

    /// Whether that has had any statement but the one that began it.
    pub fn has_work(&self) -> bool {
        self.has_work && self.is_open()
    }

    /// Takes one or more whole statements.
    pub fn follow(&mut self, sql: &str) {
        let (mut tokens, mut progress) = (tokens(sql).peekable(), Progress::Empty);
        while tokens.peek().is_some() {
            let mut words = Vec::new();
            for token in tokens.by_ref().take_while(|token| !progress.ends_with(token)) {
                if words.len() < WORDS_MAX {
                    words.push(token.to_ascii_lowercase());
                }
            }
            if !words.is_empty() {
                self.has_work = self.is_open();
            }
            match &Vec::from_iter(words.iter().map(String::as_str))[..] {
                ["begin", ..] => self.has_begun = true,
                ["savepoint", name] => self.savepoints.push(unquoted(name)),
                ["release", .., name] => self.keep_until(name, 0),
                ["rollback", .., "to", "savepoint", name] | ["rollback", .., "to", name] => {
                    self.keep_until(name, 1);
                }
                ["commit" | "end" | "rollback", ..] => *self = Self::default(),
                _ => {}
            }
        }
    }

    /// Keeps the savepoints around the one with this name, and so many `more`.
    fn keep_until(&mut self, name: &str, more: usize) {
        let name = unquoted(name);
        // So that no script takes quadratic time, one that lies deeper counts as still open.
        let mut innermost = self.savepoints.iter().enumerate().rev().take(1 << 10);
        if let Some((depth, _)) = innermost.find(|(_, open)| **open == name) {
            self.savepoints.truncate(depth + more);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_outermost_release_or_an_end_outside_a_trigger_closes_a_transaction() {
        for (sql, is_open) in [
            ("-- commit\r\n/* end */ begin immediate; SELECT ';COMMIT;'", true),
            ("BEGIN; End", false),
            ("COMMIT; BEGIN", true),
            ("BEGIN; ROLLBACK /* to be safe */;", false),
            ("SAVEPOINT s; ROLLBACK TRANSACTION to s;", true),
            ("SAVEPOINT a; SAVEPOINT b; RELEASE b", true),
            ("SAVEPOINT a; SAVEPOINT b; RELEASE SAVEPOINT \"A\"", false),
            ("BEGIN; SAVEPOINT a; RELEASE a", true),
            ("BEGIN; CREATE TRIGGER t INSERT ON a BEGIN SELECT 1; END;", true),
            ("BEGIN; CREATE TRIGGER t INSERT ON a BEGIN SELECT 1; END; END", false),
            ("BEGIN; CREATE TEMP TRIGGER t INSERT ON a BEGIN SELECT 1; END;", true),
            ("BEGIN; EXPLAIN CREATE TRIGGER t INSERT ON a BEGIN SELECT 1; END;", true),
        ] {
            let mut nesting = Nesting::default();
            nesting.follow(sql);
            assert_eq!(nesting.is_open(), is_open, "{sql}");
        }
    }
}
