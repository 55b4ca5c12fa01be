//! A process with one SQLite connection, which obeys the benchmark through its standard streams.
//!
//! Each till is such a process, as in a shop. Tills that were threads would share the extension's
//! one I/O thread and its caches, and their processor time could not be told from the generator's.

use std::io::{BufRead, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use fencepost_core::Lsn;
use rusqlite::types::{Assign, ValueRef};
use rusqlite::{Connection, ErrorCode, ToSql, ffi, params_from_iter};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::shop::Shop;
use super::sql::{Arg, Cause, Done, Failure, Outcome, Rows, Statement};

/// What a worker connects to, when it gets its first order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Database {
    /// A file's path, or a volume's URI.
    pub name: String,
    /// For a volume, the loadable extension.
    pub extension: Option<PathBuf>,
    pub busy_timeout: Duration,
}

impl Database {
    pub fn file(path: &Path, busy_timeout: Duration) -> Self {
        Self { name: path.display().to_string(), extension: None, busy_timeout }
    }
}

#[derive(Serialize, Deserialize)]
enum Order {
    Use(Database),
    Run(Vec<Statement>),
    Make(Shop),
}

/// The benchmark's end of a worker, which is killed when this is dropped.
pub struct Worker {
    child: Child,
    orders: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    /// Starts the process. It does not connect yet.
    pub async fn start(database: Database) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "worker"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn().context("cannot start a till")?;
        let orders = child.stdin.take().expect("it is piped");
        let answers = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        let mut worker = Self { child, orders, answers };
        worker.ask(&Order::Use(database)).await?;
        Ok(worker)
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.id()
    }

    pub async fn run(&mut self, batch: Vec<Statement>) -> Outcome {
        self.ask(&Order::Run(batch)).await
    }

    /// Fills an empty file.
    pub async fn make(&mut self, shop: Shop) -> Outcome {
        self.ask(&Order::Make(shop)).await
    }

    async fn ask(&mut self, order: &Order) -> Outcome {
        let exchange = async {
            self.orders.write_all(&line(order)?).await?;
            let answer = self.answers.next_line().await?.context("its process has ended")?;
            anyhow::Ok(serde_json::from_str(&answer)?)
        };
        exchange.await.unwrap_or_else(|error| {
            Err(Failure { cause: Cause::Crashed, message: format!("a till is gone: {error}") })
        })
    }
}

fn line(message: &impl Serialize) -> Result<Vec<u8>> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(line)
}

/// Is a worker of a benchmark, until standard input ends.
pub fn work() -> Result<()> {
    let mut session = Session::default();
    for order in std::io::stdin().lock().lines() {
        let outcome = match serde_json::from_str(&order?)? {
            Order::Use(database) => session.use_database(database),
            Order::Run(batch) => session.with(|connection| run(connection, &batch)),
            Order::Make(shop) => session.with(|connection| shop.make(connection).map(|()| vec![])),
        };
        std::io::stdout().write_all(&line(&outcome)?)?;
    }
    Ok(())
}

#[derive(Default)]
struct Session {
    database: Option<Database>,
    connection: Option<Connection>,
}

impl Session {
    fn use_database(&mut self, database: Database) -> Outcome {
        *self = Self { database: Some(database), connection: None };
        Ok(Done::default())
    }

    fn with(&mut self, work: impl FnOnce(&Connection) -> rusqlite::Result<Vec<Rows>>) -> Outcome {
        let database = self.database.as_ref().expect("`Worker::start` names it first");
        let connection = match &mut self.connection {
            Some(connection) => connection,
            none => none.insert(connect(database).map_err(failure)?),
        };
        let rows = work(connection).map_err(|error| {
            // It fails if the error has ended the transaction already.
            let _ = connection.execute_batch("ROLLBACK");
            failure(error)
        })?;
        let lsn = database.extension.is_some().then(|| last_lsn(connection)).transpose();
        let unknown = |error| Failure { cause: Cause::Unknown, ..failure(error) };
        Ok(Done { rows, lsn: lsn.map_err(unknown)?, before_commit: 0 })
    }
}

#[allow(unsafe_code)]
fn connect(database: &Database) -> rusqlite::Result<Connection> {
    if let Some(extension) = &database.extension {
        let loader = Connection::open_in_memory()?;
        // SAFETY: the library is the one that the user named, and this connection runs no SQL.
        unsafe {
            loader.load_extension_enable()?;
            loader.load_extension(extension, None::<&str>)?;
        }
    }
    let connection = Connection::open(&database.name)?;
    connection.busy_timeout(database.busy_timeout)?;
    Ok(connection)
}

fn last_lsn(connection: &Connection) -> rusqlite::Result<Lsn> {
    let mut query = connection.prepare_cached("SELECT fencepost_lsn()")?;
    query.query_row([], |row| row.get(0)).map(|lsn: i64| Lsn(lsn as u64))
}

pub fn run(connection: &Connection, batch: &[Statement]) -> rusqlite::Result<Vec<Rows>> {
    let rows = |Statement { sql, args }: &Statement| {
        let mut statement = connection.prepare_cached(sql)?;
        let columns = 0..statement.column_count();
        let values = |row: &rusqlite::Row| -> rusqlite::Result<_> {
            columns.clone().map(|column| row.get_ref(column).map(value)).collect()
        };
        statement.query_map(params_from_iter(args), values)?.collect()
    };
    batch.iter().map(rows).collect()
}

impl ToSql for Arg {
    fn to_sql(&self, to: Assign) -> rusqlite::Result<()> {
        match self {
            Self::Integer(integer) => integer.to_sql(to),
            Self::Told { .. } => unreachable!("only tills that send SQL sell interactively"),
            Self::Text(text) => text.to_sql(to),
        }
    }
}

fn value(cell: ValueRef) -> Value {
    match cell {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(real) => real.into(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8_lossy(bytes).into(),
    }
}

fn failure(error: rusqlite::Error) -> Failure {
    use ErrorCode::{ConstraintViolation, DatabaseBusy, DatabaseCorrupt, NotADatabase};
    let cause = match error.sqlite_error().map(|error| (error.code, error.extended_code.get())) {
        Some((_, ffi::SQLITE_IOERR_COMMIT_ATOMIC)) => Cause::Unknown,
        Some((DatabaseBusy, _)) => Cause::Busy,
        Some((DatabaseCorrupt | NotADatabase | ConstraintViolation, _)) => Cause::Corrupt,
        _ => Cause::Refused,
    };
    Failure { cause, message: error.to_string() }
}
