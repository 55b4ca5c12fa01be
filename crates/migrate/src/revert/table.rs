//! A table's columns and keys, and the SQL that finds one of its rows.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use anyhow::{Context, Result};
use fencepost_client::{Record, Row, Value};
use fencepost_dbfile::words::{quoted, tokens};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Params, params_from_iter};

use super::schema::query;

/// Values that can be a map's key. They are equal if they are stored alike.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Values(pub Vec<Value>);

impl Hash for Values {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().for_each(|value| state.write_u64(digest(value)));
    }
}

/// A row's table and key. As in feeds, a key that is missing or holds a NULL ends in the rowid.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RowId {
    pub table: Arc<str>,
    pub key: Values,
}

impl RowId {
    pub fn of(row: &Row) -> Self {
        Self { table: row.table.clone(), key: Values(row.key.values.clone()) }
    }
}

pub struct Table {
    pub name: Arc<str>,
    pub sql: String,
    /// Its first page, which it keeps when it is renamed.
    pub root: u32,
    /// Those that are not generated. A column's *place* is that in this list.
    pub columns: Vec<String>,
    pub all_columns: Vec<String>,
    /// The primary key's columns.
    pub key: Vec<String>,
    /// A name for the rowid, if it has one that is not its primary key.
    pub hidden_rowid: Option<&'static str>,
    /// Whether SQLite may give a deleted row's key to a new row.
    pub reuses_keys: bool,
    /// The places of the columns in any unique index.
    pub in_unique: Vec<usize>,
    /// Those of each unique index on plain columns that has all rows, other than the primary key.
    pub other_keys: Vec<Vec<usize>>,
    /// What makes a write fail where a constraint's own rule would replace a row, or skip one.
    /// Elsewhere it would only override the rules of the triggers' statements.
    pub or_abort: &'static str,
}

impl Table {
    pub fn read(db: &Connection, name: String, sql: String, root: u32) -> Result<Self> {
        let columns = "SELECT name, hidden, pk FROM pragma_table_xinfo(?)";
        let mut all = query::<(String, i64, i64)>(db, columns, [&name])?;
        let all_columns = Vec::from_iter(all.iter().map(|it| it.0.clone()));
        let columns = Vec::from_iter(all.iter().filter(|it| it.1 == 0).map(|it| it.0.clone()));
        all.sort_by_key(|it| it.2);
        let key = Vec::from_iter(all.into_iter().filter(|it| it.2 > 0).map(|it| it.0));
        let (mut in_unique, mut other_keys, mut has_key_index) = (Vec::new(), Vec::new(), false);
        let mut has_rowid = true;
        let unique = "SELECT name, origin = 'pk', partial FROM pragma_index_list(?) WHERE `unique`";
        for (index, is_key, is_partial) in query::<(String, bool, bool)>(db, unique, [&name])? {
            let terms = "SELECT name, key, cid FROM pragma_index_xinfo(?)";
            let terms = query::<(Option<String>, bool, i64)>(db, terms, [index])?;
            has_key_index |= is_key;
            has_rowid &= terms.iter().any(|term| term.2 == -1);
            let place =
                |name: &Option<String>| columns.iter().position(|it| Some(it) == name.as_ref());
            let places = Vec::from_iter(terms.iter().filter(|it| it.1).map(|it| place(&it.0)));
            in_unique.extend(places.iter().flatten());
            other_keys.extend(Option::from_iter(places).filter(|_| !is_key && !is_partial));
        }
        let has = |word: &str| tokens(&sql).any(|it| it.eq_ignore_ascii_case(word));
        let is_free = |it: &&str| !all_columns.iter().any(|name| name.eq_ignore_ascii_case(it));
        let is_hidden = has_rowid && (key.is_empty() || has_key_index);
        let hidden_rowid =
            ["rowid", "_rowid_", "oid"].into_iter().filter(|_| is_hidden).find(is_free);
        let reuses_keys = !has_key_index && !has("AUTOINCREMENT");
        let (name, or_abort) = (name.into(), if has("CONFLICT") { "OR ABORT" } else { "" });
        Ok(Self {
            name,
            sql,
            root,
            columns,
            all_columns,
            key,
            hidden_rowid,
            reuses_keys,
            in_unique,
            other_keys,
            or_abort,
        })
    }

    /// `None` for a generated column.
    pub fn place(&self, column: &str) -> Option<usize> {
        self.columns.iter().position(|it| it.eq_ignore_ascii_case(column))
    }

    /// A feed's row by the places of its columns. One that the row lacks is NULL.
    pub fn arrange<'a>(&'a self, record: &'a Record) -> impl Iterator<Item = &'a Value> {
        self.columns.iter().enumerate().map(|(at, name)| match record.columns.get(at) {
            Some(column) if column.name == *name => &record.values[at],
            _ => record.get(name).unwrap_or(&Value::Null),
        })
    }

    /// Whether only its rowid tells the row from others, which a `VACUUM` or a rebuild may change.
    pub fn is_loose(&self, row: &RowId) -> bool {
        row.key.0.len() > self.key.len()
    }

    /// A condition that only this row of `alias` meets, and its arguments, which are numbered from 1.
    pub fn matches<'a>(&self, alias: &str, row: &'a RowId) -> Result<(String, &'a [Value])> {
        if self.is_loose(row) {
            let why = || format!("SQL cannot name a row of {} that has no primary key", self.name);
            let rowid = self.hidden_rowid.with_context(why)?;
            return Ok((format!("{alias}.{rowid} = ?1"), &row.key.0[self.key.len()..]));
        }
        // The key's index has either collation, and the second tells `tea` from `TEA`.
        let equal = |(column, number): (&String, usize)| {
            let equal = format!("{alias}.{} = ?{number}", quoted(column));
            format!("{equal} AND {equal} COLLATE BINARY")
        };
        Ok((Vec::from_iter(self.key.iter().zip(1..).map(equal)).join(" AND "), &row.key.0))
    }

    /// The terms whose values [`Table::row_id`] takes.
    pub fn key_terms(&self, alias: &str) -> Vec<String> {
        let names = self.key.iter().map(|it| quoted(it)).chain(self.hidden_rowid.map(Into::into));
        names.map(|name| format!("{alias}.{name}")).collect()
    }

    pub fn row_id(&self, mut values: Vec<Value>) -> RowId {
        if !self.key.is_empty() && !values.contains(&Value::Null) {
            values.truncate(self.key.len());
        }
        RowId { table: self.name.clone(), key: Values(values) }
    }

    /// The row that SQL finds by this key, which may be another if only its rowid counts.
    pub fn find(&self, db: &Connection, row: &RowId) -> Result<Option<RowId>> {
        let ((matches, key), terms) = (self.matches("t", row)?, self.key_terms("t").join(", "));
        let sql = format!("SELECT {terms} FROM {} t WHERE {matches}", quoted(&self.name));
        Ok(first_row(db, &sql, key)?.map(|values| self.row_id(values)))
    }

    /// These columns of a row, if it exists.
    pub fn select<T: AsRef<str>>(
        &self,
        db: &Connection,
        row: &RowId,
        columns: &[T],
    ) -> Result<Option<Vec<Value>>> {
        let ((matches, key), list) = (self.matches("t", row)?, list(columns));
        first_row(db, &format!("SELECT {list} FROM {} t WHERE {matches}", quoted(&self.name)), key)
    }
}

pub fn list<T: AsRef<str>>(columns: &[T]) -> String {
    Vec::from_iter(columns.iter().map(|it| quoted(it.as_ref()))).join(", ")
}

pub fn arguments<'a>(values: impl IntoIterator<Item = &'a Value>) -> impl Params {
    params_from_iter(values.into_iter().map(|value| match value {
        Value::Null => ValueRef::Null,
        Value::Integer(number) => ValueRef::Integer(*number),
        Value::Real(number) => ValueRef::Real(*number),
        Value::Text(text) => ValueRef::Text(text.as_bytes()),
        Value::InvalidText(bytes) => ValueRef::Text(bytes),
        Value::Blob(bytes) => ValueRef::Blob(bytes),
    }))
}

/// Gives `take` each row of a query, for as long as it returns true.
pub fn each_row(
    db: &Connection,
    sql: &str,
    values: &[Value],
    mut take: impl FnMut(Vec<Value>) -> Result<bool>,
) -> Result<()> {
    let mut statement = db.prepare_cached(sql)?;
    let (count, mut rows) = (statement.column_count(), statement.query(arguments(values))?);
    while let Some(row) = rows.next()? {
        let value = |at| match row.get_ref_unwrap(at) {
            ValueRef::Null => Value::Null,
            ValueRef::Integer(number) => Value::Integer(number),
            ValueRef::Real(number) => Value::Real(number),
            ValueRef::Text(bytes) => String::from_utf8(bytes.into())
                .map_or_else(|error| Value::InvalidText(error.into_bytes()), Value::Text),
            ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
        };
        if !take((0..count).map(value).collect())? {
            break;
        }
    }
    Ok(())
}

pub fn first_row(db: &Connection, sql: &str, values: &[Value]) -> Result<Option<Vec<Value>>> {
    let mut first = None;
    each_row(db, sql, values, |row| Ok(first.replace(row).is_some()))?;
    Ok(first)
}

pub fn digest(value: &Value) -> u64 {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed;
    match value {
        Value::Null => 0,
        Value::Integer(number) => hash(&number.to_le_bytes(), 1),
        Value::Real(number) => hash(&number.to_le_bytes(), 2),
        Value::Text(text) => hash(text.as_bytes(), 3),
        Value::InvalidText(bytes) => hash(bytes, 3),
        Value::Blob(bytes) => hash(bytes, 4),
    }
}
