//! The meaning of Hrana's requests, by
//! <https://github.com/tursodatabase/libsql/blob/main/docs/HRANA_3_SPEC.md>.

mod bind;
mod replay;
mod state;

use std::sync::Arc;

use fencepost_core::Error;
use fencepost_dbfile::words::tokens;
use fencepost_outcome::stream::{Event, Verb};
use tokio::time::Instant;

use crate::concurrent::{Concurrent, Outcome};
use crate::costs;
use crate::failure::{Failure, Stop};
use crate::hrana::{self, BatchCond, StreamRequest, StreamResponse, StreamResult, Value};
use crate::limits::{STORED_BYTES_MAX, answer_bytes_max};
use crate::session::{LeftOpen, Session};
use crate::sqlite::{Statement, memory::AnswerCharge, out_of_memory};
use crate::streams::{Expired, Stream};
use crate::transcript::Step;
use crate::words::{after_read_only_begin, changes_rows};
use replay::told;

/// What a result, a value, a column or a stored text counts as, beside its own bytes.
const RESULT_BYTES: usize = 256;
const ITEM_BYTES: usize = 48;

/// One run of a request.
pub struct Pipeline<'a> {
    pub session: &'a mut Session,
    pub stream: &'a mut Stream,
    pub may_write: &'a Result<(), Error>,
    /// Whether the request starts outside a transaction and closes its stream. It then needs no
    /// transcript, as it can simply start again.
    pub stands_alone: bool,
    /// See [`Request::may_drop_stream`](crate::Request::may_drop_stream).
    pub may_drop_stream: bool,
    /// The results so far.
    pub charge: &'a mut AnswerCharge,
    pub concurrent: Option<&'a Concurrent>,
}

impl Pipeline<'_> {
    pub fn run(&mut self, requests: &[StreamRequest]) -> Result<Vec<StreamResult>, Failure> {
        let connection = &mut self.session.connection;
        connection.foreign_keys(Some(self.stream.settings.foreign_keys));
        connection.set_last_insert_rowid(self.stream.settings.last_insert_rowid);
        connection.set_changes(self.stream.settings.changes);
        if self.stream.expired.is_some() {
            connection.begin()?;
        }
        if self.stream.settings.defers_keys {
            connection.defer_keys()?;
        }
        self.check_rights()?;
        self.replay_if_owed()?;
        let result = |request| {
            let response = self.answer(request);
            Ok(match self.outcome(response)? {
                Ok(response) => StreamResult::Ok { response },
                Err(error) => StreamResult::Error { error },
            })
        };
        let results: Vec<_> = requests.iter().map(result).collect::<Result<_, Failure>>()?;
        self.stream.settings.step(Event::Answered);
        let had_expired = self.stream.expired.take().is_some();
        let had_keys = self.stream.settings.foreign_keys;
        self.stream.settings.foreign_keys = self.session.connection.foreign_keys(None);
        self.stream.settings.last_insert_rowid = self.session.connection.last_insert_rowid();
        self.stream.settings.changes = self.session.connection.changes();
        self.stream.settings.defers_keys =
            self.session.connection.is_autocommit() && self.session.connection.tidy()?;
        self.stream.settings.has_had_writer |= self.may_write.is_ok();
        self.stream.durable = self.session.durable;
        // libSQL's clients close streams unasked, while their users count on the setting to last.
        let may_end = self.stream.is_closed
            || (self.may_drop_stream && had_keys && self.session.connection.is_autocommit());
        let loses_setting = may_end && !self.stream.settings.foreign_keys;
        if loses_setting && !had_expired && ran_without_error(&results) {
            return Err(Failure::setting_lost());
        }
        Ok(results)
    }

    /// Tells an error that is part of the answer from one that ends the request.
    fn outcome<T>(&mut self, result: Result<T, Stop>) -> Result<Result<T, hrana::Error>, Failure> {
        self.count(RESULT_BYTES)?;
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Stop::Statement(error)) => {
                self.session.has_told = true;
                self.count(json_bytes(&error.message)).map(|()| Err(error))
            }
            Err(Stop::Request(failure)) => Err(failure),
        }
    }

    fn count(&mut self, bytes: usize) -> Result<(), Failure> {
        let has_room = self.charge.add(bytes);
        if self.charge.bytes() > answer_bytes_max() {
            let mib = answer_bytes_max() >> 20;
            return Err(Failure::too_large(format!(
                "an answer is at most {mib} MiB, so use LIMIT"
            )));
        }
        if has_room { Ok(()) } else { Err(out_of_memory()) }
    }

    fn answer(&mut self, request: &StreamRequest) -> Result<StreamResponse, Stop> {
        Ok(match request {
            _ if self.stream.is_closed => {
                return Err(Stop::statement(
                    "STREAM_CLOSED",
                    "an earlier request closed the stream",
                ));
            }
            StreamRequest::Execute(execute) => {
                let result = self.execute(&execute.stmt)?;
                StreamResponse::Execute(hrana::ExecuteStreamResp { result })
            }
            StreamRequest::Batch(batch) => {
                StreamResponse::Batch(hrana::BatchStreamResp { result: self.batch(&batch.batch)? })
            }
            StreamRequest::Sequence(sequence) => {
                let stored = self.stored(&sequence.sql, sequence.sql_id)?;
                self.sequence(sequence.sql.as_deref().unwrap_or(&stored))?;
                StreamResponse::Sequence(hrana::SequenceStreamResp {})
            }
            StreamRequest::Describe(describe) => {
                let stored = self.stored(&describe.sql, describe.sql_id)?;
                let result = self.describe(describe.sql.as_deref().unwrap_or(&stored));
                self.note_end(Verb::Other, result.is_ok());
                StreamResponse::Describe(hrana::DescribeStreamResp { result: result? })
            }
            StreamRequest::StoreSql(store) => {
                self.store(store.sql_id, &store.sql)?;
                StreamResponse::StoreSql(hrana::StoreSqlStreamResp {})
            }
            StreamRequest::CloseSql(close) => {
                let closed = self.stream.texts.remove(&close.sql_id);
                self.stream.text_bytes -= closed.map_or(0, |sql| ITEM_BYTES + sql.len());
                StreamResponse::CloseSql(hrana::CloseSqlStreamResp {})
            }
            StreamRequest::GetAutocommit(_) => {
                let is_autocommit = self.stream.settings.state.shows_autocommit();
                StreamResponse::GetAutocommit(hrana::GetAutocommitStreamResp { is_autocommit })
            }
            StreamRequest::Close(_) | StreamRequest::None => {
                self.close()?;
                StreamResponse::Close(hrana::CloseStreamResp {})
            }
        })
    }

    /// libSQL's clients close streams unasked. Where their user counts on a transaction to go on, its
    /// rest would then commit by itself.
    fn close(&mut self) -> Result<(), Stop> {
        if !self.session.connection.is_autocommit() {
            self.session.connection.roll_back()?;
            self.session.forget_ended_transaction();
        }
        match self.session.left_open.take() {
            Some(LeftOpen::ByItsBegin) => Err(Failure::begin_lost().into()),
            // Only after an error do they keep the baton. The node holds nothing for it.
            Some(LeftOpen::ByFailedCommit(error)) => {
                (self.stream.texts, self.stream.text_bytes) = Default::default();
                self.stream.settings.step(Event::CommitFailed);
                Err(Stop::Statement(error))
            }
            None => {
                self.stream.is_closed = true;
                Ok(())
            }
        }
    }

    fn store(&mut self, id: i32, sql: &str) -> Result<(), Stop> {
        let bytes = self.stream.text_bytes + ITEM_BYTES + sql.len();
        if bytes > STORED_BYTES_MAX {
            let mib = STORED_BYTES_MAX >> 20;
            return Err(
                Failure::too_large(format!("a stream stores at most {mib} MiB of SQL")).into()
            );
        }
        if self.stream.texts.contains_key(&id) {
            return Err(Error::Invalid(format!("the `sql_id` {id} is in use")).into());
        }
        self.stream.texts.insert(id, sql.into());
        self.stream.text_bytes = bytes;
        Ok(())
    }

    /// The text that `id` names, or nothing if the request has its own.
    fn stored(&self, sql: &Option<String>, id: Option<i32>) -> Result<Arc<str>, Failure> {
        let message = match (sql, id) {
            (Some(_), None) => return Ok(Arc::default()),
            (None, Some(id)) => match self.stream.texts.get(&id) {
                Some(sql) => return Ok(sql.clone()),
                None => format!("no SQL is stored under the `sql_id` {id}"),
            },
            _ => "a statement needs either `sql` or `sql_id`".into(),
        };
        Err(Error::Invalid(message).into())
    }

    fn batch(&mut self, batch: &hrana::Batch) -> Result<hrana::BatchResult, Failure> {
        let (mut done, mut began_at) = (hrana::BatchResult::default(), None);
        for (at, step) in batch.steps.iter().enumerate() {
            let is_due =
                step.condition.as_ref().is_none_or(|condition| self.holds(condition, &done));
            began_at = if self.session.connection.is_autocommit() { Some(at) } else { began_at };
            let result = is_due.then(|| self.execute(&step.stmt)).transpose();
            let (result, error) = match self.outcome(result)? {
                Ok(result) => (result, None),
                Err(error) => (None, Some(error)),
            };
            done.step_results.push(result);
            done.step_errors.push(error);
        }
        if let Some(at) = began_at.filter(|_| !self.session.connection.is_autocommit())
            && done.step_errors[at..].iter().any(Option::is_some)
            && self.mean_to_commit(&batch.steps[at..])
        {
            self.abort()?;
        }
        Ok(done)
    }

    fn holds(&self, condition: &BatchCond, done: &hrana::BatchResult) -> bool {
        match condition {
            BatchCond::Ok { step } => {
                matches!(done.step_results.get(*step as usize), Some(Some(_)))
            }
            BatchCond::Error { step } => {
                matches!(done.step_errors.get(*step as usize), Some(Some(_)))
            }
            BatchCond::Not { cond } => !self.holds(cond, done),
            BatchCond::And(list) => list.conds.iter().all(|cond| self.holds(cond, done)),
            BatchCond::Or(list) => list.conds.iter().any(|cond| self.holds(cond, done)),
            BatchCond::IsAutocommit {} => self.stream.settings.state.shows_autocommit(),
            BatchCond::None => true,
        }
    }

    fn execute(&mut self, stmt: &hrana::Stmt) -> Result<hrana::StmtResult, Stop> {
        let stored = self.stored(&stmt.sql, stmt.sql_id)?;
        let sql = stmt.sql.as_deref().unwrap_or(&stored);
        let before = self.before_statement()?;
        let outcome = self.run_statement(sql, stmt);
        let step = || Step::Execute(hrana::Stmt { sql: Some(sql.into()), ..stmt.clone() });
        self.after_statement(before, sql, step, told(&outcome, Some)?)?;
        outcome
    }

    fn run_statement(&mut self, sql: &str, stmt: &hrana::Stmt) -> Result<hrana::StmtResult, Stop> {
        let (sql, mut statement) = match self.session.connection.take_kept(sql) {
            Some(kept) => kept,
            None => (sql.into(), self.prepare_one(sql)?),
        };
        self.bind(&mut statement, stmt)?;
        let result = self.step_through(&mut statement, stmt.want_rows.unwrap_or(true))?;
        self.session.connection.keep(sql, statement);
        Ok(result)
    }

    /// The first statement of the text, unless there is none, and the text after it.
    fn prepare<'s>(&mut self, sql: &'s str) -> Result<(Option<Statement>, &'s str), Stop> {
        let text = sql.strip_suffix('\0').unwrap_or(sql);
        let Some(rest) = after_read_only_begin(text) else {
            let prepared = self.session.connection.prepare(sql);
            // A pragma such as `index_list` also has its answer by now.
            let has_looked = match &prepared {
                Ok((Some(statement), _)) => statement.is_pragma_with_results(),
                Err(Stop::Statement(error)) => !is_of_syntax(&error.message),
                _ => false,
            };
            if has_looked {
                self.session.connection.count_as_read()?;
            }
            return prepared.map_err(|stop| explain(stop, text));
        };
        let (mut begin, _) = self.session.connection.prepare("BEGIN")?;
        begin.iter_mut().for_each(|begin| begin.begins_read_only = true);
        Ok((begin, &sql[text.len() - rest.len()..]))
    }

    fn prepare_one(&mut self, sql: &str) -> Result<Statement, Stop> {
        check_text(sql)?;
        let (statement, rest) = self.prepare(sql)?;
        let Some(statement) = statement else {
            return Err(Stop::statement("SQL_NO_STATEMENT", "the SQL has no statement"));
        };
        match (!rest.is_empty()).then(|| self.prepare(rest)) {
            None | Some(Ok((None, _))) => Ok(statement),
            Some(Err(Stop::Request(failure))) => Err(failure.into()),
            Some(_) => {
                let message = "the SQL has more than one statement; send a batch or a sequence";
                Err(Stop::statement("SQL_MANY_STATEMENTS", message))
            }
        }
    }

    fn sequence(&mut self, sql: &str) -> Result<(), Stop> {
        check_text(sql)?;
        let ended = format!("{sql}\0");
        let (mut sql, mut is_own) = (ended.as_str(), false);
        loop {
            is_own |= self.session.connection.is_autocommit();
            let before = self.before_statement()?;
            let outcome = self.run_first(sql);
            let rest = match outcome {
                Ok(None) => return Ok(()),
                Ok(Some(rest)) => rest,
                Err(_) => "",
            };
            let step = || Step::Script(sql[..sql.len() - rest.len()].into());
            self.after_statement(before, sql, step, told(&outcome, |_| None)?)?;
            if outcome.is_err() && is_own && !self.session.connection.is_autocommit() {
                self.abort()?;
            }
            outcome?;
            sql = rest;
        }
    }

    /// Runs a script's first statement, unless it has none, and gives the text after it.
    fn run_first<'s>(&mut self, sql: &'s str) -> Result<Option<&'s str>, Stop> {
        let (Some(mut statement), rest) = self.prepare(sql)? else {
            return Ok(None);
        };
        self.step_through(&mut statement, false).map(|_| Some(rest))
    }

    fn describe(&mut self, sql: &str) -> Result<hrana::DescribeResult, Stop> {
        self.session.refresh()?;
        let statement = self.prepare_one(sql)?;
        self.session.has_described |= statement.column_count() > 0;
        let name = |index| hrana::DescribeParam { name: statement.parameter_name(index) };
        let params: Vec<_> = (0..statement.parameter_count()).map(name).collect();
        self.count(params.len() * ITEM_BYTES + sql.len())?;
        let describe = |hrana::Col { name, decltype }| hrana::DescribeCol {
            name: name.unwrap_or_default(),
            decltype,
        };
        Ok(hrana::DescribeResult {
            params,
            cols: self.columns(&statement)?.into_iter().map(describe).collect(),
            is_explain: statement.is_explain(),
            is_readonly: statement.is_read_only(),
        })
    }

    fn step_through(
        &mut self,
        statement: &mut Statement,
        wants_rows: bool,
    ) -> Result<hrana::StmtResult, Stop> {
        self.admit(statement)?;
        if self.session.needs_turn_for(statement)? {
            self.enter_turn()?;
        }
        self.concurrent.map_or(Ok(()), |it| it.start_statement(statement, self.session))?;
        let began = Instant::now();
        let result = self.step_to_end(statement, wants_rows);
        let (time, volume) = (began.elapsed(), &self.session.connection.disk().remote.volume);
        costs::note(volume, || costs::without_values(&statement.sql()), time);
        let outcome = match &result {
            Err(Stop::Request(_)) => None,
            Err(Stop::Statement(_)) => Some(Outcome::Failed),
            Ok(it) if it.rows.is_empty() && it.affected_row_count == 0 => Some(Outcome::Empty),
            Ok(_) => Some(Outcome::Rows),
        };
        if let Some((concurrent, outcome)) = self.concurrent.zip(outcome) {
            concurrent.end_statement(outcome)?;
        }
        Ok(hrana::StmtResult { query_duration_ms: time.as_secs_f64() * 1e3, ..result? })
    }

    fn step_to_end(
        &mut self,
        statement: &mut Statement,
        wants_rows: bool,
    ) -> Result<hrana::StmtResult, Stop> {
        if let Some(id) =
            self.session.connection.naming().undone_id().filter(|_| statement.writes())
        {
            self.session.take_id(id)?;
        }
        if statement.traits.checks_integrity {
            self.session.connection.refresh_full_text()?;
        }
        if statement.writes() && !statement.is_explain() {
            let (sql, session) = (statement.sql(), &mut *self.session);
            session.connection.scrub_before(&sql)?;
            if session.connection.is_autocommit()
                && let Some(table) = session.mixing.drops_apart(&sql)
            {
                session.connection.check_copy(&table)?;
            }
        }
        let (mut rows, (_, total_before)) = (Vec::new(), self.session.connection.changes());
        let was_open = !self.session.connection.is_autocommit();
        // Before it runs, as an error tells something too. So does a write that has none.
        let Session { transaction, connection, .. } = self.session;
        transaction.needs_lock = transaction.needs_lock
            || (was_open
                && (statement.writes()
                    || (connection.is_writing() && statement.column_count() > 0))
                && statement.shape().is_some());
        while self.session.connection.step(statement)? {
            if wants_rows {
                // Collecting would leave room for four values or more, which nothing counts.
                let mut values = Vec::with_capacity(statement.column_count() as usize);
                for column in 0..statement.column_count() {
                    values.push(self.value(statement, column)?);
                }
                rows.push(hrana::Row { values });
            }
        }
        // This was the ROLLBACK. It has ended the transaction, but must not make its results final.
        if self.stream.expired == Some(Expired::OnUnsavedState) {
            let message = "the transaction is rolled back, but it had expired, and commits that it \
                           saw have not been saved; disregard its results and errors, and run it again";
            return Err(Stop::statement("STREAM_EXPIRED", message));
        }
        if let Some(Expired::InDoubt(number)) = self.stream.expired {
            let Failure { code, message, .. } = Failure::unknown(number.commit_id());
            return Err(Stop::statement(&code, message));
        }
        self.session.transaction.is_read_only |= statement.begins_read_only;
        let (changes, total) = self.session.connection.changes();
        // The total also counts what foreign keys have changed.
        if let Some(table) = &statement.cascades_from
            && total - total_before > changes
        {
            return Err(Failure::drop_cascades(table).into());
        }
        // It also counts what a virtual table writes to its own tables, as when it is made or committed.
        let has_changed = total != total_before && changes_rows(&statement.sql());
        let affected_row_count = if has_changed { changes } else { 0 };
        // A write tells its count and its row's id. SQLite counts `BEGIN IMMEDIATE` as a write too.
        self.session.has_told |= statement.column_count() > 0 || (was_open && statement.writes());
        if !was_open && statement.writes() && !statement.is_explain() {
            self.session.connection.note_copy(&statement.sql())?;
        }
        Ok(hrana::StmtResult {
            // Only now, as the first step prepares the statement again if the schema has changed.
            cols: self.columns(statement)?,
            rows,
            affected_row_count,
            last_insert_rowid: has_changed.then(|| self.session.connection.last_insert_rowid()),
            rows_written: total - total_before,
            ..Default::default()
        })
    }

    fn columns(&mut self, statement: &Statement) -> Result<Vec<hrana::Col>, Failure> {
        let columns = statement.columns();
        let texts = columns.iter().flat_map(|column| column.name.iter().chain(&column.decltype));
        self.count(texts.map(|text| ITEM_BYTES + json_bytes(text)).sum()).map(|()| columns)
    }

    fn value(&mut self, statement: &mut Statement, column: i32) -> Result<Value, Failure> {
        let value = statement.value(column)?;
        let bytes = match &value {
            Value::Text { value } => json_bytes(value),
            Value::Blob { value } => value.len() * 4 / 3,
            _ => 0,
        };
        self.count(ITEM_BYTES + bytes).map(|()| value)
    }
}

/// Tools for libSQL send its `ALTER TABLE t ALTER COLUMN a TO ...`, and some show only the message.
fn explain(mut stop: Stop, sql: &str) -> Stop {
    let words = || tokens(sql).take_while(|word| *word != ";");
    if let Stop::Statement(error) = &mut stop
        && error.message.eq_ignore_ascii_case("near \"TO\": syntax error")
        && words().filter(|word| word.eq_ignore_ascii_case("ALTER")).count() == 2
    {
        error.message += ": only libSQL has ALTER COLUMN ... TO, so rebuild the table, as tools do \
                          in their dialect for SQLite";
    }
    stop
}

/// Whether an error tells only of the text. SQLite has no code of its own for those.
fn is_of_syntax(message: &str) -> bool {
    ["near \"", "unrecognized token: ", "incomplete input"].iter().any(|it| message.starts_with(it))
}

/// SQLite would take a NUL for the end.
fn check_text(sql: &str) -> Result<(), Stop> {
    let refusal = || Stop::statement("SQL_PARSE_ERROR", "the SQL has a NUL character");
    if sql.contains('\0') { Err(refusal()) } else { Ok(()) }
}

/// Whether a request has run statements, and its client is to be told of no error.
fn ran_without_error(results: &[StreamResult]) -> bool {
    let mut has_run = false;
    for result in results {
        let StreamResult::Ok { response } = result else { return false };
        match response {
            StreamResponse::Batch(batch)
                if batch.result.step_errors.iter().any(Option::is_some) =>
            {
                return false;
            }
            StreamResponse::Batch(_) | StreamResponse::Execute(_) | StreamResponse::Sequence(_) => {
                has_run = true;
            }
            _ => {}
        }
    }
    has_run
}

/// A control character takes six bytes in JSON.
fn json_bytes(text: &str) -> usize {
    text.len() + 5 * text.bytes().filter(u8::is_ascii_control).count()
}
