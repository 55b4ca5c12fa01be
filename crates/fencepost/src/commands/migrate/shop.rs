//! Brings one volume up to date.
//!
//! The volume's own table says which steps it has had. A step's transaction starts by inserting its
//! row, so a step that has run fails there, whoever sends it and however late. That makes it safe
//! to answer every doubt in one way: read the table again, and send the first step that it lacks.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use fencepost::Client;
use fencepost_aside::{Job, Stop, build_index};
use fencepost_sql::hrana::{self, Stmt, StmtResult, Value};
use indicatif::ProgressBar;
use tokio::sync::Semaphore;

use super::step::{Step, checked_table};
use crate::commands::connect::{Refusal, error_code};
use crate::commands::sql::stream::Stream;

/// In a volume of up to 8 MiB, an index is an ordinary transaction of about a tenth of a second.
const SMALL_PAGES_MAX: i64 = 2048;
/// How often a build starts, if changes of the schema or the like keep overtaking it.
const BUILDS_MAX: u32 = 3;
const PAUSE: Duration = Duration::from_millis(250);

pub struct Shop<'a> {
    pub volume: &'a str,
    pub stream: Stream,
    pub client: &'a Client,
    /// Limits the indexes that are built aside at once, as each needs a copy of its volume.
    pub builds: &'a Semaphore,
    pub bar: &'a ProgressBar,
    pub steps: &'a [Step<'a>],
    /// How long one step is tried while nodes fail.
    pub timeout: Duration,
    /// Whether the volume was found by its prefix. If it is gone by now, it must stay gone.
    pub was_listed: bool,
}

impl Shop<'_> {
    /// Returns whether any step was missing.
    pub async fn migrate(&mut self) -> Result<bool> {
        let (mut first_missing, mut since, mut is_in_doubt) = (None, Instant::now(), false);
        let mut reached = 0;
        loop {
            let error = match self.next_step().await {
                Ok(None) => return Ok(first_missing.is_some()),
                Ok(Some(next)) => {
                    first_missing.get_or_insert(next);
                    if std::mem::replace(&mut reached, next) != next {
                        (since, is_in_doubt) = (Instant::now(), false);
                    }
                    let name = &self.steps[next].script.name;
                    match self.apply(next).await.with_context(|| name.clone()) {
                        Ok(())
                            if next + 1 == self.steps.len()
                                && self.steps[next].index().is_none() =>
                        {
                            return Ok(true);
                        }
                        Ok(()) => continue,
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            let code = error_code(&error);
            is_in_doubt |= code == "outcome_unknown";
            let may_pass =
                ["outcome_unknown", "unavailable", "overloaded", "conflict"].contains(&code);
            if !may_pass || since.elapsed() >= self.timeout {
                // Whatever ends the tries, an earlier one may still be saved.
                let unknown = || refusal("outcome_unknown", &format!("{error:#}"));
                return Err(if is_in_doubt { unknown() } else { error });
            }
            self.stream.prefer_next_node();
            tokio::time::sleep(PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// The first step that the volume lacks.
    async fn next_step(&mut self) -> Result<Option<usize>> {
        let (results, error) = self
            .read([
                "SELECT count(*) FROM sqlite_schema",
                "SELECT name, step, checksum FROM fencepost_migrations",
            ])
            .await?;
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

    async fn read(
        &mut self,
        queries: [&str; 2],
    ) -> Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        let read = self.stream.once(queries.map(|sql| Stmt::new(sql, true))).await;
        read.map_err(|error| match error_code(&error) {
            "outcome_unknown" => refusal("unavailable", "the node's answer was lost"),
            _ => error,
        })
    }

    async fn apply(&mut self, at: usize) -> Result<()> {
        match self.steps[at].index() {
            Some(sql) if self.is_long_build(sql).await? => self.build_aside(at, sql).await,
            _ => self.transact(at).await,
        }
    }

    /// Not if the statement is wrong, or does nothing by its `IF NOT EXISTS`.
    async fn is_long_build(&mut self, sql: &str) -> Result<bool> {
        let (results, _) = self.read(["PRAGMA page_count", &format!("EXPLAIN {sql}")]).await?;
        let [size, program] = &results[..] else { return Ok(false) };
        let makes_tree = |row: &hrana::Row| matches!(&row.values[1], Value::Text { value } if &**value == "CreateBtree");
        let is_large =
            matches!(size.rows[0].values[0], Value::Integer { value } if value > SMALL_PAGES_MAX);
        Ok(is_large && program.rows.iter().any(makes_tree))
    }

    async fn build_aside(&mut self, at: usize, sql: &str) -> Result<()> {
        let (_permit, mut builds) = (self.builds.acquire().await?, 0);
        // Another copy of the command may have got there first.
        while self.next_step().await? == Some(at) {
            let also = self.steps[at].record(self.steps[..at].last(), self.was_listed).into();
            let (bar, volume, mut commits) = (self.bar.clone(), self.volume.to_owned(), 0);
            bar.set_message(format!("{volume}: sorting an index"));
            let on_commit = Box::new(move |_, _| {
                commits += 1;
                bar.set_message(format!("{volume}: sent part {commits} of an index"));
            });
            let job = Job { volume: self.volume.into(), sql: sql.into(), also, on_commit };
            let Err(error) = build_index(self.client, job).await else { return Ok(()) };
            builds += 1;
            match error.downcast_ref() {
                Some(Stop::Unfit(_)) => {
                    let failed = |cause| anyhow::Error::context(cause, error.to_string());
                    return self.transact(at).await.map_err(failed);
                }
                Some(Stop::Overtaken(_)) if builds < BUILDS_MAX => {}
                _ if self.next_step().await.is_ok_and(|next| next != Some(at)) => break,
                _ => return Err(error.context(excerpt(sql))),
            }
        }
        Ok(())
    }

    async fn transact(&mut self, at: usize) -> Result<()> {
        let step = &self.steps[at];
        let record = step.record(self.steps[..at].last(), self.was_listed);
        let foreign_keys = format!("PRAGMA foreign_keys = {}", u8::from(step.script.foreign_keys));
        let opening = [foreign_keys, "BEGIN IMMEDIATE".into()].into_iter().chain(record);
        let mut batch = Vec::from_iter(opening.map(|sql| Stmt::new(sql, false)));
        let (opened, body) = (batch.len(), step.body());
        batch.extend(body.iter().map(|(sql, _)| Stmt::new(sql, false)));
        batch.extend(["COMMIT", "PRAGMA foreign_keys = ON"].map(|sql| Stmt::new(sql, false)));
        let (results, Some(error)) = self.stream.once(batch).await? else { return Ok(()) };
        if results.len() + 1 == opened && error.code.starts_with("SQLITE_CONSTRAINT") {
            return Err(refusal("conflict", "the record of migrations changed meanwhile"));
        }
        let failed = results.len().checked_sub(opened).and_then(|at| Some(body.get(at)?.1));
        Err(match failed {
            Some(sql) if checked_table(sql).is_some() => {
                anyhow!("foreign_key_check found rows that refer to nothing ({})", error.message)
            }
            Some(sql) => anyhow!("{}, in: {}", error.message, excerpt(sql)),
            None => anyhow!(error.message),
        })
    }
}

fn excerpt(sql: &str) -> String {
    sql.split_whitespace().collect::<Vec<_>>().join(" ").chars().take(100).collect()
}

fn refusal(code: &str, message: &str) -> anyhow::Error {
    Refusal { code: code.into(), message: message.into() }.into()
}
