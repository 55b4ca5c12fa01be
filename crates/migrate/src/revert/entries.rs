//! Checks what an undo does to virtual tables, which only their triggers can put back.
//!
//! A virtual table's stored rows are the nodes of an index, and mean nothing one by one. But they show
//! which *entries* may have changed: the texts of a full-text table, or the boxes of an R-tree.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, ensure};
use fencepost_client::{Row, Value};
use fencepost_dbfile::words::{quoted, tokens};
use rusqlite::Connection;

use super::change::{Commit, Past};
use super::schema::Schema;
use super::state::State;
use super::table::{Values, digest, each_row, first_row};

/// By the names of the virtual tables whose stored rows have changed.
#[derive(Default)]
pub struct Touched(BTreeMap<String, Traces>);

#[derive(Default)]
struct Traces {
    rowids: BTreeSet<i64>,
    /// An R-tree's nodes, old and new.
    nodes: Vec<Vec<u8>>,
}

impl Touched {
    pub fn note(&mut self, owner: &str, row: &Row) {
        let traces = self.0.entry(owner.into()).or_default();
        match &*row.table[owner.len()..].to_ascii_lowercase() {
            "_content" | "_docsize" | "_rowid" => {
                traces.rowids.extend(row.key.values[0].as_integer())
            }
            "_node" => {
                for node in row.before.iter().chain(&row.after) {
                    if let Some(Value::Blob(data)) = node.get("data") {
                        traces.nodes.push(data.clone());
                    }
                }
            }
            _ => {}
        }
    }

    pub fn tables(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    RTree,
    /// A full-text table that stores its texts.
    Texts,
    /// One that only indexes texts. Its entries have no values.
    Index,
}

struct Virtual<'a> {
    name: &'a str,
    kind: Kind,
    schema: &'a Schema,
}

/// By rowid, an entry's values in two states.
type Differences = BTreeMap<i64, [Option<Vec<Value>>; 2]>;

impl<'a> Virtual<'a> {
    fn new(name: &'a str, schema: &'a Schema) -> Self {
        let has = |suffix| schema.owner_of(&format!("{name}_{suffix}")).is_some();
        let kind = match () {
            () if has("node") => Kind::RTree,
            () if has("content") => Kind::Texts,
            () => Kind::Index,
        };
        Self { name, kind, schema }
    }

    fn stored(&self, suffix: &str) -> String {
        quoted(&format!("{}_{suffix}", self.name))
    }

    /// Of the entries that any of `touched` points to, those that differ between two states.
    fn compare(&self, touched: &[&Touched], states: [&Connection; 2]) -> Result<Differences> {
        let mut rowids = BTreeSet::new();
        for traces in touched.iter().filter_map(|it| it.0.get(self.name)) {
            rowids.extend(&traces.rowids);
            for node in &traces.nodes {
                rowids.extend(self.cells(states[0], node)?);
            }
        }
        let sql = match self.kind {
            Kind::RTree => format!("SELECT * FROM {} WHERE rowid = ?", quoted(self.name)),
            Kind::Texts => format!("SELECT * FROM {} WHERE rowid = ?", self.stored("content")),
            Kind::Index => format!("SELECT rowid FROM {} WHERE rowid = ?", self.stored("docsize")),
        };
        let mut differences = Differences::new();
        for rowid in rowids {
            let [old, new] = states.map(|db| first_row(db, &sql, &[Value::Integer(rowid)]));
            let sides = [old?, new?];
            differences.extend((sides[0] != sides[1]).then_some((rowid, sides)));
        }
        Ok(differences)
    }

    /// A node counts its cells in its third and fourth byte. Each is a rowid of eight bytes, and
    /// coordinates of four.
    fn cells(&self, db: &Connection, node: &[u8]) -> Result<Vec<i64>> {
        let columns = |table: String| {
            anyhow::Ok(db.prepare_cached(&format!("SELECT * FROM {table}"))?.column_count())
        };
        // The table `_rowid` has two columns of its own, and those that are no coordinates.
        let coordinates = columns(quoted(self.name))? + 1 - columns(self.stored("rowid"))?;
        let Some(([_, _, high, low], cells)) = node.split_first_chunk() else { return Ok(vec![]) };
        let cells =
            cells.chunks(8 + 4 * coordinates).take(u16::from_be_bytes([*high, *low]).into());
        Ok(cells.filter_map(|cell| cell.first_chunk().copied().map(i64::from_be_bytes)).collect())
    }

    /// For each value, how many more entries have it in the second state. Triggers often let a
    /// full-text table choose its rowids, so a text that comes back may have another.
    fn balance<'b>(
        &self,
        differences: impl Iterator<Item = &'b [Option<Vec<Value>>; 2]>,
    ) -> HashMap<Values, i64> {
        let (mut balance, skipped) = (HashMap::new(), usize::from(self.kind == Kind::Texts));
        for (entry, sign) in differences.flat_map(|sides| sides.iter().zip([-1, 1])) {
            if let Some(values) = entry {
                *balance.entry(Values(values[skipped..].into())).or_default() += sign;
            }
        }
        balance.retain(|_, count| *count != 0);
        balance
    }

    /// How many entries the commit's triggers may have given other rowids. They do so only where the
    /// virtual table chooses those, or where they follow a hidden rowid, which `REPLACE` changes.
    fn moves_max(&self, commit: &Commit) -> usize {
        let written = commit.changes.written.iter().filter(|(table, _)| {
            let is_hidden = self.schema.find(table).is_some_and(|it| it.hidden_rowid.is_some());
            self.schema.triggers_on(table).any(|it| {
                it.leaves_rowid_to(self.name)
                    || is_hidden && it.writes.iter().any(|it| it == self.name)
            })
        });
        written.map(|(_, rows)| rows).sum()
    }

    /// Those of an FTS5 table, such as its rank. SQLite itself sets the version.
    fn settings(&self, db: &Connection) -> Result<Option<Vec<Value>>> {
        if self.schema.owner_of(&format!("{}_config", self.name)).is_none() {
            return Ok(None);
        }
        let all = "group_concat(quote(k) || quote(v) ORDER BY k)";
        first_row(
            db,
            &format!("SELECT {all} FROM {} WHERE k != 'version'", self.stored("config")),
            &[],
        )
    }

    /// A sum over all that a full-text index knows of its words. It reads the whole index.
    fn words(&self, db: &Connection) -> Result<u64> {
        let (name, sql) = (quoted(self.name), &self.schema.virtual_tables[self.name]);
        // FTS4 lists its words without their rowids.
        let (reader, rowids) = match tokens(sql).any(|it| it.eq_ignore_ascii_case("fts5")) {
            true => (format!("fts5vocab(main, {name}, instance)"), "NULL".into()),
            false => {
                let word = r#"'"' || replace(w.term, '"', ' ') || '"'"#;
                let rowids =
                    format!("SELECT group_concat(docid) FROM {name} WHERE {name} MATCH {word}");
                (format!("fts4aux(main, {name})"), rowids)
            }
        };
        let (table, mut sum) = (quoted(&format!("fencepost words of {}", self.name)), 0u64);
        db.execute_batch(&format!(
            "CREATE VIRTUAL TABLE IF NOT EXISTS temp.{table} USING {reader}"
        ))?;
        each_row(db, &format!("SELECT *, ({rowids}) FROM temp.{table} w"), &[], |row| {
            let mix = |all: u64, value| digest(&Value::Integer((all ^ digest(value)) as i64));
            sum = sum.wrapping_add(row.iter().fold(0, mix));
            Ok(true)
        })?;
        Ok(sum)
    }
}

/// Fails unless the whole undo, made right after the commit, has put its virtual tables back.
/// That shows that the triggers take back all that the commit did to them.
pub fn check_is_back(
    commit: &Commit,
    past: &Past,
    undone: &Connection,
    touched: &Touched,
) -> Result<()> {
    for name in commit.virtual_tables() {
        let (table, before) = (Virtual::new(name, &past.after.schema), &past.before.db);
        let differences = table.compare(&[&commit.changes.touched, touched], [before, undone])?;
        let by_undo = table.compare(&[touched], [&past.after.db, undone])?;
        let still_moved = differences
            .iter()
            .filter(|(rowid, [_, now])| now.is_some() && !by_undo.contains_key(rowid));
        ensure!(
            table.balance(differences.values()).is_empty()
                && still_moved.count() <= table.moves_max(commit)
                && table.settings(before)? == table.settings(undone)?
                && (table.kind != Kind::Index || table.words(before)? == table.words(undone)?),
            "it changed the virtual table {name}, and no trigger puts that back; name the other \
             tables with --table"
        );
    }
    Ok(())
}

/// Fails unless each entry that the undo has changed goes back from what the commit made it to what
/// it was.
pub fn check_only_takes_back(
    (commit, past): (&Commit, &Past),
    head: &State,
    undone: &Connection,
    touched: &Touched,
) -> Result<()> {
    for name in touched.tables() {
        let table = Virtual::new(name, &head.schema);
        let by_undo = table.compare(&[touched], [&head.db, undone])?;
        let by_commit =
            table.compare(&[&commit.changes.touched], [&past.before.db, &past.after.db])?;
        // An entry may have other columns that have changed since.
        let is_by_column =
            |rowid: &i64, sides: &[Option<Vec<Value>>; 2]| match (by_commit.get(rowid), sides) {
                (Some([Some(before), Some(after)]), [Some(old), Some(new)]) => {
                    let mut columns = (0..old.len()).filter(|at| old[*at] != new[*at]);
                    columns.all(|at| (after.get(at), before.get(at)) == (old.get(at), new.get(at)))
                }
                _ => false,
            };
        let others = by_undo.iter().filter(|(rowid, sides)| !is_by_column(rowid, sides));
        let made = table.balance(by_commit.values());
        let takes_back = |(values, count): (Values, i64)| {
            made.get(&values).is_some_and(|made| made * count < 0 && made.abs() >= count.abs())
        };
        ensure!(
            table.balance(others.map(|(_, sides)| sides)).into_iter().all(takes_back),
            "a trigger would change rows of the virtual table {name} that are not as the commit left \
             them"
        );
    }
    Ok(())
}

/// Fails if other triggers fill the commit's virtual tables by now, as [`check_is_back`] then says
/// nothing of them.
pub fn check_triggers(commit: &Commit, then: &Schema, now: &Schema) -> Result<()> {
    for name in commit.virtual_tables() {
        let [old, new] = [then, now].map(|schema| {
            Vec::from_iter(
                schema.triggers.iter().filter(|it| it.writes.iter().any(|it| it == name)),
            )
        });
        ensure!(
            then.virtual_tables.get(name) == now.virtual_tables.get(name)
                && old.iter().all(|old| new.iter().any(|new| new.is_like(old)))
                && new.iter().all(|new| old.iter().any(|old| old.is_like(new))),
            "the virtual table {name}, or a trigger that fills it, has been redefined since; name \
             the other tables with --table"
        );
    }
    Ok(())
}
