//! A copy of tables that is kept by events alone, as docs/rows.md tells a consumer to.

use std::collections::BTreeMap;

use fencepost_core::rows::{Record, Rows, SchemaChange};

use crate::rig::shown;

/// Values as text, by their columns' names.
pub type Fields = BTreeMap<String, String>;

/// For each table its rows by key.
#[derive(Clone, Default)]
pub struct Copy(pub BTreeMap<String, BTreeMap<Fields, Fields>>);

impl Copy {
    pub fn apply(&mut self, parts: &[Rows]) {
        parts[0].schema.iter().for_each(|change| self.alter(change));
        for row in parts.iter().flat_map(|part| &part.rows) {
            let (table, key) = (self.0.get_mut(&*row.table).unwrap(), fields(&row.key));
            let [before, after] = [&row.before, &row.after].map(|row| row.as_ref().map(fields));
            assert!(before != after, "nothing changed in {key:.200?}");
            assert!(
                table.remove(&key) == before,
                "{}: {key:.200?} was not {before:.200?}",
                row.table
            );
            table.extend(after.map(|after| (key, after)));
        }
        for dropped in parts[0].schema.iter().filter(|change| change.after.is_none()) {
            assert!(self.0.remove(&dropped.table).unwrap().is_empty());
        }
    }

    fn alter(&mut self, change: &SchemaChange) {
        let rows = self.0.remove(change.renamed_from.as_ref().unwrap_or(&change.table));
        assert_eq!(rows.is_some(), change.before.is_some());
        let renamed = |fields: Fields| -> Fields {
            let kept =
                fields.into_iter().filter(|(name, _)| !change.dropped_columns.contains(name));
            let name = |old| change.renamed_columns.get(&old).cloned().unwrap_or(old);
            kept.map(|(old, value)| (name(old), value)).collect()
        };
        let added = change.added_columns.iter().map(|(name, value)| (name.clone(), shown(value)));
        let rows = rows.into_iter().flatten().map(|(key, row)| {
            (renamed(key), renamed(row).into_iter().chain(added.clone()).collect())
        });
        assert!(self.0.insert(change.table.clone(), rows.collect()).is_none());
    }

    pub fn assert_is(&self, expected: &Self) {
        assert_eq!(Vec::from_iter(self.0.keys()), Vec::from_iter(expected.0.keys()));
        for (name, rows) in &expected.0 {
            let odd = rows.iter().find(|(key, row)| self.0[name].get(*key) != Some(row));
            assert!(
                odd.is_none() && rows.len() == self.0[name].len(),
                "{name} differs: {odd:.300?}"
            );
        }
    }
}

fn fields(record: &Record) -> Fields {
    record.iter().map(|(name, value)| (name.into(), shown(value))).collect()
}
