//! Prints results for people or as JSON, so that users' text cannot steer a terminal.

use std::fmt::{Display, Write as _};
use std::io::{self, BufWriter, StdoutLock, Write};

use serde_json::Value;

/// Standard output. Unlike `println!`, it returns an error when the pipe is closed.
pub struct Output {
    pub json: bool,
    pub bytes: BufWriter<StdoutLock<'static>>,
    /// Why printing has failed, if the work goes on without it. Nothing more is printed then.
    failure: Option<io::Error>,
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json, bytes: BufWriter::with_capacity(1 << 16, io::stdout().lock()), failure: None }
    }

    /// Prints one of two forms of a result.
    pub fn result(&mut self, json: impl FnOnce() -> Value, text: impl Display) -> io::Result<()> {
        match self.json {
            // In one piece, as other processes may append to the same file.
            true => self.bytes.write_all((json_text(&json()) + "\n").as_bytes()),
            false => writeln!(self.bytes, "{text}"),
        }
    }

    /// Prints the result of a change that is made. A failure to print is only a warning, as a
    /// command that fails says that it changed nothing.
    pub fn receipt(&mut self, json: Value, text: impl Display) {
        self.or_go_on(|out| out.result(|| json, &text));
        if let Some(error) = self.failure() {
            remark(format_args!("Warning: cannot print this result ({error}): {text}"));
        }
    }

    /// Prints in the middle of work that must not stop half done.
    pub fn or_go_on(&mut self, print: impl FnOnce(&mut Self) -> io::Result<()>) {
        if self.failure.is_none() {
            self.failure = print(self).and_then(|()| self.flush()).err();
        }
    }

    /// Why [`Output::or_go_on`] has left something out, unless its reader had had enough.
    pub fn failure(&self) -> Option<&io::Error> {
        self.failure.as_ref().filter(|error| error.kind() != io::ErrorKind::BrokenPipe)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if self.failure.is_none() { self.bytes.flush() } else { Ok(()) }
    }
}

/// Writes a line to standard error. Unlike `eprintln!`, it goes on if that fails.
pub fn remark(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}

/// Prints a setting of the store, which the command may just have changed.
pub fn show_setting(text: &str, is_changed: bool) -> anyhow::Result<()> {
    if is_changed {
        Output::new(false).receipt(Value::Null, text);
        return Ok(());
    }
    unless_pipe_closed(writeln!(io::stdout(), "{text}").map_err(Into::into))
}

/// A reader that has had enough, such as `head`, is no failure.
pub fn unless_pipe_closed(outcome: anyhow::Result<()>) -> anyhow::Result<()> {
    outcome.or_else(|error| match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::BrokenPipe) => Ok(()),
        _ => Err(error),
    })
}

/// The text on one line, with escapes for what a terminal would act on.
pub fn printable(text: &str) -> String {
    escaped(text, |out, c| out.extend(c.escape_default()))
}

/// JSON itself lets some control characters through.
pub fn json_text(value: &Value) -> String {
    escaped(&value.to_string(), |out, c| _ = write!(out, "\\u{:04x}", u32::from(c)))
}

fn escaped(text: &str, escape: impl Fn(&mut String, char)) -> String {
    let mut out = String::with_capacity(text.len());
    for c in text.chars() {
        // Besides controls: line separators, and the marks that reorder text.
        if c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            escape(&mut out, c);
        } else {
            out.push(c);
        }
    }
    out
}

/// A longer cell pushes the rest of its own line aside, so that it does not widen every other.
const COLUMN_CHARS_MAX: usize = 128;

/// Columns as wide as their widest cell.
pub fn table<'a>(
    heading: impl IntoIterator<Item = &'a str>,
    rows: impl Iterator<Item = impl Into<Vec<String>>>,
) -> String {
    let heading: Vec<_> = heading.into_iter().map(String::from).collect();
    let rows: Vec<_> = std::iter::once(heading).chain(rows.map(Into::into)).collect();
    let width = |at: usize| {
        let cells = rows.iter().map(|row| row[at].chars().count());
        cells.filter(|chars| *chars <= COLUMN_CHARS_MAX).max().unwrap_or(0)
    };
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}"));
        cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
