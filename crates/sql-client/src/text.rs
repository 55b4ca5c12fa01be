//! Cuts SQL into statements.

use anyhow::{Result, ensure};
use fencepost_dbfile::words::{Class, Progress, pieces, starts_with, tokens};

/// Takes text in whole lines, and gives its statements as they end.
#[derive(Default)]
pub struct Splitter {
    /// The start of a statement.
    partial: String,
    progress: Progress,
    /// What ends the quotes or the comment that `partial` ends in.
    unclosed: Option<&'static str>,
    /// Whether a comment has had a line end that SQLite does not know. No statement follows that.
    has_lone_return: bool,
}

impl Splitter {
    /// Gives the statements that end in this text.
    pub fn push(&mut self, mut text: &str) -> Vec<String> {
        if let Some(closing) = self.unclosed {
            let end = text.find(closing).map(|at| at + closing.len());
            self.unclosed = self.unclosed.filter(|_| end.is_none());
            let inside;
            (inside, text) = text.split_at(end.unwrap_or(text.len()));
            self.partial.push_str(inside);
        }
        let mut whole = Vec::new();
        for piece in pieces(text) {
            self.has_lone_return |=
                piece.text.starts_with("--") && piece.text.trim_end().contains('\r');
            if self.has_lone_return {
                break;
            }
            self.unclosed = piece.missing();
            self.partial.push_str(piece.text);
            let has_words = self.has_words();
            if piece.class != Class::Blank && self.progress.ends_with(piece.text) {
                let statement = std::mem::take(&mut self.partial);
                whole.extend(has_words.then_some(statement));
            }
        }
        whole
    }

    fn has_words(&self) -> bool {
        self.progress != Progress::Empty
    }

    /// The statement that is under way.
    pub fn start(&self) -> &str {
        &self.partial
    }

    /// Whether no statement and no comment is under way.
    pub fn is_idle(&self) -> bool {
        !self.has_words() && self.unclosed.is_none() && !self.has_lone_return
    }

    /// The last statement, if it has no semicolon. SQLite would let a comment swallow the rest.
    pub fn finish(self) -> Result<Option<String>> {
        ensure!(
            !self.has_lone_return,
            "the SQL's lines end in CR alone, so all after a -- is a comment; save it with LF"
        );
        ensure!(self.unclosed != Some("*/"), "the SQL ends inside a comment; is its */ missing?");
        // A pasted script may end in a no-break space, which to SQLite is a word.
        let has_words = tokens(&self.partial).any(|token| !token.trim().is_empty());
        Ok(has_words.then_some(self.partial))
    }
}

/// A dump of sqlite3 has these, to make a table that SQLite makes by itself when needed.
pub fn is_needless_in_a_dump(sql: &str) -> bool {
    starts_with(sql, &["PRAGMA", "writable_schema", "="])
        || starts_with(sql, &["CREATE", "TABLE", "IF", "NOT", "EXISTS", "sqlite_sequence"])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_semicolon_outside_quotes_comments_and_triggers_ends_a_statement() {
        let statements = [
            "SELECT 'a'';\n;', \"b;\", `c;`, [d;], 1 - 2 / 3;",
            " -- it's;\n/*/ ;\n' */ SELECT 2;",
            "\n\u{feff}CREATE TRIGGER t AFTER INSERT ON a BEGIN\nSELECT 1;\nEND;",
        ];
        let (text, mut splitter) =
            (statements.concat() + ";\n\u{a0}-- the end", Splitter::default());
        let found = text.split_inclusive('\n').flat_map(|line| splitter.push(line));
        assert_eq!(Vec::from_iter(found), statements);
        assert_eq!(splitter.finish().unwrap(), None);
    }
}
