//! For `fencepost erase`: the full-text indexes and R-trees that may still hold a deleted row.

use std::path::Path;

use anyhow::Result;
use fencepost_dbfile::refill::{Comparison, Index};
use rusqlite::Connection;

/// What is wrong with each, and what to do about it. It changes the `copy` of their database.
pub fn find(copy: &Path, indexes: &[Index]) -> Result<Vec<String>> {
    let copy = Connection::open(copy)?;
    let describe = |Index { name, comparison }: &Index| {
        let unchecked = |why: &dyn std::fmt::Display| {
            format!(
                "the index {name:?} cannot be compared with its table ({why}); have its program \
                 make it anew, run VACUUM, and pass --trust-index {name:?}"
            )
        };
        match comparison.as_ref().map(|it| (surplus(&copy, it), it)) {
            Ok((Ok(0), _)) => None,
            Ok((Ok(count), Comparison { unit, remedy, .. })) => Some(format!(
                "the index {name:?} has {unit} that its table does not account for ({count} of \
                 them), as after an INSERT OR REPLACE there; {remedy}, and run VACUUM. If they \
                 belong there, as when its program adds rows of its own, pass --trust-index {name:?}"
            )),
            Ok((Err(error), _)) => Some(unchecked(&error)),
            Err(why) => Some(unchecked(why)),
        }
    };
    Ok(indexes.iter().filter_map(describe).collect())
}

/// The least that any way to fill the index leaves unexplained.
fn surplus(copy: &Connection, comparison: &Comparison) -> rusqlite::Result<i64> {
    copy.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF")?;
    copy.execute_batch(&comparison.note)?;
    let mut outcomes = Vec::new();
    for refill in &comparison.refills {
        let count = |()| copy.query_row(&comparison.surplus, [], |row| row.get(0));
        match copy.execute_batch(refill).and_then(count) {
            Ok(0) => return Ok(0),
            outcome => outcomes.push(outcome),
        }
    }
    let least = outcomes.into_iter().min_by_key(|it| it.as_ref().map_or(i64::MAX, |count| *count));
    least.expect("a comparison has a refill")
}
