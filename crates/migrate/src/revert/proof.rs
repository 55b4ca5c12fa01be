//! Checks that a sketch has changed what its plan says, and nothing else.
//!
//! The rows come from the pages that would be committed, and not from the statements. So whatever a
//! trigger, a constraint or a comparison has done unforeseen shows here, before anything is saved.

use anyhow::{Result, ensure};
use fencepost_client::Op;

use super::change::{Change, Changes};
use super::plan::Plan;
use super::references::places;
use super::state::{Sketch, State};
use super::ties::Ties;
use crate::Counts;

/// `done` has the rows that the sketch has changed. Gives their counts.
pub fn check_rows(plan: &Plan, done: &Changes) -> Result<Counts> {
    let (mut counts, mut is_meant) = (Counts::default(), vec![false; done.all.len()]);
    for (_, meant, columns) in plan.due() {
        let at =
            done.places.get(&meant.id).filter(|at| takes_back(&done.all[**at], meant, columns));
        ensure!(at.is_some(), "a row of {} would not be as it was", meant.table.name);
        at.into_iter().for_each(|at| is_meant[*at] = true);
    }
    for (change, is_meant) in done.all.iter().zip(is_meant) {
        ensure!(is_meant, "it would change a row of {} that it must keep", change.table.name);
        counts.count(change.op());
    }
    Ok(counts)
}

/// Whether `done` takes just these columns from the values that `meant` gave them to those before.
/// Its table may have more columns.
fn takes_back(done: &Change, meant: &Change, columns: &[usize]) -> bool {
    let is_undone = |&at: &usize| {
        done.table.place(&meant.table.columns[at]).is_some_and(|now| {
            [(&done.before, &meant.after), (&done.after, &meant.before)].iter().all(
                |(one, other)| one.as_ref().map(|it| &it[now]) == other.as_ref().map(|it| &it[at]),
            )
        })
    };
    columns.iter().all(is_undone)
        && (done.op() != Op::Update || done.changed().len() == columns.len())
}

/// Fails if a reference that has come back has no parent, or another than it had.
pub fn check_references(
    (changes, before, ties): (&Changes, &State, &Ties),
    (head, sketch): (&State, &Sketch),
    done: &Changes,
) -> Result<()> {
    for key in &head.schema.keys {
        let own = places(&key.child, &key.child_columns);
        let is_set = |it: &&Change| {
            it.table.name == key.child.name
                && own.as_ref().is_none_or(|own| it.changed().iter().any(|at| own.contains(at)))
        };
        for Change { id, .. } in done.all.iter().filter(is_set) {
            ensure!(
                key.reference(&sketch.db, id)?.is_none()
                    || key.parent_of(&sketch.db, id)?.is_some(),
                "FOREIGN KEY constraint failed: a row of {} would refer to none of {}",
                key.child.name,
                key.parent.name
            );
        }
    }
    for reference in &ties.references {
        let (key, id) = (&before.schema.keys[reference.key], &changes.all[reference.child].id);
        if done.places.contains_key(id)
            && key.reference(&sketch.db, id)? == key.reference(&before.db, id)?
        {
            let was_so = key.reference(&head.db, id)? == key.reference(&before.db, id)?;
            ensure!(
                was_so || key.parent_of(&sketch.db, id)?.as_ref() == Some(&reference.parent),
                "a row of {} would come back to the wrong row of {}",
                key.child.name,
                key.parent.name
            );
        }
    }
    Ok(())
}
