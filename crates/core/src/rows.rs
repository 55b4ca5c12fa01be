//! What a commit did to the tables of an SQLite database. Serialized, it is the feed's JSON.

use std::{collections::BTreeMap, sync::Arc};

use base64::{display::Base64Display, prelude::BASE64_STANDARD};
use serde::ser::{Serialize, SerializeStruct, Serializer};

/// One of SQLite's values.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "these are SQLite's storage classes")]
pub enum Value {
    #[default]
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
    /// Text that is not valid Unicode, as it was stored.
    InvalidText(Vec<u8>),
}

/// A column of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// As `CREATE TABLE` spells it.
    pub name: String,
    /// Such as `INTEGER`, or empty. Unless the table is `STRICT`, a value may have any other type.
    pub declared_type: String,
}

/// Values with their columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// In the table's order, or in a key's.
    pub columns: Arc<[Column]>,
    /// One for each column.
    pub values: Vec<Value>,
}

/// What happened to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "these are SQL's words")]
pub enum Op {
    Insert,
    Update,
    Delete,
}

/// One row that differs between the states before and after a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// The table's name.
    pub table: Arc<str>,
    /// The primary key, or the rowid in a table without one. An update never changes it.
    pub key: Record,
    /// `None` for an insert.
    pub before: Option<Record>,
    /// `None` for a delete.
    pub after: Option<Record>,
}

/// A table that a commit made, altered or dropped.
///
/// Apply it to a copy before the commit's rows, which leave out what it says.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct SchemaChange {
    /// The table's name.
    pub table: String,
    /// Its `CREATE TABLE` statement before the commit, if it existed.
    pub before: Option<String>,
    /// The same after the commit.
    pub after: Option<String>,
    /// Its name before the commit, if that was another.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub renamed_from: Option<String>,
    /// The columns that its rows lose.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub dropped_columns: Vec<String>,
    /// New names by old ones, for keys too.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub renamed_columns: BTreeMap<String, String>,
    /// The columns that its rows gain, each with the value that they all get.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub added_columns: BTreeMap<String, Value>,
}

/// What made a commit whose rows are not those of an ordinary transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Origin {
    /// A file was loaded.
    Import,
    /// A past state was made the head.
    Restore,
    /// Tables were altered or dropped, or their rows were moved.
    Migration,
    /// No commit at all: these are the rows that the volume had when the feed started.
    #[serde(skip_deserializing)]
    Snapshot,
}

/// The rows of one commit, or the next of them if there are many.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// `None` for an ordinary transaction. Every part of a commit has the same.
    pub origin: Option<Origin>,
    /// Only the first part of a commit has any.
    pub schema: Vec<SchemaChange>,
    /// Table by table, in an order in which they can be applied by key.
    pub rows: Vec<Row>,
}

impl Origin {
    /// The note of an import whose writer gave none.
    pub const IMPORT_NOTE: &str = "import";
    /// The note of a restore is this, and then the LSN.
    pub const RESTORE_NOTE: &str = "restore of LSN ";

    /// Its name in the public interface, and in the stored format.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Import => "import",
            Self::Restore => "restore",
            Self::Migration => "migration",
            Self::Snapshot => "snapshot",
        }
    }
}

impl std::str::FromStr for Origin {
    type Err = crate::Error;

    fn from_str(name: &str) -> crate::Result<Self> {
        let mut all = [Self::Import, Self::Restore, Self::Migration].into_iter();
        all.find(|origin| origin.as_str().eq_ignore_ascii_case(name)).ok_or_else(|| {
            crate::Error::Invalid("an origin is `import`, `restore` or `migration`".into())
        })
    }
}

/// Values are equal if they are stored alike, so -0.0 is not 0.0.
impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Null, Self::Null) => true,
            (Self::Integer(a), Self::Integer(b)) => a == b,
            (Self::Real(a), Self::Real(b)) => a.to_bits() == b.to_bits(),
            (Self::Text(a), Self::Text(b)) => a == b,
            (Self::Blob(a), Self::Blob(b)) | (Self::InvalidText(a), Self::InvalidText(b)) => a == b,
            _ => false,
        }
    }
}

impl Eq for Value {}

impl Value {
    /// The value, if it is an integer.
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }
}

impl Record {
    /// The value of a column. As in SQL, the name's letter case does not matter.
    pub fn get(&self, column: &str) -> Option<&Value> {
        self.iter().find(|(name, _)| name.eq_ignore_ascii_case(column)).map(|(_, value)| value)
    }

    /// Each column's name with its value.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.columns.iter().map(|column| column.name.as_str()).zip(&self.values)
    }
}

impl Op {
    /// Its name in the public interface.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Insert => "insert",
            Self::Update => "update",
            Self::Delete => "delete",
        }
    }
}

impl Row {
    /// What happened to it.
    pub fn op(&self) -> Op {
        match (&self.before, &self.after) {
            (None, _) => Op::Insert,
            (_, None) => Op::Delete,
            _ => Op::Update,
        }
    }

    /// Roughly the memory that it takes, or its JSON if that is more.
    pub fn weight_bytes(&self) -> usize {
        let weigh = |(name, value): (&str, &Value)| match value {
            Value::Text(text) => size_of::<Value>() + name.len() + text.len(),
            Value::Blob(blob) | Value::InvalidText(blob) => {
                size_of::<Value>() + name.len() + blob.len()
            }
            _ => size_of::<Value>() + name.len(),
        };
        let records = [&self.key].into_iter().chain(&self.before).chain(&self.after);
        size_of::<Self>()
            + self.table.len()
            + records.flat_map(Record::iter).map(weigh).sum::<usize>()
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => to.serialize_none(),
            Self::Integer(integer) => to.serialize_i64(*integer),
            // JSON has no number for these.
            Self::Real(f64::INFINITY) => to.collect_map([("real", "Infinity")]),
            Self::Real(f64::NEG_INFINITY) => to.collect_map([("real", "-Infinity")]),
            Self::Real(real) => to.serialize_f64(*real),
            Self::Text(text) => to.serialize_str(text),
            Self::Blob(blob) | Self::InvalidText(blob) => {
                let tag = if matches!(self, Self::Blob(_)) { "base64" } else { "text_base64" };
                let text = Base64Display::new(blob, &BASE64_STANDARD);
                to.collect_map([(tag, format_args!("{text}"))])
            }
        }
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.iter())
    }
}

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut row = to.serialize_struct("Row", 5)?;
        row.serialize_field("table", &self.table)?;
        row.serialize_field("op", self.op().as_str())?;
        row.serialize_field("key", &self.key)?;
        row.serialize_field("before", &self.before)?;
        row.serialize_field("after", &self.after)?;
        row.end()
    }
}
