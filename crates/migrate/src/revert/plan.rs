//! Decides which of a commit's changes go back, and which are left.
//!
//! Each row is first judged by what later commits did to it. A row may also *need* another to go
//! back, as a line needs its order, and is left if that one is.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, ensure};
use fencepost_client::Op;

use super::change::{Change, Changes, Past};
use super::children::Children;
use super::later::Later;
use super::references::{has_changed, places};
use super::schema::{ForeignKey, Schema};
use super::state::State;
use super::table::RowId;
use super::ties::{Reference, Ties};
use super::{Cause, Left};

/// What becomes of one change. Both lists hold places of columns.
#[derive(Default)]
struct Fate {
    due: Vec<usize>,
    left: Vec<(Cause, Vec<usize>)>,
}

pub struct Plan<'a> {
    changes: &'a Changes,
    /// One for each change.
    fates: Vec<Fate>,
    /// By a change's place, those that need it, each with the cause for which it would be left.
    needed_by: HashMap<usize, Vec<(usize, Cause)>>,
}

impl<'a> Plan<'a> {
    /// One that undoes everything.
    pub fn whole(changes: &'a Changes) -> Self {
        let fates = changes.all.iter().map(|it| Fate { due: it.changed(), left: Vec::new() });
        Self { changes, fates: fates.collect(), needed_by: HashMap::new() }
    }

    /// `later` and `children` must have reached `head`.
    pub fn new(
        (changes, past, ties): (&'a Changes, &Past, &Ties),
        (later, children): (&Later, &mut Children),
        head: &State,
    ) -> Result<Self> {
        let deletes = changes.all.iter().filter(|it| it.op() == Op::Delete);
        let emptied = BTreeSet::from_iter(deletes.map(|it| &it.table.name));
        let judge = |change: &Change| {
            judge(change, later, &head.schema, emptied.contains(&change.table.name))
        };
        let fates = changes.all.iter().map(judge).collect();
        let mut this = Self { changes, fates, needed_by: HashMap::new() };
        for group in &ties.twins {
            for (one, next) in group.iter().zip(group.iter().cycle().skip(1)) {
                this.needs(*one, *next, Cause::Rekeyed);
            }
        }
        this.keep_rowids(head)?;
        for reference in &ties.references {
            this.keep_with_parent(reference, past, later)?;
        }
        for key in 0..head.schema.keys.len() {
            this.keep_for_children((key, children), past, head)?;
        }
        this.check_taken_keys(later, &head.schema)?;
        Ok(this)
    }

    /// The changes that go back, each with its place and the places of the columns.
    pub fn due(&self) -> impl Iterator<Item = (usize, &'a Change, &[usize])> {
        let all = self.changes.all.iter().zip(&self.fates).enumerate();
        all.map(|(at, (change, fate))| (at, change, &*fate.due)).filter(|it| !it.2.is_empty())
    }

    pub fn left(&self) -> impl Iterator<Item = Left> {
        self.changes.all.iter().zip(&self.fates).flat_map(|(change, fate)| {
            fate.left.iter().map(|(cause, places)| {
                let is_by_column = change.op() == Op::Update && *cause != Cause::Deleted;
                let names = places.iter().map(|at| change.table.columns[*at].clone());
                Left {
                    table: change.table.name.clone(),
                    key: Some(change.key.clone()),
                    columns: names.filter(|_| is_by_column).collect(),
                    cause: *cause,
                }
            })
        })
    }

    /// Leaves a change, and all that need it.
    pub fn leave(&mut self, at: usize, cause: Cause) {
        let mut next = vec![(at, cause)];
        while let Some((at, cause)) = next.pop() {
            let Fate { due, left } = &mut self.fates[at];
            if !due.is_empty() {
                left.push((cause, std::mem::take(due)));
                next.extend(self.needed_by.remove(&at).into_iter().flatten());
            }
        }
    }

    fn needs(&mut self, one: usize, other: usize, cause: Cause) {
        self.needs_columns(one, (other, None), cause);
    }

    /// If places are given, only those columns of the other row must go back.
    fn needs_columns(
        &mut self,
        one: usize,
        (other, places): (usize, Option<Vec<usize>>),
        cause: Cause,
    ) {
        let mut left = self.fates[other].left.iter().flat_map(|(_, left)| left);
        if left.any(|at| places.as_ref().is_none_or(|places| places.contains(at))) {
            self.leave(one, cause);
        } else {
            self.needed_by.entry(other).or_default().push((one, cause));
        }
    }

    /// The place of the row's change, and of these columns, if the commit changed any of them.
    fn change_of(
        &self,
        row: &RowId,
        past: &Past,
        columns: &[String],
    ) -> Result<Option<(usize, Option<Vec<usize>>)>> {
        let Some(&at) = self.changes.places.get(row) else { return Ok(None) };
        let change = &self.changes.all[at];
        Ok(has_changed(change, past, columns)?.then(|| (at, places(&change.table, columns))))
    }

    /// A row whose key holds a NULL is known by its rowid too, so it comes back only if that is free.
    fn keep_rowids(&mut self, head: &State) -> Result<()> {
        let changes = self.changes;
        for (at, Change { table, id, after, .. }) in changes.all.iter().enumerate() {
            if after.is_none()
                && table.is_loose(id)
                && let Some(holder) = table.find(&head.db, id)?
            {
                match changes.places.get(&holder).filter(|it| changes.all[**it].before.is_none()) {
                    Some(inserted) => self.needs(at, *inserted, Cause::Changed),
                    None => self.leave(at, Cause::Changed),
                }
            }
        }
        Ok(())
    }

    /// A reference comes back only to the very row that it referred to.
    fn keep_with_parent(
        &mut self,
        reference: &Reference,
        past: &Past,
        later: &Later,
    ) -> Result<()> {
        let (Reference { child, parent, .. }, key) =
            (reference, &past.before.schema.keys[reference.key]);
        let own = places(&key.child, &key.child_columns);
        if own.is_some_and(|own| !own.iter().any(|at| self.fates[*child].due.contains(at))) {
            return Ok(());
        }
        let touches = later.of(parent);
        let has_other_key = match places(&key.parent, &key.parent_columns) {
            Some(places) => places.into_iter().any(|at| touches.has_column(at)),
            None => touches.has_any_column(),
        };
        if touches.is_replaced() || touches.may_be_replaced() || has_other_key {
            self.leave(*child, Cause::Parent);
        } else if let Some(parent) = self.change_of(parent, past, &key.parent_columns)? {
            self.needs_columns(*child, parent, Cause::Parent);
        }
        Ok(())
    }

    /// A row keeps its key while another refers to it, unless that reference is as old as the key
    /// that comes back, or goes back too.
    fn keep_for_children(
        &mut self,
        (place, children): (usize, &mut Children),
        past: &Past,
        head: &State,
    ) -> Result<()> {
        let (key, mut parents) = (&head.schema.keys[place], HashMap::new());
        for (at, change, due) in self.due().filter(|it| it.1.table.name == key.parent.name) {
            let is_set = places(&change.table, &key.parent_columns)
                .is_none_or(|places| places.iter().any(|at| due.contains(at)));
            if change.after.is_some() && is_set && has_changed(change, past, &key.parent_columns)? {
                parents.insert(&change.id, at);
            }
        }
        let is_same = |it: &&ForeignKey| {
            (&it.child.name, &it.child_columns) == (&key.child.name, &key.child_columns)
        };
        let then = past.before.schema.keys.iter().find(is_same);
        children.each(head, (place, &Vec::from_iter(parents.keys().copied())), |parent, child| {
            let at = parents.get(parent).filter(|at| !self.fates[**at].due.is_empty());
            let Some(&at) = at else { return Ok(false) };
            let mut needed = self.change_of(&child, past, &key.child_columns)?;
            needed = needed.filter(|(child, _)| !self.fates[*child].due.is_empty());
            // A later row may have an old one's id and reference, so all its values must show it.
            let values = |state: &State, key: &ForeignKey| {
                key.child.select(&state.db, &child, &key.child.columns)
            };
            if let Some(then) = then.filter(|_| needed.is_none())
                && values(&past.after, then)? == values(head, then)?
                && then.reference(&past.before.db, &child)? == key.reference(&head.db, &child)?
                && let Some(old_parent) = then.parent_of(&past.before.db, &child)?
            {
                needed = self.change_of(&old_parent, past, &key.parent_columns)?;
            }
            match needed {
                Some(other) => self.needs_columns(at, other, Cause::Referred),
                None => self.leave(at, Cause::Referred),
            }
            Ok(!self.fates[at].due.is_empty())
        })
    }

    /// Without a foreign key, nothing shows that an order's lines would go into the order that has
    /// its id now.
    fn check_taken_keys(&self, later: &Later, schema: &Schema) -> Result<()> {
        let deleted = self.changes.all.iter().filter(|it| it.op() == Op::Delete);
        let taken = deleted.filter(|it| later.of(&it.id).is_replaced());
        let returning = self.due().filter(|it| it.1.op() == Op::Delete);
        let returning = BTreeSet::from_iter(returning.map(|it| &it.1.table.name));
        for one in BTreeSet::from_iter(taken.map(|it| &it.table.name)) {
            for other in returning.iter().filter(|it| **it != one) {
                let joins = |key: &ForeignKey| {
                    [(one, *other), (other, one)].contains(&(&key.parent.name, &key.child.name))
                };
                ensure!(
                    schema.keys.iter().any(joins),
                    "later rows of {one} have taken the keys of rows that it deleted, so those of \
                     {other} could refer to the wrong rows; name the safe tables with --table"
                );
            }
        }
        Ok(())
    }
}

/// One change by itself. `has_deletes` says whether the commit deleted any row of its table.
fn judge(change: &Change, later: &Later, schema: &Schema, has_deletes: bool) -> Fate {
    let (touches, table, changed) = (later.of(&change.id), &change.table, change.changed());
    let open = Vec::from_iter(changed.iter().copied().filter(|at| !touches.put_back.contains(at)));
    let is_converted = |at: &usize| later.is_converted(&table.name, *at);
    let cause = match change.op() {
        _ if open.is_empty() => return Fate::default(),
        Op::Insert if touches.is_replaced() && touches.is_gone => {
            if !(touches.may_have_moved || has_deletes) {
                return Fate::default();
            }
            Cause::Deleted
        }
        Op::Update if touches.is_replaced() && touches.is_gone => Cause::Deleted,
        _ if touches.is_replaced() => Cause::Changed,
        Op::Insert if touches.has_any_column() => Cause::Changed,
        Op::Delete if open.iter().any(is_converted) => Cause::Changed,
        Op::Insert | Op::Delete => return Fate { due: open, left: Vec::new() },
        Op::Update if touches.has_any_column() && must_be_whole(change, schema) => Cause::Changed,
        Op::Update => {
            let (kept, mut due): (Vec<_>, _) =
                open.into_iter().partition(|at| touches.has_column(*at) || is_converted(at));
            let doubted = if touches.may_be_replaced() { std::mem::take(&mut due) } else { vec![] };
            let mut left = vec![(Cause::Changed, kept), (Cause::Replaced, doubted)];
            left.retain(|(_, columns)| !columns.is_empty());
            return Fate { due, left };
        }
    };
    Fate { due: Vec::new(), left: vec![(cause, open)] }
}

/// Whether an updated row goes back only if nothing in it has changed since. With another unique
/// value it may be another thing under the same id, as in a reloaded table. And a generated column of
/// a foreign key could get a value that it never had.
fn must_be_whole(change: &Change, schema: &Schema) -> bool {
    let has_generated = |key: &ForeignKey| {
        [(&key.parent, &key.parent_columns), (&key.child, &key.child_columns)].iter().any(
            |(table, columns)| table.name == change.table.name && places(table, columns).is_none(),
        )
    };
    change.changed().iter().any(|at| change.table.in_unique.contains(at))
        || schema.keys.iter().any(has_generated)
}
