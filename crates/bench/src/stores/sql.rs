//! Batches of SQL, and what comes of them. A till is anything that runs such a batch.

use std::borrow::Cow;
use std::fmt;

use fencepost_core::Lsn;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::clock::Micros;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub sql: Cow<'static, str>,
    pub args: Vec<Arg>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Arg {
    Integer(i64),
    Text(String),
    /// The integer in a row of an earlier statement's answer.
    Told {
        statement: usize,
        row: usize,
    },
}

impl Statement {
    pub fn new(sql: impl Into<Cow<'static, str>>, args: &[i64]) -> Self {
        Self { sql: sql.into(), args: args.iter().copied().map(Arg::Integer).collect() }
    }
}

/// Whether some need the answers of others, so that they cannot be sent together.
pub fn is_interactive(statements: &[Statement]) -> bool {
    statements
        .iter()
        .flat_map(|statement| &statement.args)
        .any(|arg| matches!(arg, Arg::Told { .. }))
}

/// Statements without arguments.
pub fn batch(statements: &[&'static str]) -> Vec<Statement> {
    statements.iter().map(|sql| Statement::new(*sql, &[])).collect()
}

pub type Rows = Vec<Vec<Value>>;

/// A batch whose statements all ran.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Done {
    /// For each statement.
    pub rows: Vec<Rows>,
    /// The LSN of its last transaction. A local file has none.
    pub lsn: Option<Lsn>,
    /// How long its requests before the last one took.
    pub before_commit: Micros,
}

impl Done {
    /// The integers of all rows of all statements, in order.
    pub fn integers(&self) -> Vec<i64> {
        self.rows.iter().flatten().flatten().filter_map(Value::as_i64).collect()
    }
}

/// A batch that ended at a statement that failed. Its transaction was rolled back.
#[derive(Debug, Serialize, Deserialize)]
pub struct Failure {
    pub cause: Cause,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Nothing was saved, and the transaction may run again.
    Busy,
    /// The same, as the node or the shop's lane has too much to do.
    Overloaded,
    /// The same, as the node cannot be reached or cannot serve.
    Unreachable,
    /// A sending with the same id was saved at this LSN, and its results are lost.
    AlreadySaved(Lsn),
    /// Nothing was saved.
    Refused,
    /// It may have been saved.
    Unknown,
    /// It may have been saved, and the till's process has ended.
    Crashed,
    /// SQLite met a malformed database or a broken constraint, which no batch here can cause.
    Corrupt,
}

impl Cause {
    pub fn leaves_doubt(self) -> bool {
        matches!(self, Self::Unknown | Self::Crashed)
    }

    pub fn code(self) -> &'static str {
        match self {
            Self::Busy => "sqlite_busy",
            Self::Overloaded => "overloaded",
            Self::Unreachable => "unavailable",
            Self::AlreadySaved(_) => "already_saved",
            Self::Refused => "sqlite_error",
            Self::Unknown => "outcome_unknown",
            Self::Crashed => "till_crashed",
            Self::Corrupt => "sqlite_corrupt",
        }
    }
}

impl Failure {
    pub fn new(cause: Cause, message: impl ToString) -> Self {
        Self { cause, message: message.to_string() }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for Failure {}

pub type Outcome = Result<Done, Failure>;
