//! Where one statement of a script ends and the next begins.

use super::{end_of, is, tokens};

/// How far a statement has come. A semicolon ends any but a `CREATE TRIGGER`, whose body has
/// semicolons of its own. That ends only with `; END ;`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Progress {
    /// It has no token yet.
    #[default]
    Empty,
    /// After `EXPLAIN`, and any `QUERY PLAN`.
    Explain,
    /// After `CREATE`, and any `TEMP`.
    Create,
    /// It is no trigger.
    Plain,
    /// It is a trigger.
    Trigger,
    /// After a semicolon in a trigger.
    TriggerSemicolon,
    /// After `; END` in a trigger.
    TriggerEnd,
}

impl Progress {
    /// Takes the next token, and says whether that ends the statement. If so, it starts anew.
    pub fn ends_with(&mut self, token: &str) -> bool {
        *self = match *self {
            Self::Trigger | Self::TriggerSemicolon if token == ";" => Self::TriggerSemicolon,
            _ if token == ";" => Self::Empty,
            Self::Empty if is(token, "EXPLAIN") => Self::Explain,
            Self::Explain if is(token, "QUERY") || is(token, "PLAN") => Self::Explain,
            Self::Empty | Self::Explain if is(token, "CREATE") => Self::Create,
            Self::Create if is(token, "TEMP") || is(token, "TEMPORARY") => Self::Create,
            Self::Create if is(token, "TRIGGER") => Self::Trigger,
            Self::Empty | Self::Explain | Self::Create | Self::Plain => Self::Plain,
            Self::TriggerSemicolon if is(token, "END") => Self::TriggerEnd,
            Self::Trigger | Self::TriggerSemicolon | Self::TriggerEnd => Self::Trigger,
        };
        *self == Self::Empty
    }
}

/// A script's statements, each up to its semicolon. They make up the whole text, so some may be empty.
pub fn statements(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let mut progress = Progress::Empty;
        let last = tokens(rest).find(|token| progress.ends_with(token));
        let statement;
        (statement, rest) = rest.split_at(last.map_or(rest.len(), |last| end_of(rest, last)));
        (!statement.is_empty()).then_some(statement)
    })
}
