//! Whether a table is still the same one after a commit that changed the schema.
//!
//! A feed goes by names, and so does not show a rename if the same commit used the old name again.

use anyhow::{Result, bail, ensure};
use fencepost_client::Lsn;
use fencepost_dbfile::words::quoted;

use super::history::Span;
use super::state::{Link, State};
use super::table::Table;

/// The span's commits that changed the schema, the oldest first. It finds them by bisection.
pub fn find(link: &Link, span: &Span) -> Result<Vec<Lsn>> {
    let with_version = |lsn| anyhow::Ok((lsn, link.schema_version(&span.after.at(lsn))?));
    let mut ranges = vec![[with_version(span.after.lsn)?, with_version(span.last)?]];
    let mut found = Vec::new();
    while let Some([low, high]) = ranges.pop() {
        if low.1 == high.1 {
        } else if low.0.next() == high.0 {
            found.push(high.0);
        } else {
            let middle = with_version(Lsn(low.0.0.midpoint(high.0.0)))?;
            ranges.extend([[middle, high], [low, middle]]);
        }
    }
    Ok(found)
}

/// Fails unless `table` has kept its name, its key, its columns and at least some of its rows, of
/// which the commit `deleted` so many. Says whether it was rebuilt, which may have converted values.
pub fn check(table: &Table, [before, after]: [&State; 2], deleted: usize) -> Result<bool> {
    let (name, lsn) = (&table.name, after.place.lsn);
    let renamed = || {
        format!("LSN {lsn} has since renamed or dropped the table {name}, or one of its columns")
    };
    let [Some(old), Some(new)] =
        [before, after].map(|it| it.schema.find(name).filter(|it| it.name == *name))
    else {
        bail!(renamed());
    };
    let listed = |state: &State| {
        Vec::from_iter(state.schema.tables.iter().map(|it| (it.name.clone(), it.sql.clone())))
    };
    // `VACUUM` shuffles the first pages, and keeps the order of the tables.
    let (has_moved, are_all_alike) = (old.root != new.root, listed(before) == listed(after));
    // Only a rebuild can put columns in another order.
    let has_columns = match has_moved {
        true => table.all_columns.iter().all(|it| new.all_columns.contains(it)),
        false => new.all_columns.starts_with(&table.all_columns),
    };
    ensure!(has_columns, renamed());
    ensure!(new.key == table.key, "the table {name} has another primary key by now");

    let count = format!("SELECT count(*) FROM (SELECT 1 FROM {} LIMIT ?)", quoted(name));
    let rows: i64 = before.db.query_one(&count, [deleted as i64 + 1], |row| row.get(0))?;
    let heir = after.schema.tables.iter().find(|it| it.root == old.root);
    if let Some(heir) = heir.filter(|_| has_moved && !are_all_alike) {
        let is_new = before.schema.find(&heir.name).is_none();
        ensure!(
            !(heir.all_columns.starts_with(&old.all_columns) || is_new && rows == 0),
            "the table {name} seems to have been renamed since, to {}",
            heir.name
        );
    }
    ensure!(
        deleted == 0 || rows > deleted as i64,
        "LSN {lsn} has since changed the schema and emptied the table {name}, so that may be another \
         table by now"
    );
    // Without a key, a `VACUUM` too seems to give rows other values.
    Ok(has_moved && !(are_all_alike && table.key.is_empty()))
}
