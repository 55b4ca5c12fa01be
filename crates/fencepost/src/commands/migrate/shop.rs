//! Brings one volume up to date.
//!
//! The volume's own table says which steps it has had. A step's transaction starts by inserting its
//! row, so a step that has run fails there, whoever sends it and however late. That makes it safe
//! to answer every doubt in one way: read the table again, and send the first step that it lacks.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fencepost_sql::hrana::{Stmt, Value};

use super::script::{Script, pragma};
use crate::commands::connect::{Refusal, error_code};
use crate::commands::sql::stream::Stream;

const CREATE: &str = "CREATE TABLE IF NOT EXISTS fencepost_migrations(
  name TEXT NOT NULL, step INTEGER NOT NULL, checksum TEXT NOT NULL, time TEXT NOT NULL,
  PRIMARY KEY (name, step)) WITHOUT ROWID";
/// Makes `PRAGMA foreign_key_check` fail, where by itself it only lists rows.
const CHECK_KEYS: &str = "UPDATE fencepost_migrations SET checksum = NULL
  WHERE EXISTS (SELECT 1 FROM pragma_foreign_key_check(?))";
const PAUSE: Duration = Duration::from_millis(250);

/// What one commit does, and one row records.
pub struct Step<'a> {
    pub script: &'a Script,
    /// From 1, within the script.
    pub number: i64,
}

impl<'a> Step<'a> {
    pub fn all(scripts: &'a [Script]) -> Vec<Self> {
        scripts.iter().map(|script| Self { script, number: 1 }).collect()
    }

    /// Statements that insert the step's row. They fail if it is there, or if a restore has taken
    /// back the step before.
    fn record(&self, before: Option<&Self>) -> [String; 2] {
        let is_due = before.map_or("1".into(), |before| {
            let (name, step) = (literal(&before.script.name), before.number);
            format!(
                "EXISTS (SELECT 1 FROM fencepost_migrations WHERE (name, step) = ({name}, {step}))"
            )
        });
        let (name, step, checksum) =
            (literal(&self.script.name), self.number, &self.script.checksum);
        let insert = format!(
            "INSERT INTO fencepost_migrations VALUES ({name}, {step}, \
             CASE WHEN {is_due} THEN '{checksum}' END, strftime('%Y-%m-%dT%H:%M:%SZ'))"
        );
        [CREATE.into(), insert]
    }
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub struct Shop<'a> {
    pub stream: Stream,
    pub steps: &'a [Step<'a>],
    /// How long one step is tried while nodes fail.
    pub timeout: Duration,
    /// Whether the volume was found by its prefix. If it is gone by now, it must stay gone.
    pub was_listed: bool,
}

impl Shop<'_> {
    /// Returns whether any step was missing.
    pub async fn migrate(&mut self) -> Result<bool> {
        let (mut first_missing, mut since, mut doubt) = (None, Instant::now(), None);
        let mut reached = 0;
        loop {
            let error = match self.next_step().await {
                Ok(None) => return Ok(first_missing.is_some()),
                Ok(Some(next)) => {
                    first_missing.get_or_insert(next);
                    if std::mem::replace(&mut reached, next) != next {
                        (since, doubt) = (Instant::now(), None);
                    }
                    let name = &self.steps[next].script.name;
                    match self.apply(next).await.with_context(|| name.clone()) {
                        Ok(()) if next + 1 == self.steps.len() => return Ok(true),
                        Ok(()) => continue,
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            let code = error_code(&error).to_owned();
            if !["outcome_unknown", "unavailable", "overloaded", "conflict"].contains(&&*code) {
                return Err(error);
            }
            let is_late = since.elapsed() >= self.timeout;
            match (code == "outcome_unknown", is_late) {
                (true, true) => return Err(error),
                (false, true) => return Err(doubt.unwrap_or(error)),
                (true, false) => doubt = Some(error),
                (false, false) => {}
            }
            self.stream.prefer_next_node();
            tokio::time::sleep(PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// The first step that the volume lacks.
    async fn next_step(&mut self) -> Result<Option<usize>> {
        let reads = [
            "SELECT count(*) FROM sqlite_schema",
            "SELECT name, step, checksum FROM fencepost_migrations",
        ];
        let read = self.stream.once(reads.map(|sql| Stmt::new(sql, true))).await;
        let (results, error) = read.map_err(|error| match error_code(&error) {
            "outcome_unknown" => refusal("unavailable", "the node's answer was lost"),
            _ => error,
        })?;
        if let Some(error) = error.filter(|error| !error.message.contains("no such table")) {
            bail!(error.message);
        }
        let is_empty = matches!(results[0].rows[0].values[..], [Value::Integer { value: 0 }]);
        ensure!(!(is_empty && self.was_listed), "the volume has no tables, or was deleted");
        let mut has = vec![false; self.steps.len()];
        for row in results.iter().skip(1).flat_map(|result| &result.rows) {
            let [
                Value::Text { value: name },
                Value::Integer { value: number },
                Value::Text { value: checksum },
            ] = &row.values[..]
            else {
                bail!("the table fencepost_migrations has a row that this command did not write");
            };
            for (step, has) in self.steps.iter().zip(&mut has) {
                if *step.script.name == **name {
                    ensure!(
                        *step.script.checksum == **checksum,
                        "{name} has changed since it ran here; put the change in a script with a new name"
                    );
                    *has |= step.number == *number;
                }
            }
        }
        Ok(has.iter().position(|has| !has))
    }

    async fn apply(&mut self, at: usize) -> Result<()> {
        let step = &self.steps[at];
        let record = step.record(self.steps[..at].last());
        let foreign_keys = format!("PRAGMA foreign_keys = {}", u8::from(step.script.foreign_keys));
        let opening = [foreign_keys, "BEGIN IMMEDIATE".into()].into_iter().chain(record);
        let mut batch = Vec::from_iter(opening.map(|sql| Stmt::new(sql, false)));
        let opened = batch.len();
        batch.extend(step.script.statements.iter().map(|sql| statement(sql)));
        batch.extend(["COMMIT", "PRAGMA foreign_keys = ON"].map(|sql| Stmt::new(sql, false)));
        let (results, Some(error)) = self.stream.once(batch).await? else { return Ok(()) };
        if results.len() + 1 == opened && error.code.starts_with("SQLITE_CONSTRAINT") {
            return Err(refusal("conflict", "the record of migrations changed meanwhile"));
        }
        let failed =
            results.len().checked_sub(opened).and_then(|at| step.script.statements.get(at));
        Err(match failed {
            Some(sql) if checked_table(sql).is_some() => {
                anyhow!("foreign_key_check found rows that refer to nothing ({})", error.message)
            }
            Some(sql) => anyhow!("{}, in: {}", error.message, excerpt(sql)),
            None => anyhow!(error.message),
        })
    }
}

fn statement(sql: &str) -> Stmt {
    match checked_table(sql) {
        Some(Some(table)) => Stmt::new(CHECK_KEYS.replace('?', &literal(&table)), false),
        Some(None) => Stmt::new(CHECK_KEYS.replace("(?)", ""), false),
        None => Stmt::new(sql, false),
    }
}

/// The argument, if this is `PRAGMA foreign_key_check`.
fn checked_table(sql: &str) -> Option<Option<String>> {
    pragma(sql).filter(|(name, _)| name == "foreign_key_check").map(|(_, table)| table)
}

fn excerpt(sql: &str) -> String {
    sql.split_whitespace().collect::<Vec<_>>().join(" ").chars().take(100).collect()
}

fn refusal(code: &str, message: &str) -> anyhow::Error {
    Refusal { code: code.into(), message: message.into() }.into()
}
