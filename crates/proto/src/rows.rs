//! Rows on the wire.

use std::sync::Arc;

use fencepost_core::rows as core;
use fencepost_core::{Error, Result};

use crate::value::Kind;
use crate::{
    AddedColumn, Column, Columns, Origin, Record, RenamedColumn, Row, Rows, SchemaChange, Value,
};

impl From<&core::Rows> for Rows {
    fn from(rows: &core::Rows) -> Self {
        let mut lists: Vec<Arc<[core::Column]>> = Vec::new();
        let mut record = |core::Record { columns, values }: &core::Record| {
            // Rows come table by table, so a list that was used before is among the last.
            let place = lists.iter().rposition(|list| Arc::ptr_eq(list, columns));
            let place = place.unwrap_or_else(|| {
                lists.push(columns.clone());
                lists.len() - 1
            });
            Record { columns: place as u32, values: values.iter().map(Into::into).collect() }
        };
        let changed = rows.rows.iter().map(|row| Row {
            table: row.table.to_string(),
            key: Some(record(&row.key)),
            before: row.before.as_ref().map(&mut record),
            after: row.after.as_ref().map(&mut record),
        });
        let changed = changed.collect();
        let column = |column: &core::Column| Column {
            name: column.name.clone(),
            declared_type: column.declared_type.clone(),
        };
        Self {
            origin: Origin::from(rows.origin).into(),
            schema: rows.schema.iter().cloned().map(Into::into).collect(),
            columns: lists
                .iter()
                .map(|list| Columns { columns: list.iter().map(column).collect() })
                .collect(),
            rows: changed,
        }
    }
}

impl TryFrom<Rows> for core::Rows {
    type Error = Error;

    fn try_from(rows: Rows) -> Result<Self> {
        let origin = rows.origin().into();
        let column = |Column { name, declared_type }| core::Column { name, declared_type };
        let lists: Vec<Arc<[_]>> = rows
            .columns
            .into_iter()
            .map(|list| list.columns.into_iter().map(column).collect())
            .collect();
        let misfit =
            || Error::Invalid("a row in the node's answer does not fit its columns".into());
        let record = |Record { columns, values }| -> Result<_> {
            let columns = lists.get(columns as usize).filter(|list| list.len() == values.len());
            let columns = columns.ok_or_else(misfit)?.clone();
            Ok(core::Record { columns, values: values.into_iter().map(Into::into).collect() })
        };
        let row = |row: Row| {
            Ok(core::Row {
                table: row.table.into(),
                key: record(row.key.ok_or_else(misfit)?)?,
                before: row.before.map(record).transpose()?,
                after: row.after.map(record).transpose()?,
            })
        };
        let schema = rows.schema.into_iter().map(Into::into).collect();
        Ok(Self { origin, schema, rows: rows.rows.into_iter().map(row).collect::<Result<_>>()? })
    }
}

impl From<core::SchemaChange> for SchemaChange {
    fn from(change: core::SchemaChange) -> Self {
        let core::SchemaChange { table, before, after, renamed_from, dropped_columns, .. } = change;
        let renamed = |(before, after)| RenamedColumn { before, after };
        let added = |(name, value)| AddedColumn { name, value: Some(Value::from(&value)) };
        let renamed_columns = change.renamed_columns.into_iter().map(renamed).collect();
        let added_columns = change.added_columns.into_iter().map(added).collect();
        Self { table, before, after, renamed_from, dropped_columns, renamed_columns, added_columns }
    }
}

impl From<SchemaChange> for core::SchemaChange {
    fn from(change: SchemaChange) -> Self {
        let SchemaChange { table, before, after, renamed_from, dropped_columns, .. } = change;
        let renamed = |RenamedColumn { before, after }| (before, after);
        let added = |AddedColumn { name, value }| (name, value.unwrap_or_default().into());
        let renamed_columns = change.renamed_columns.into_iter().map(renamed).collect();
        let added_columns = change.added_columns.into_iter().map(added).collect();
        Self { table, before, after, renamed_from, dropped_columns, renamed_columns, added_columns }
    }
}

impl From<Option<core::Origin>> for Origin {
    fn from(origin: Option<core::Origin>) -> Self {
        match origin {
            None => Self::Transaction,
            Some(core::Origin::Import) => Self::Import,
            Some(core::Origin::Restore) => Self::Restore,
            Some(core::Origin::Migration) => Self::Migration,
            Some(core::Origin::Snapshot) => Self::Snapshot,
        }
    }
}

impl From<Origin> for Option<core::Origin> {
    fn from(origin: Origin) -> Self {
        match origin {
            Origin::Transaction => None,
            Origin::Import => Some(core::Origin::Import),
            Origin::Restore => Some(core::Origin::Restore),
            Origin::Migration => Some(core::Origin::Migration),
            Origin::Snapshot => Some(core::Origin::Snapshot),
        }
    }
}

impl From<&core::Value> for Value {
    fn from(value: &core::Value) -> Self {
        let kind = match value.clone() {
            core::Value::Null => None,
            core::Value::Integer(integer) => Some(Kind::Integer(integer)),
            core::Value::Real(real) => Some(Kind::Real(real)),
            core::Value::Text(text) => Some(Kind::Text(text)),
            core::Value::Blob(blob) => Some(Kind::Blob(blob.into())),
            core::Value::InvalidText(text) => Some(Kind::InvalidText(text.into())),
        };
        Self { kind }
    }
}

impl From<Value> for core::Value {
    fn from(value: Value) -> Self {
        match value.kind {
            None => Self::Null,
            Some(Kind::Integer(integer)) => Self::Integer(integer),
            Some(Kind::Real(real)) => Self::Real(real),
            Some(Kind::Text(text)) => Self::Text(text),
            Some(Kind::Blob(blob)) => Self::Blob(blob.into()),
            Some(Kind::InvalidText(text)) => Self::InvalidText(text.into()),
        }
    }
}
