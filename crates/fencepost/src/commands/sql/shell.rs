//! Reads statements from a script, or from a person.

use std::io::{self, BufRead, BufReader, Read, Write};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fencepost_dbfile::words::{start_of, starts_with, tokens};
use fencepost_migrate::sharing;
use fencepost_sql::hrana::{Stmt, Value};
use fencepost_sql_client::{Splitter, Stream, is_needless_in_a_dump};

use super::print::Printer;
use super::rebuilds::Rebuilds;
use super::script::{ABORTED, Script, Statement, is_note};
use crate::commands::connect::{OUTPUT_LOST, Refusal};
use crate::commands::output::{printable, remark};

/// A script is read, and sent, in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;
/// One that may end inside a table's rebuild grows up to this size.
const REBUILD_BYTES_MAX: usize = 4 * PIECE_BYTES;
const HELP: &str = "End each statement with a semicolon. Also: .tables, .schema, .quit";
const TABLES: &str = "SELECT name FROM sqlite_schema \
    WHERE type IN ('table', 'view') AND name NOT GLOB 'sqlite_*' ORDER BY name";
const SCHEMA: &str = "SELECT sql || ';' AS [.schema] FROM sqlite_schema WHERE sql NOT NULL";
const DEFINITIONS: &str = "SELECT sql FROM sqlite_schema WHERE type <> 'index'";

pub struct Shell {
    script: Script,
    /// Whether a person types. A script ends at its first error.
    is_interactive: bool,
    /// The number of the last line read.
    line: usize,
    /// The start of a statement, and whole ones that are not sent yet.
    partial: Splitter,
    whole: Vec<Statement>,
    rebuilds: Rebuilds,
    /// Those that statements may have made since the last look.
    indexes: Vec<String>,
}

impl Shell {
    pub fn new(stream: Stream, printer: Printer, is_interactive: bool) -> Self {
        let script = Script::new(stream, printer);
        let (line, partial, whole, rebuilds, indexes) = Default::default();
        Self { script, is_interactive, line, partial, whole, rebuilds, indexes }
    }

    pub async fn run(mut self, input: impl Read) -> Result<()> {
        let ran =
            self.read(input).await.and_then(|()| match self.script.stream.is_in_transaction {
                true => Err(self
                    .stop(anyhow!("the input ended inside a transaction, which was rolled back"))),
                false => Ok(()),
            });
        let closed = self.script.stream.close().await;
        self.warn_of_indexes().await;
        ran.and(closed)?;
        self.script.printer.out.failure().map_or(Ok(()), |error| {
            let message = format!("all statements have run, but their results are lost: {error}");
            Err(Refusal { code: OUTPUT_LOST.into(), message }.into())
        })
    }

    async fn read(&mut self, input: impl Read) -> Result<()> {
        let mut input = BufReader::with_capacity(PIECE_BYTES, input);
        if self.is_interactive {
            remark(HELP);
        }
        loop {
            let has_more = self.read_piece(&mut input).await;
            // What came before an error in the input runs first.
            self.send().await?;
            if !self.script.stream.is_in_transaction {
                self.warn_of_indexes().await;
            }
            if !has_more.map_err(|error| self.stop(error))? {
                return Ok(());
            }
        }
    }

    /// Reads what is there without waiting for more, and says whether the input goes on.
    async fn read_piece(&mut self, input: &mut BufReader<impl Read>) -> Result<bool> {
        let (mut line, mut bytes) = (String::new(), 0);
        loop {
            self.prompt();
            line.clear();
            let read = input.read_line(&mut line);
            if matches!(read, Ok(0)) {
                break;
            }
            self.line += 1;
            bytes += read.context("cannot read the SQL, which must be UTF-8")?;
            let command = line.trim_start_matches('\u{feff}').trim().trim_end_matches(';');
            match command.strip_prefix('.').filter(|_| self.partial.is_idle()) {
                None => {
                    for sql in self.partial.push(&line) {
                        self.add(sql).await?;
                    }
                }
                Some("quit" | "exit") => break,
                Some("tables") => self.add(TABLES.into()).await?,
                Some("schema") => self.add(SCHEMA.into()).await?,
                Some(_) if self.is_interactive => remark(HELP),
                Some(_) => bail!("there is no command {command}. {HELP}"),
            }
            let most = if self.rebuilds.may_go_on() { REBUILD_BYTES_MAX } else { PIECE_BYTES };
            if (input.buffer().is_empty() && !self.awaits_statement()) || bytes > most {
                self.rebuilds.end_piece();
                return Ok(true);
            }
        }
        if let Some(sql) = std::mem::take(&mut self.partial).finish()? {
            self.add(sql).await?;
        }
        Ok(false)
    }

    /// A script's last statement may lack its semicolon, and belong with a rebuild or a note.
    fn awaits_statement(&self) -> bool {
        let has_note = self.whole.last().is_some_and(|last| is_note(&last.sql));
        let rebuilds = self.rebuilds.would_tie(self.partial.start());
        !self.is_interactive && !self.partial.is_idle() && (has_note || rebuilds)
    }

    /// Takes a statement that ends in the last line.
    async fn add(&mut self, sql: String) -> Result<()> {
        let mut tied = 0;
        if !self.is_interactive {
            if is_needless_in_a_dump(&sql) {
                return Ok(());
            }
            let fills = |table| starts_with(&sql, &["INSERT", "INTO", table]);
            ensure!(
                !fills("sqlite_schema") && !fills("sqlite_master"),
                "SQL over HTTP cannot write to sqlite_schema, as the dump of a virtual table does; \
                 load the dump into a file, and use `fencepost import`"
            );
            if self.rebuilds.needs_definitions(&sql) {
                self.fetch_definitions().await?;
            }
            tied = self.rebuilds.follow(&sql)?;
        }
        let start = tokens(&sql).next().map_or(0, |first| start_of(&sql, first));
        let line = (self.line + 1).saturating_sub(sql[start..].lines().count());
        self.indexes.extend(sharing::made_by(&sql));
        self.whole.push(Statement { sql, line, tied });
        Ok(())
    }

    async fn fetch_definitions(&mut self) -> Result<()> {
        let results = self.script.stream.another().query(&[Stmt::new(DEFINITIONS, true)]).await?;
        let values = results.iter().flat_map(|result| &result.rows).flat_map(|row| &row.values);
        self.rebuilds.note_definitions(values.filter_map(|value| match value {
            Value::Text { value } => Some(&**value),
            _ => None,
        }));
        Ok(())
    }

    fn stop(&self, error: anyhow::Error) -> anyhow::Error {
        if self.is_interactive { error } else { self.script.stopped(error, self.line..=self.line) }
    }

    fn prompt(&self) {
        if self.is_interactive {
            _ = write!(io::stderr(), "{}> ", if self.partial.is_idle() { "sql" } else { "..." });
        }
    }

    /// It asks on a stream of its own, which sees only what is saved.
    async fn warn_of_indexes(&mut self) {
        if self.indexes.is_empty() {
            return;
        }
        let names = std::mem::take(&mut self.indexes);
        let mut stream = self.script.stream.another();
        if let Ok((indexes, _)) = stream.batch([sharing::INDEXES].into_iter()).await {
            for warning in sharing::warnings(&indexes, &names) {
                remark(format_args!("Warning: {}.", printable(&warning)));
            }
        }
    }

    async fn send(&mut self) -> Result<()> {
        let mut statements = std::mem::take(&mut self.whole).into_iter();
        if !self.is_interactive {
            let ran = self.script.run(statements.as_slice()).await;
            return ran.map_err(|(error, lines)| self.script.stopped(error, lines));
        }
        while self.script.is_aborted()
            && let Some(statement) = statements.next()
        {
            self.script.skip(&statement.sql).await.unwrap_or_else(show);
        }
        if let Err(error) = self.script.run_typed(statements.as_slice()).await {
            show(error);
            if self.script.is_aborted() {
                show(anyhow!(ABORTED));
            }
        }
        Ok(())
    }
}

fn show(error: anyhow::Error) {
    remark(format_args!("Error: {}", printable(&format!("{error:#}"))));
}
