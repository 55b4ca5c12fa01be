//! The transaction that undoes one commit.
//!
//! It changes the commit's own rows and no others. So triggers that write other rows are paused, and a
//! row is left if a foreign key would act. It reads the rows first, which keeps other writers from
//! them, and only then looks at the last of the later commits.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use fencepost_client::{Op, Record, Row};
use fencepost_sql::hrana::{Stmt, StmtResult, Value};
use fencepost_sql_client::{Refusal, Stream, error_code, may_pass};

use super::change::{Change, Group, changed, has_loose_key, record};
use super::{Cause, Left, later::Later, schema::Schema, search::Commit};
use crate::{Counts, step::literal};

/// Rows of one table that refer to each other are deleted down to this depth.
const DELETION_ROUNDS_MAX: usize = 8;

type Undone = (Counts, Vec<Left>);

/// Gives `None` if another run has undone the commit.
pub async fn run(
    stream: &mut Stream,
    (commit, later): (&Commit, &mut Later<'_>),
    names: (&str, &str),
) -> Result<Option<Undone>> {
    let (mut tries, mut in_doubt) = (stream.tries(), None);
    loop {
        let mut sent = None;
        let outcome = attempt(stream, (commit, later), names, &mut sent).await;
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
    (commit, later): (&Commit, &mut Later<'_>),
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
    later.catch_up().await?;
    plan.decide(later, &after)?;
    *sent = Some(plan.report(&before, None));

    let writes = plan.writes()?;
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
    /// The places of those that are a full-text table's own rows, which only its triggers can put back.
    full_text: BTreeSet<usize>,
    /// By a row's place, the columns to put back.
    due: BTreeMap<usize, Vec<usize>>,
    /// The places of deleted rows whose keys others have taken.
    taken: BTreeSet<usize>,
    /// By an updated row's place, the columns that later commits have changed, even to the old value.
    overwritten: BTreeMap<usize, BTreeSet<usize>>,
}

impl<'a> Plan<'a> {
    fn new(commit: &'a Commit, schema: &'a Schema) -> Result<Self> {
        for table in BTreeSet::from_iter(commit.rows.iter().map(|row| &row.table)) {
            schema.check_is_same(table, &commit.schema)?;
        }
        let (mut changes, mut full_text) = (Vec::new(), BTreeSet::new());
        for (at, row) in commit.rows.iter().enumerate() {
            let is_shadow = schema.is_left_to_triggers(&row.table)?;
            if !is_shadow || row.table.ends_with("_content") {
                let columns = writable(schema, row, changed(row));
                changes.push(Change { at, row, state: record(row), columns });
                full_text.extend(is_shadow.then_some(at));
            }
        }
        let (is_renumbered, (due, taken, overwritten)) =
            (schema.version != commit.schema.version, Default::default());
        Ok(Self { schema, is_renumbered, changes, full_text, due, taken, overwritten })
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

    /// Whether only all its values show that a row is still the one that was there before the commit.
    /// With another unique value it may be another thing under the same id, as in a reloaded table.
    fn must_be_whole(&self, row: &Row) -> bool {
        let is_unique =
            |at: usize| self.schema.is_unique(&row.table, &record(row).columns[at].name);
        (self.is_renumbered && has_loose_key(row)) || changed(row).any(is_unique)
    }

    /// `after` has how the rows differ from those that the commit left.
    fn decide(&mut self, later: &Later, after: &Differences) -> Result<()> {
        let (mut emptied, mut is_parent_taken) = (BTreeSet::new(), false);
        for Change { at, row, state, columns } in &self.changes {
            if self.full_text.contains(at) {
                continue;
            }
            let (touches, differing) = (later.of(row), after.get(at));
            let is_same = |column: &usize| {
                !touches.has_column(&state.columns[*column].name)
                    && differing.is_none_or(|it| it.as_ref().is_some_and(|it| !it.contains(column)))
            };
            let is_whole = differing.is_none() && !touches.has_any_column();
            let due = match row.op() {
                _ if touches.is_replaced() => Vec::new(),
                Op::Delete => columns.clone(),
                Op::Insert if !is_whole => Vec::new(),
                Op::Update if !is_whole && self.must_be_whole(row) => Vec::new(),
                _ => columns.iter().copied().filter(is_same).collect(),
            };
            if row.op() == Op::Delete {
                emptied.insert(&row.table);
                self.taken.extend(due.is_empty().then_some(*at));
                is_parent_taken |=
                    due.is_empty() && !self.schema.unreferred(&row.table, |_| true).is_empty();
            }
            if row.op() == Op::Update {
                let is_overwritten = |it: &usize| touches.has_column(&state.columns[*it].name);
                self.overwritten
                    .insert(*at, columns.iter().copied().filter(is_overwritten).collect());
            }
            if row.op() != Op::Insert
                && let Some(parent) = later.lost_parent(row, &due)
            {
                bail!(
                    "a row of {} referred to one of {parent} that has been deleted or changed its \
                     key since, so it could come back to the wrong rows; name the other tables \
                     with --table",
                    row.table
                );
            }
            self.due.extend((!due.is_empty()).then_some((*at, due)));
        }
        // An order's lines would go into the order that has its id now.
        ensure!(
            !is_parent_taken
                && (self.taken.is_empty() || emptied.len() == 1 || self.due.is_empty()),
            "later rows have taken the keys of rows that it deleted, so what is put back could refer \
             to the wrong rows; name the safe tables with --table"
        );
        Ok(())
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

    /// Deletions come first, to free unique values, and children before their parents. A row to which
    /// another referred until its own undo goes last.
    fn writes(&self) -> Result<Vec<Stmt>> {
        let schema = self.schema;
        let [inserted, updated, deleted] = [Op::Insert, Op::Update, Op::Delete].map(|op| {
            let mut groups = self.groups(op);
            groups.sort_by_key(|it| schema.descendants(it.table()));
            groups
        });
        let tables = inserted.iter().chain(&updated).chain(&deleted);
        let tables = tables.map(|it| it.table().to_ascii_lowercase()).collect();
        let [mut all, resume] = schema.pause_triggers(&tables)?;
        all.extend(inserted.iter().map(|it| it.delete(schema)));
        all.extend(updated.iter().map(|it| it.update(schema)));
        all.extend(deleted.iter().map(|it| it.insert(schema)));
        for round in 0..DELETION_ROUNDS_MAX {
            let is_due = |it: &&Group| match round {
                0 => !schema.unreferred(it.table(), |_| true).is_empty(),
                _ => schema.refers_to_itself(it.table()),
            };
            all.extend(inserted.iter().filter(is_due).map(|it| it.delete(schema)));
        }
        all.extend(resume);
        Ok(all)
    }

    /// What was changed, and what is left, by how the rows differ from those before the commit.
    /// Without the differences at the `end`, all that was due counts as done.
    fn report(&self, start: &Differences, end: Option<&Differences>) -> Undone {
        let (mut counts, mut left) = (Counts::default(), Vec::new());
        for Change { at, row, state, .. } in &self.changes {
            let (due, difference) = (self.due.get(at), end.unwrap_or(start).get(at));
            let mut leave = |cause, columns: Vec<usize>| {
                let columns = columns.iter().map(|&at| state.columns[at].name.clone()).collect();
                left.push(Left { table: row.table.clone(), key: row.key.clone(), columns, cause });
            };
            let (mut is_done, has_ended) = (due.is_some(), end.is_some());
            match (row.op(), difference) {
                (Op::Insert, Some(None)) => {}
                (Op::Delete, None) if !self.taken.contains(at) => {}
                (Op::Update, None) if self.full_text.contains(at) => {}
                _ if self.full_text.contains(at) => leave(Cause::Trigger, Vec::new()),
                (Op::Update, Some(None)) => leave(Cause::Deleted, Vec::new()),
                (Op::Update, differing) => {
                    let differing = differing.and_then(Option::as_ref).into_iter().flatten();
                    let all = BTreeSet::from_iter(differing.chain(&self.overwritten[at]).copied());
                    let is_due = |column: &usize| due.is_some_and(|due| due.contains(column));
                    let (held, later): (Vec<_>, Vec<_>) = all.into_iter().partition(is_due);
                    if !later.is_empty() {
                        leave(Cause::Changed, later);
                    }
                    if !held.is_empty() && has_ended {
                        leave(self.obstacle(row), held);
                        is_done = false;
                    }
                }
                _ if !is_done => leave(Cause::Changed, Vec::new()),
                _ if has_ended => {
                    leave(self.obstacle(row), Vec::new());
                    is_done = false;
                }
                _ => {}
            }
            if is_done {
                counts.count(match row.op() {
                    Op::Insert => Op::Delete,
                    Op::Update => Op::Update,
                    Op::Delete => Op::Insert,
                });
            }
        }
        (counts, left)
    }

    /// What has kept a statement from putting the row back.
    fn obstacle(&self, row: &Row) -> Cause {
        let is_parent = !self.schema.unreferred(&row.table, |_| true).is_empty();
        if is_parent && row.op() != Op::Delete { Cause::Referred } else { Cause::Trigger }
    }
}

fn writable(schema: &Schema, row: &Row, places: impl Iterator<Item = usize>) -> Vec<usize> {
    places.filter(|&at| !schema.is_generated(&row.table, &record(row).columns[at].name)).collect()
}
