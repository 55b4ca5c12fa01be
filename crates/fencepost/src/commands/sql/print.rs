//! Prints a statement's result.

use std::{collections::HashSet, io};

use fencepost_sql::hrana::{StmtResult, Value};
use serde_json::json;

use crate::commands::output::{Output, printable, table};

/// Prints results in the form that the user has chosen.
pub struct Printer {
    pub out: Output,
    pub is_csv: bool,
}

impl Printer {
    /// A failure to print does not stop a script.
    pub fn print_or_go_on(&mut self, results: &[StmtResult]) {
        let is_csv = self.is_csv;
        self.out.or_go_on(|out| results.iter().try_for_each(|it| print(out, is_csv, it)));
    }
}

/// A table for people, CSV, or an object for each row. The schema keeps its line breaks.
pub fn print(out: &mut Output, is_csv: bool, result: &StmtResult) -> io::Result<()> {
    let StmtResult { cols, rows, .. } = result;
    let names = || cols.iter().map(|column| column.name.as_deref().unwrap_or_default());
    if out.json {
        let keys = heading(None, result);
        let object = |row: &[Value]| keys.iter().zip(row.iter().map(as_json)).collect();
        return rows.iter().try_for_each(|row| out.result(|| object(&row.values), ""));
    }
    if cols.is_empty() {
        return Ok(());
    }
    if is_csv {
        out.result(|| json!(null), csv_line(names().map(csv_text)))?;
        let line = |row: &[Value]| csv_line(row.iter().map(as_csv));
        return rows.iter().try_for_each(|row| out.result(|| json!(null), line(&row.values)));
    }
    if names().eq([".schema"]) {
        let texts = rows.iter().flat_map(|row| &row.values).filter_map(|value| match value {
            Value::Text { value } => Some(value),
            _ => None,
        });
        let mut lines = texts.flat_map(|text| text.lines());
        return lines.try_for_each(|line| {
            out.result(|| json!(null), printable(&line.replace('\t', "    ")))
        });
    }
    let heading: Vec<_> = names().map(printable).collect();
    let cells = rows.iter().map(|row| row.values.iter().map(as_text).collect::<Vec<_>>());
    out.result(|| json!(null), table(heading.iter().map(String::as_str), cells))
}

/// The names of the columns, after a `first` one. An object has each key once, so a name that comes
/// again is numbered, as SQLite does in a view.
pub fn heading(first: Option<&str>, result: &StmtResult) -> Vec<String> {
    let names = result.cols.iter().map(|column| column.name.as_deref().unwrap_or_default());
    let names = Vec::from_iter(first.into_iter().chain(names));
    let mut taken = HashSet::<String>::from_iter(names.iter().copied().map(String::from));
    let key = |(at, name): (usize, &&str)| match names[..at].contains(name) {
        true => (1..).map(|n| format!("{name}:{n}")).find(|key| taken.insert(key.clone())),
        false => Some(name.to_string()),
    };
    names.iter().enumerate().filter_map(key).collect()
}

pub fn csv_line(fields: impl Iterator<Item = String>) -> String {
    Vec::from_iter(fields).join(",")
}

/// NULL is an empty field, and an empty text has quotes.
pub fn as_csv(value: &Value) -> String {
    match value {
        Value::None | Value::Null => String::new(),
        Value::Text { value } => csv_text(value),
        _ => as_text(value),
    }
}

pub fn csv_text(text: &str) -> String {
    match text.is_empty() || text.contains([',', '"', '\r', '\n']) {
        true => format!("\"{}\"", text.replace('"', "\"\"")),
        false => text.into(),
    }
}

pub fn as_json(value: &Value) -> serde_json::Value {
    match value {
        Value::None | Value::Null => json!(null),
        Value::Integer { value } => json!(value),
        Value::Float { value } => json!(value),
        Value::Text { value } => json!(**value),
        Value::Blob { .. } => json!(as_text(value)),
    }
}

pub fn as_text(value: &Value) -> String {
    match value {
        Value::None | Value::Null => "NULL".into(),
        Value::Integer { value } => value.to_string(),
        Value::Float { value } => format!("{value:?}"),
        Value::Text { value } => printable(value),
        Value::Blob { value } => format!("x'{value:x}'"),
    }
}
