//! `fencepost sql`.

mod chain;
pub mod control;
pub mod stream;
pub mod text;

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, IsTerminal, Read, Write};

use anyhow::{Context, anyhow, bail, ensure};
use fencepost::{At, VolumeName};
use fencepost_sql::hrana::{StmtResult, Value};
use serde_json::json;

use super::client::When;
use super::connect::{Connect, OUTPUT_LOST, Refusal};
use super::output::{Output, printable, remark, table};
use crate::commands::values;
use control::Control;
use stream::{Nodes, Stream};
use text::Splitter;

/// A script is read, and sent, in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
const HELP: &str = "End each statement with a semicolon. Also: .tables, .schema, .quit";
const ABORTED: &str = "the transaction has failed, so nothing runs until you type ROLLBACK;";
const TABLES: &str = "SELECT name FROM sqlite_schema
    WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name";
const SCHEMA: &str = "SELECT sql || ';' AS [.schema] FROM sqlite_schema WHERE sql NOT NULL";

#[derive(clap::Args)]
pub struct Args {
    /// The database. The first statement that writes creates it.
    #[arg(required_unless_present = "prefix")]
    volume: Option<String>,
    /// Statements to run. Without them, it reads standard input.
    sql: Option<String>,
    /// In the place of VOLUME: puts one query to every volume whose name starts with this.
    #[arg(long, env = "FENCEPOST_SQL_PREFIX", value_parser = values::prefix, conflicts_with_all = ["sql", "lsn"])]
    prefix: Option<String>,
    #[command(flatten)]
    when: When,
    #[command(flatten)]
    connect: Connect,
}

struct Shell {
    stream: Stream,
    out: Output,
    /// Whether a person types. A script ends at its first error.
    is_interactive: bool,
    /// The start of a statement, and whole ones that are not sent yet.
    partial: Splitter,
    whole: Vec<String>,
    /// Whether the person's transaction is gone. What they type up to its end must not run alone.
    is_aborted: bool,
}

pub fn run(Args { volume, sql, prefix, when, connect }: Args) -> anyhow::Result<()> {
    connect.block_on(async |client| {
        if let Some(prefix) = &prefix {
            let sql = volume.map_or_else(|| io::read_to_string(io::stdin()), Ok)?;
            return chain::ask(&connect, client, (prefix, when.at()), &sql).await;
        }
        let volume: VolumeName = volume.unwrap_or_default().parse()?;
        let at = match when.at() {
            At::Head => At::Head,
            past => At::Lsn(client.snapshot(volume.as_str(), past).await?.head().lsn),
        };
        let mut shell = Shell {
            stream: Stream::new(Nodes::new(&connect)?, volume).at(at),
            out: Output::new(connect.json),
            is_interactive: sql.is_none() && io::stdin().is_terminal(),
            partial: Splitter::default(),
            whole: Vec::new(),
            is_aborted: false,
        };
        let ran = match &sql {
            Some(sql) => shell.read(sql.as_bytes()).await,
            None => shell.read(io::stdin()).await,
        };
        let was_open = shell.stream.is_in_transaction;
        let closed = shell.stream.close().await;
        ran?;
        ensure!(!was_open, "the input ended inside a transaction, which was rolled back");
        closed?;
        shell.out.failure().map_or(Ok(()), |error| {
            let message = format!("all statements have run, but their results are lost: {error}");
            Err(Refusal { code: OUTPUT_LOST.into(), message }.into())
        })
    })
}

impl Shell {
    async fn read(&mut self, input: impl Read) -> anyhow::Result<()> {
        let (mut input, mut line, mut bytes) =
            (BufReader::with_capacity(PIECE_BYTES, input), String::new(), 0);
        if self.is_interactive {
            remark(HELP);
        }
        loop {
            self.prompt();
            line.clear();
            if input.read_line(&mut line).context("cannot read the SQL, which must be UTF-8")? == 0
            {
                break;
            }
            let command = line.trim_start_matches('\u{feff}').trim().trim_end_matches(';');
            match command.strip_prefix('.').filter(|_| self.partial.is_idle()) {
                None => self.whole.extend(self.partial.push(&line)),
                Some("quit" | "exit") => break,
                Some("tables") => self.whole.push(TABLES.into()),
                Some("schema") => self.whole.push(SCHEMA.into()),
                Some(_) if self.is_interactive => remark(HELP),
                Some(_) => bail!("there is no command {command}. {HELP}"),
            }
            bytes += line.len();
            if input.buffer().is_empty() || bytes > PIECE_BYTES {
                bytes = 0;
                self.send().await?;
            }
        }
        self.whole.extend(std::mem::take(&mut self.partial).finish()?);
        self.send().await
    }

    fn prompt(&self) {
        if self.is_interactive {
            _ = write!(io::stderr(), "{}> ", if self.partial.is_idle() { "sql" } else { "..." });
        }
    }

    async fn send(&mut self) -> anyhow::Result<()> {
        let mut statements = std::mem::take(&mut self.whole).into_iter();
        while self.is_aborted
            && let Some(statement) = statements.next()
        {
            let skipped = self.skip(&statement).await;
            self.report(skipped)?;
        }
        let statements = Vec::from_iter(statements);
        if statements.is_empty() {
            return Ok(());
        }
        let last_control = statements.iter().rev().find_map(|statement| Control::of(statement));
        let is_meant_open =
            last_control.map_or(self.stream.is_in_transaction, |last| last == Control::Begin);
        let ran = self.execute(statements).await;
        self.is_aborted = ran.is_err() && is_meant_open && !self.stream.is_in_transaction;
        self.report(ran)?;
        if self.is_aborted {
            self.report(Err(anyhow!(ABORTED)))?;
        }
        Ok(())
    }

    async fn execute(&mut self, statements: Vec<String>) -> anyhow::Result<()> {
        let (results, error) = self.stream.batch(statements).await?;
        self.out.or_go_on(|out| results.iter().try_for_each(|result| print(out, result)));
        error.map_or(Ok(()), |error| bail!(error.message))
    }

    /// Takes a statement of a transaction that is gone.
    async fn skip(&mut self, statement: &str) -> anyhow::Result<()> {
        let control = Control::of(statement);
        self.is_aborted = !matches!(control, Some(Control::Commit | Control::RollBack));
        ensure!(!self.is_aborted, ABORTED);
        ensure!(
            control == Some(Control::RollBack),
            "the transaction had failed; nothing was saved"
        );
        self.stream.recover().await?.map_or(Ok(()), |error| bail!(error.message))
    }

    /// An error ends a script, and is only shown to a person.
    fn report(&self, result: anyhow::Result<()>) -> anyhow::Result<()> {
        result.or_else(|error| {
            if !self.is_interactive {
                return Err(error);
            }
            remark(format_args!("Error: {}", printable(&format!("{error:#}"))));
            Ok(())
        })
    }
}

/// A table for people, or an object for each row. The schema keeps its line breaks.
fn print(out: &mut Output, StmtResult { cols, rows, .. }: &StmtResult) -> io::Result<()> {
    let names = || cols.iter().map(|column| column.name.as_deref().unwrap_or_default());
    if out.json {
        let keys = distinct(&Vec::from_iter(names()));
        let object = |row: &[Value]| keys.iter().zip(row.iter().map(as_json)).collect();
        return rows.iter().try_for_each(|row| out.result(|| object(&row.values), ""));
    }
    if cols.is_empty() {
        return Ok(());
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

/// An object has each key once, so a name that comes again is numbered, as SQLite does in a view.
fn distinct(names: &[&str]) -> Vec<String> {
    let mut taken = HashSet::<String>::from_iter(names.iter().copied().map(String::from));
    let key = |(at, name): (usize, &&str)| match names[..at].contains(name) {
        true => (1..).map(|n| format!("{name}:{n}")).find(|key| taken.insert(key.clone())),
        false => Some(name.to_string()),
    };
    names.iter().enumerate().filter_map(key).collect()
}

fn as_json(value: &Value) -> serde_json::Value {
    match value {
        Value::None | Value::Null => json!(null),
        Value::Integer { value } => json!(value),
        Value::Float { value } => json!(value),
        Value::Text { value } => json!(**value),
        Value::Blob { .. } => json!(as_text(value)),
    }
}

fn as_text(value: &Value) -> String {
    match value {
        Value::None | Value::Null => "NULL".into(),
        Value::Integer { value } => value.to_string(),
        Value::Float { value } => format!("{value:?}"),
        Value::Text { value } => printable(value),
        Value::Blob { value } => format!("x'{value:x}'"),
    }
}
