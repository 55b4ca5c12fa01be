//! The transaction that undoes one commit.
//!
//! It first compares the commit's rows with the table, and only then changes any. A condition in
//! each statement would not do, since a trigger of an earlier one may give a total the very value
//! that the commit had given it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use fencepost_client::{Op, Record, Row};
use fencepost_sql::hrana::{Stmt, StmtResult, Value};
use fencepost_sql_client::{Refusal, Stream, error_code, may_pass};

use super::change::{Change, Group, changed, has_loose_key, record};
use super::{Cause, Left, schema::Schema, search::Commit};
use crate::{Counts, step::literal};

/// Rows of one table that refer to each other are deleted down to this depth.
const DELETION_ROUNDS_MAX: usize = 8;

type Undone = (Counts, Vec<Left>);

/// Gives `None` if another run has undone the commit.
pub async fn run(
    stream: &mut Stream,
    commit: &Commit,
    names: (&str, &str),
) -> Result<Option<Undone>> {
    let (mut tries, mut in_doubt) = (stream.tries(), None);
    loop {
        let mut sent = None;
        let outcome = attempt(stream, commit, names, &mut sent).await;
        let error = match outcome {
            Ok(undone) => return Ok(Some(undone)),
            Err(error) => error,
        };
        // A node that misses this gives the transaction up by itself.
        _ = stream.abandon().await;
        let code = error_code(&error);
        if code == "already_saved" {
            return Ok(in_doubt.or(sent));
        }
        if code == "outcome_unknown" {
            in_doubt = sent.or(in_doubt);
        }
        let is_transient = may_pass(code) || ["conflict", "stream_expired"].contains(&code);
        if !(is_transient && tries.pause(code).await) {
            let unknown =
                || Refusal { code: "outcome_unknown".into(), message: format!("{error:#}") };
            return Err(if in_doubt.is_some() { unknown().into() } else { error });
        }
    }
}

/// Notes in `sent` what the commit will have done, in case its answer is lost.
async fn attempt(
    stream: &mut Stream,
    commit: &Commit,
    (id, note): (&str, &str),
    sent: &mut Option<Undone>,
) -> Result<Undone> {
    let opening = [
        "BEGIN IMMEDIATE".into(),
        format!("SELECT fencepost_id({})", literal(id)),
        format!("SELECT fencepost_note({})", literal(note)),
        "PRAGMA defer_foreign_keys = ON".into(),
    ];
    let opened = opening.len();
    let opening = opening.into_iter().map(|sql: String| Stmt::new(sql, false));
    let schema = Schema::new(&send(stream, opening.chain(Schema::queries())).await?[opened..]);
    let mut plan = Plan::new(commit, &schema)?;
    let (with_after, with_before) = (plan.comparison(Side::After), plan.comparison(Side::Before));
    let count = with_after.len();
    let found = send(stream, with_after.into_iter().chain(with_before.iter().cloned())).await?;
    let (after, before) = (differences(&found[..count]), differences(&found[count..]));
    plan.decide(&after, &before);
    *sent = Some(plan.report(&before, None));

    let writes = plan.writes();
    let count = writes.len();
    let all = writes.into_iter().chain(with_before).chain([Stmt::new("COMMIT", false)]);
    let found = send(stream, all).await?;
    Ok(plan.report(&before, Some(&differences(&found[count..]))))
}

async fn send(stream: &mut Stream, all: impl Iterator<Item = Stmt>) -> Result<Vec<StmtResult>> {
    match stream.send_batch(all).await? {
        (results, None) => Ok(results),
        (_, Some(error)) => Err(anyhow!("the undo fails: {}", error.message)),
    }
}

/// By a row's place: `None` if it is missing, or the columns that differ. A row that is as it was
/// expected has no entry.
type Differences = BTreeMap<usize, Option<BTreeSet<usize>>>;

fn differences(results: &[StmtResult]) -> Differences {
    let rows = results.iter().flat_map(|result| &result.rows);
    let difference = |values: &[Value]| match values {
        [Value::Integer { value: at }, Value::Text { value }] => {
            Some((*at as usize, Some(value.split(',').filter_map(|it| it.parse().ok()).collect())))
        }
        [Value::Integer { value: at }, _] => Some((*at as usize, None)),
        _ => None,
    };
    rows.filter_map(|row| difference(&row.values)).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Side {
    Before,
    After,
}

struct Plan<'a> {
    schema: &'a Schema,
    /// Whether rowids may have changed since the commit.
    is_renumbered: bool,
    /// The rows, each with the columns that the commit changed.
    changes: Vec<Change<'a>>,
    /// By a row's place, the columns to put back.
    due: BTreeMap<usize, Vec<usize>>,
}

impl<'a> Plan<'a> {
    fn new(commit: &'a Commit, schema: &'a Schema) -> Result<Self> {
        let mut changes = Vec::new();
        for (at, row) in commit.rows.iter().enumerate() {
            if !schema.is_left_to_triggers(&row.table)? {
                let columns = writable(schema, row, changed(row));
                changes.push(Change { at, row, state: record(row), columns });
            }
        }
        let is_renumbered = schema.version != commit.schema_version;
        Ok(Self { schema, is_renumbered, changes, due: BTreeMap::new() })
    }

    /// A row is looked for by its key alone on the side where it did not exist.
    fn comparison(&self, side: Side) -> Vec<Stmt> {
        let of = |change: &Change<'a>| {
            let row = change.row;
            let state = if side == Side::After { &row.after } else { &row.before };
            let columns = match state {
                None => Vec::new(),
                Some(state) if side == Side::After && self.must_be_whole(row) => {
                    writable(self.schema, row, 0..state.values.len())
                }
                Some(_) => change.columns.clone(),
            };
            Change { state: state.as_ref().unwrap_or(change.state), columns, ..*change }
        };
        Group::all(self.changes.iter().map(of)).iter().map(Group::compare).collect()
    }

    /// Whether only all its values show that a row is still the one that the commit changed.
    fn must_be_whole(&self, row: &Row) -> bool {
        self.is_renumbered && has_loose_key(row)
    }

    fn decide(&mut self, after: &Differences, before: &Differences) {
        for Change { at, row, columns, .. } in &self.changes {
            let due = match (row.op(), after.get(at)) {
                (Op::Delete, Some(None)) | (Op::Insert | Op::Update, None) => columns.clone(),
                (Op::Update, Some(Some(differing))) if !self.must_be_whole(row) => {
                    columns.iter().copied().filter(|it| !differing.contains(it)).collect()
                }
                _ => continue,
            };
            if !due.is_empty() && (row.op() == Op::Insert || before.contains_key(at)) {
                self.due.insert(*at, due);
            }
        }
    }

    fn groups(&self, op: Op) -> Vec<Group<'a>> {
        let of = |change: &Change<'a>| {
            let due = self.due.get(&change.at).filter(|_| change.row.op() == op)?;
            let columns = if op == Op::Insert { Vec::new() } else { due.clone() };
            let state: &Record = change.row.before.as_ref().unwrap_or(change.state);
            Some(Change { state, columns, ..*change })
        };
        Group::all(self.changes.iter().filter_map(of))
    }

    /// Deletions come first, to free unique values. A row to which another referred until its own
    /// undo goes later. Last, the tables that triggers write get their values once more.
    fn writes(&self) -> Vec<Stmt> {
        let schema = self.schema;
        let mut inserted = self.groups(Op::Insert);
        inserted.sort_by_key(|it| schema.place_by_keys(it.table()));
        let is_parent = |it: &&Group| schema.unreferred(it.table()).next().is_some();
        let mut all = Vec::from_iter(inserted.iter().map(|it| it.delete(schema)));

        let (updated, deleted) = (self.groups(Op::Update), self.groups(Op::Delete));
        let mut others = Vec::from_iter(updated.iter().map(|it| (it, false)));
        others.extend(deleted.iter().map(|it| (it, true)));
        others.sort_by_key(|(it, _)| schema.place_by_triggers(it.table()));
        for &(group, was_deleted) in &others {
            all.push(if was_deleted { group.insert(schema) } else { group.update(schema) });
        }
        for round in 0..DELETION_ROUNDS_MAX {
            let again = inserted.iter().filter(is_parent);
            let again = again.filter(|it| round == 0 || schema.refers_to_itself(it.table()));
            all.extend(again.map(|it| it.delete(schema)));
        }
        let others = others.into_iter().map(|(group, _)| group);
        let written = others.filter(|it| schema.is_written_by_another(it.table()));
        all.extend(written.map(|it| it.update(schema)));
        all
    }

    /// What was changed, and what is left, by how the rows differ from those before the commit.
    /// Without the differences at the `end`, all that was due counts as done.
    fn report(&self, start: &Differences, end: Option<&Differences>) -> Undone {
        let (mut counts, mut left) = (Counts::default(), Vec::new());
        for Change { at, row, state, .. } in &self.changes {
            let due = self.due.get(at);
            let mut leave = |cause, columns: Vec<usize>| {
                let columns = columns.iter().map(|&at| state.columns[at].name.clone()).collect();
                left.push(Left { table: row.table.clone(), key: row.key.clone(), columns, cause });
            };
            let is_due = |column: &usize| due.is_some_and(|due| due.contains(column));
            match (row.op(), end.unwrap_or(start).get(at), due.is_some()) {
                (Op::Insert, Some(None), true) => counts.count(Op::Delete),
                (Op::Insert, _, true) if end.is_none() => counts.count(Op::Delete),
                (Op::Insert, Some(None), false) => {}
                (Op::Insert, _, true) => leave(Cause::Referred, Vec::new()),
                (Op::Insert, _, false) => leave(Cause::Changed, Vec::new()),
                (op, difference, is_done) => {
                    if is_done {
                        counts.count(if op == Op::Delete { Op::Insert } else { op });
                    }
                    match difference {
                        None => {}
                        Some(None) if !is_done => leave(Cause::Deleted, Vec::new()),
                        Some(None) if end.is_some() => leave(Cause::Trigger, Vec::new()),
                        Some(None) => {}
                        Some(Some(differing)) => {
                            let (set, later): (Vec<_>, Vec<_>) =
                                differing.iter().copied().partition(is_due);
                            if !later.is_empty() {
                                leave(Cause::Changed, later);
                            }
                            if !set.is_empty() && end.is_some() {
                                leave(Cause::Trigger, set);
                            }
                        }
                    }
                }
            }
        }
        (counts, left)
    }
}

fn writable(schema: &Schema, row: &Row, places: impl Iterator<Item = usize>) -> Vec<usize> {
    places.filter(|&at| !schema.is_generated(&row.table, &record(row).columns[at].name)).collect()
}
