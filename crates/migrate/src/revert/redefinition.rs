//! Whether a table is still the same one after a commit that changed the schema.
//!
//! A feed goes by names, and so does not show a rename if the same commit used the old name again.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Result, bail, ensure};
use fencepost_client::{Lsn, Value};
use fencepost_dbfile::words::quoted;

use super::history::Span;
use super::state::{Link, State};
use super::table::{RowId, Table, each_row, list};

/// So many rows show whether a table or a column holds what another did.
const SAMPLE_ROWS: usize = 256;

/// The rows that a commit changed in one table, with digests of their values before and after.
pub type Rows = HashMap<RowId, [Option<Vec<u64>>; 2]>;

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

/// Fails unless `table` has kept its name, its key, its columns and at least some of its rows. Gives the
/// places of the columns whose values the commit may have converted.
pub fn check(table: &Table, states: [&State; 2], rows: &Rows) -> Result<BTreeSet<usize>> {
    let [before, after] = states;
    let (name, lsn) = (&table.name, after.place.lsn);
    let renamed = || {
        format!("LSN {lsn} has since renamed or dropped the table {name}, or one of its columns")
    };
    let [Some(old), Some(new)] =
        states.map(|it| it.schema.find(name).filter(|it| it.name == *name))
    else {
        bail!(renamed());
    };
    ensure!(table.all_columns.iter().all(|it| new.all_columns.contains(it)), renamed());
    ensure!(new.key == table.key, "the table {name} has another primary key by now");
    if only_adds(states) {
        return Ok(BTreeSet::new());
    }
    let converted = converted(table, rows);

    // A table that has kept its first page may have been rebuilt too. If not, a column that is in
    // another place is another column, and the old one is still there under a new name.
    for (column, heir) in old.all_columns.iter().zip(&new.all_columns) {
        if old.root == new.root && column != heir && table.all_columns.contains(column) {
            let is_converted = table.place(column).is_some_and(|at| converted.contains(&at));
            let is_alike = sample(before, old, &[column])? == sample(after, new, &[heir])?;
            ensure!(!(is_alike || is_converted), renamed());
        }
    }

    // A row that only got another rowid is still there.
    let renumbered = rows.iter().filter(|(id, [old, _])| old.is_none() && table.is_loose(id));
    let deleted = rows.values().filter(|[_, new]| new.is_none()).count();
    let deleted = deleted.saturating_sub(renumbered.count());
    if let Some(heir) = new_name(old, states, deleted == 0 && converted.is_empty())? {
        bail!("the table {name} seems to have been renamed since, to {heir}");
    }
    let count = format!("SELECT count(*) FROM (SELECT 1 FROM {} LIMIT ?)", quoted(name));
    let count: i64 = before.db.query_one(&count, [deleted as i64 + 1], |row| row.get(0))?;
    ensure!(
        deleted == 0 || count > deleted as i64,
        "LSN {lsn} has since changed the schema and emptied the table {name}, so that may be another \
         table by now"
    );
    Ok(converted)
}

/// Whether new names and wider tables account for all that the commit did to the schema, whose version
/// rises with each statement. A rebuild may leave no other trace than that.
fn only_adds([before, after]: [&State; 2]) -> bool {
    let names = BTreeSet::from_iter(before.schema.declared.iter().map(|(name, _)| name));
    let is_table = |name: &str| after.schema.find(name).is_some();
    let others =
        after.schema.declared.iter().filter(|it| !is_table(&it.0) && !names.contains(&it.0));
    let tables = after.schema.tables.iter().filter(|new| {
        before
            .schema
            .find(&new.name)
            .is_none_or(|old| old.all_columns.len() < new.all_columns.len())
    });
    after.schema.version.wrapping_sub(before.schema.version) as usize
        == others.count() + tables.count()
}

/// The places of the columns in which a row has another value. Rows that no key pairs, as after a
/// `VACUUM`, show that only together: one value has gone, and another has come.
fn converted(table: &Table, rows: &Rows) -> BTreeSet<usize> {
    let is_converted = |at: &usize| {
        let mut balance = HashMap::<u64, i64>::new();
        for (id, sides) in rows {
            match sides {
                [Some(old), Some(new)] if old[*at] == new[*at] => {}
                [Some(_), Some(_)] if !table.is_loose(id) => return true,
                _ => sides.iter().zip([-1, 1]).for_each(|(side, sign)| {
                    side.iter().for_each(|it| *balance.entry(it[*at]).or_default() += sign);
                }),
            }
        }
        balance.values().any(|it| *it < 0) && balance.values().any(|it| *it > 0)
    };
    (0..table.columns.len()).filter(is_converted).collect()
}

/// The name under which the table may live on, while another has its old one. If that other `is_copy`
/// and has rows, they show that it is a rebuild.
fn new_name(old: &Table, states: [&State; 2], is_copy: bool) -> Result<Option<String>> {
    let [before, after] = states;
    let [old_list, new_list] =
        states.map(|it| Vec::from_iter(it.schema.tables.iter().map(|it| (&it.name, &it.sql))));
    // A renamed table keeps its first page, and SQLite quotes its name. A rebuild frees that page for
    // any new table. `VACUUM` shuffles the first pages, and keeps the order of the tables.
    let heir = after.schema.tables.iter().find(|it| it.root == old.root && it.name != old.name);
    let Some(heir) =
        heir.filter(|it| it.sql.starts_with("CREATE TABLE \"") && old_list != new_list)
    else {
        return Ok(None);
    };
    let shared = Vec::from_iter(old.columns.iter().filter(|it| heir.columns.contains(it)));
    let is_new = before.schema.find(&heir.name).is_none();
    let is_alike = heir.all_columns.starts_with(&old.all_columns)
        || is_new && shared.iter().any(|it| !old.key.contains(it));
    if !is_alike || shared.is_empty() {
        return Ok(None);
    }
    let rows = sample(before, old, &shared)?;
    let is_backup = is_new && is_copy && !rows.is_empty();
    Ok((!is_backup && rows == sample(after, heir, &shared)?).then(|| heir.name.to_string()))
}

fn sample(state: &State, table: &Table, columns: &[&String]) -> Result<Vec<Vec<Value>>> {
    let (columns, name, mut rows) = (list(columns), quoted(&table.name), Vec::new());
    let sql = format!("SELECT {columns} FROM {name} NOT INDEXED LIMIT {SAMPLE_ROWS}");
    each_row(&state.db, &sql, &[], |row| {
        rows.push(row);
        Ok(true)
    })?;
    Ok(rows)
}
