//! Brings one volume up to date.
//!
//! The volume's own table says which steps it has had. A step's transaction starts by inserting its
//! row, so a step that has run fails there, whoever sends it and however late. That makes it safe
//! to answer every doubt in one way: read the table again, and send the first step that it lacks.

use anyhow::{Context, Result, anyhow, bail, ensure};
use fencepost_aside::{Job, Stop, build_index};
use fencepost_client::Client;
use fencepost_dbfile::{catalog, index, words::tokens};
use fencepost_sql::hrana::{self, Stmt, StmtResult, Value};
use fencepost_sql_client::{Refusal, Stream, error_code, may_pass, of_a_read};
use tokio::sync::Semaphore;

use super::folder::folded;
use super::sharing;
use super::step::{Due, Step, checked_table, literal};
use crate::{Notice, Notify};

/// In a volume of up to 8 MiB, an index is an ordinary transaction of about a tenth of a second.
const SMALL_PAGES_MAX: i64 = 2048;
/// How often a build starts, if changes of the schema or the like keep overtaking it.
const BUILDS_MAX: u32 = 3;
/// A request has room for the JSON of so many statements. More travel as texts.
const BATCH_STATEMENTS_MAX: usize = 50_000;

pub struct Shop<'a> {
    pub volume: &'a str,
    pub stream: Stream,
    pub client: &'a Client,
    /// Limits the indexes that are built aside at once, as each needs a copy of its volume.
    pub builds: &'a Semaphore,
    pub notify: &'a Notify,
    pub steps: &'a [Step<'a>],
    /// Whether the volume was found by its prefix. If it is gone by now, it must stay gone.
    pub was_listed: bool,
}

impl Shop<'_> {
    /// Returns whether any step was missing.
    pub async fn migrate(&mut self) -> Result<bool> {
        let (mut reached, mut tries, mut is_in_doubt) = (None, self.stream.tries(), false);
        loop {
            let error = match self.next_step().await {
                Ok(None) => return Ok(reached.is_some()),
                Ok(Some(due)) => {
                    if reached.replace(due.at) != Some(due.at) {
                        (tries, is_in_doubt) = (self.stream.tries(), false);
                    }
                    let step = &self.steps[due.at];
                    match self.apply(&due).await.with_context(|| step.script.name.clone()) {
                        Ok(true) if due.at + 1 == self.steps.len() => return Ok(true),
                        Ok(_) => continue,
                        Err(error) => error,
                    }
                }
                Err(error) => error,
            };
            let code = error_code(&error);
            is_in_doubt |= code == "outcome_unknown";
            if !((may_pass(code) || code == "conflict") && tries.pause(code).await) {
                // Whatever ends the tries, an earlier one may still be saved.
                let unknown = || refusal("outcome_unknown", &format!("{error:#}"));
                return Err(if is_in_doubt { unknown() } else { error });
            }
        }
    }

    /// The migration is saved, so a failure here is none of it.
    pub async fn warn_of_indexes(&mut self) {
        let statements = self.steps.iter().flat_map(Step::body);
        let names = Vec::from_iter(statements.filter_map(|it| sharing::made_by(it.1)));
        if !names.is_empty()
            && let Ok((indexes, _)) = self.read([Stmt::new(sharing::INDEXES, true)]).await
        {
            for warning in sharing::warnings(&indexes, &names) {
                (self.notify)(Notice::Warning(warning));
            }
        }
    }

    /// The first step that the volume lacks.
    async fn next_step(&mut self) -> Result<Option<Due>> {
        let queries = [
            "SELECT count(*) FROM sqlite_schema",
            "SELECT name, step, checksum FROM fencepost_migrations",
        ];
        let (results, error) = self.read(queries.map(|sql| Stmt::new(sql, true))).await?;
        if let Some(error) = error
            && (results.is_empty() || !error.message.contains("no such table"))
        {
            bail!(error.message);
        }
        let is_empty = integer(results.first()) == Some(0);
        ensure!(!(is_empty && self.was_listed), "the volume has no tables, or was deleted");
        let rows = results.get(1).map_or(&[][..], |result| &result.rows);
        // For each step, its name as the record spells it. Then the scripts that are not among ours.
        let (mut has, mut others) = (vec![None; self.steps.len()], Vec::new());
        for row in rows {
            let [
                Value::Text { value: spelled },
                Value::Integer { value: number },
                Value::Text { value: checksum },
            ] = &row.values[..]
            else {
                bail!("the table fencepost_migrations has a row that this command did not write");
            };
            let name = folded(spelled);
            if !self.steps.iter().any(|step| step.script.name == name) {
                others.push((spelled, checksum));
            }
            for (step, has) in self.steps.iter().zip(&mut has) {
                if step.script.name == name {
                    ensure!(
                        *step.script.checksum == **checksum,
                        "{name} has changed since it ran here; put the change in a script with a new name"
                    );
                    *has = has.or((step.number == *number).then_some(spelled));
                }
            }
        }
        let lacking = self.steps.iter().zip(&has).filter(|(_, has)| has.is_none());
        for script in lacking.map(|(step, _)| step.script).filter(|script| script.is_of_folder) {
            if let Some((old, _)) = others.iter().find(|(_, sum)| ***sum == *script.checksum) {
                let name = &script.name;
                bail!(
                    "{name} has run here as {old}; give it that name back, or to run it again, name \
                     its file instead of the folder"
                );
            }
        }
        Ok(has.iter().position(Option::is_none).map(|at| {
            let before = at.checked_sub(1);
            let before = before.and_then(|at| Some((has[at]?.to_string(), self.steps[at].number)));
            Due { at, before, rows: rows.len() }
        }))
    }

    /// Whether the volume is known to be elsewhere now, by this command's work or by another's.
    async fn has_left(&mut self, due: &Due) -> bool {
        self.next_step().await.is_ok_and(|next| next.is_none_or(|next| next.at != due.at))
    }

    async fn read(
        &mut self,
        queries: impl IntoIterator<Item = Stmt>,
    ) -> Result<(Vec<StmtResult>, Option<hrana::Error>)> {
        self.stream.once(queries).await.map_err(of_a_read)
    }

    /// Returns whether the step is known to be saved. If not, the record tells.
    async fn apply(&mut self, due: &Due) -> Result<bool> {
        let step = &self.steps[due.at];
        // Only before any of the script is saved, as it could not be mended later.
        if step.number == 1 {
            for sql in &step.script.statements {
                catalog::refusal_of_column(sql)
                    .map_or(Ok(()), |why| bail!("{why}, in: {}", excerpt(sql)))?;
            }
        }
        match step.index() {
            Some(sql) if self.is_long_build(step, sql).await? => {
                self.build_aside(due, sql).await.map(|()| false)
            }
            _ => self.transact(due).await,
        }
    }

    /// Not if the statement does nothing by its `IF NOT EXISTS`. Fails if the script has a mistake.
    async fn is_long_build(&mut self, step: &Step<'_>, sql: &str) -> Result<bool> {
        let size = format!(
            "SELECT page_count FROM pragma_page_count WHERE NOT EXISTS \
             (SELECT 1 FROM sqlite_schema WHERE name = {} COLLATE NOCASE)",
            literal(&index::name(sql))
        );
        let all = Vec::from_iter([sql].into_iter().chain(step.to_compile()));
        let compiled = all.iter().map(|sql| Stmt::new(format!("EXPLAIN {sql}"), false));
        let (results, error) =
            self.read([Stmt::new(size, true)].into_iter().chain(compiled)).await?;
        let is_large = integer(results.first()).is_some_and(|pages| pages > SMALL_PAGES_MAX);
        match (error, all.get(results.len().wrapping_sub(1))) {
            // A transaction would first build the index, for as long as it may.
            (Some(error), Some(later)) if is_large && results.len() > 1 => {
                Err(failure(&error, Some(later)))
            }
            (error, _) => Ok(is_large && error.is_none() && !self.needs_nodes_values(sql).await?),
        }
    }

    /// A node checks those values as it builds the index, while no till can write others.
    async fn needs_nodes_values(&mut self, sql: &str) -> Result<bool> {
        let name = index::table(sql).unwrap_or_default();
        let (results, error) = self.read([Stmt::new(catalog::query_of_table(&name), true)]).await?;
        error.map_or(Ok(()), |error| Err(failure(&error, None)))?;
        let mut tables = results.iter().flat_map(|it| &it.rows).flat_map(|row| &row.values);
        Ok(tables.any(|table| {
            matches!(table, Value::Text { value } if catalog::rewrite_for(&name, value, sql).is_some())
        }))
    }

    async fn build_aside(&mut self, due: &Due, sql: &str) -> Result<()> {
        // The index may be one that only the nodes' SQLite may fill.
        let same = format!("SELECT sqlite_version() = {}", literal(rusqlite::version()));
        if integer(self.read([Stmt::new(same, true)]).await?.0.first()) == Some(0) {
            let why = "the index cannot be built aside, as the nodes have another SQLite than this command";
            return self.transact(due).await.map(drop).context(why);
        }
        let (_permit, mut builds) = (self.builds.acquire().await?, 0);
        // Another copy of the command may have got there first.
        while self.next_step().await?.is_some_and(|next| next.at == due.at) {
            let also = self.steps[due.at].record(due, self.was_listed).into();
            let (notify, volume, mut commits) = (self.notify.clone(), self.volume.to_owned(), 0);
            notify(Notice::Progress(format!("{volume}: sorting an index")));
            let on_commit = Box::new(move |_, _| {
                commits += 1;
                notify(Notice::Progress(format!("{volume}: sent part {commits} of an index")));
            });
            let job = Job { volume: self.volume.into(), sql: sql.into(), also, on_commit };
            let Err(error) = build_index(self.client, job).await else { return Ok(()) };
            builds += 1;
            match error.downcast_ref() {
                Some(Stop::Unfit(_)) => {
                    let failed = |cause| anyhow::Error::context(cause, error.to_string());
                    return self.transact(due).await.map(drop).map_err(failed);
                }
                Some(Stop::Overtaken(_)) if builds < BUILDS_MAX => {}
                _ if self.has_left(due).await => break,
                _ => return Err(error.context(excerpt(sql))),
            }
        }
        Ok(())
    }

    async fn transact(&mut self, due: &Due) -> Result<bool> {
        let step = &self.steps[due.at];
        let foreign_keys = format!("PRAGMA foreign_keys = {}", u8::from(step.script.foreign_keys));
        let mut all = vec![foreign_keys, "BEGIN IMMEDIATE".into()];
        all.push(format!("SELECT fencepost_note({})", literal(&step.note())));
        all.extend(step.record(due, self.was_listed));
        let (opened, (body, written)) =
            (all.len(), step.body().into_iter().unzip::<_, _, Vec<_>, Vec<_>>());
        all.extend(body);
        all.extend([step.check_record(due), "COMMIT".into(), "PRAGMA foreign_keys = ON".into()]);
        if all.len() > BATCH_STATEMENTS_MAX {
            return self.transact_as_text(due, &all).await;
        }
        let batch = all.into_iter().map(|sql| Stmt::new(sql, false));
        let (results, Some(error)) = self.stream.once(batch).await? else { return Ok(true) };
        if results.len() + 1 == opened && error.code.starts_with("SQLITE_CONSTRAINT") {
            return Err(refusal("conflict", "the record of migrations changed meanwhile"));
        }
        ensure!(
            results.len() != opened + written.len(),
            "the script drops or changes fencepost_migrations, so scripts would run again; take \
             that out, and have your schema tool ignore the table"
        );
        let failed = results.len().checked_sub(opened).and_then(|at| written.get(at));
        Err(failure(&error, failed.copied()))
    }

    /// The answer does not say which statement has failed, and a parameter would pass for NULL.
    async fn transact_as_text(&mut self, due: &Due, all: &[String]) -> Result<bool> {
        let has_parameter =
            |sql| tokens(sql).any(|token| token.starts_with(['?', ':', '@', '$', '#']));
        if let Some(sql) = all.iter().find(|sql| has_parameter(sql)) {
            bail!("a parameter has no value, in: {}", excerpt(sql));
        }
        match self.stream.once_as_text(all).await? {
            None => Ok(true),
            Some(_) if self.has_left(due).await => Ok(false),
            Some(error) => Err(failure(&error, None)),
        }
    }
}

/// The result's first value.
pub fn integer(result: Option<&StmtResult>) -> Option<i64> {
    match result?.rows.first()?.values.first()? {
        Value::Integer { value } => Some(*value),
        _ => None,
    }
}

fn failure(error: &hrana::Error, statement: Option<&str>) -> anyhow::Error {
    match statement {
        Some(sql) if checked_table(sql).is_some() => {
            anyhow!("foreign_key_check found rows that refer to nothing ({})", error.message)
        }
        Some(sql) => anyhow!("{}, in: {}", error.message, excerpt(sql)),
        None => anyhow!(error.message.clone()),
    }
}

fn excerpt(sql: &str) -> String {
    sql.split_whitespace().collect::<Vec<_>>().join(" ").chars().take(100).collect()
}

fn refusal(code: &str, message: &str) -> anyhow::Error {
    Refusal { code: code.into(), message: message.into() }.into()
}
