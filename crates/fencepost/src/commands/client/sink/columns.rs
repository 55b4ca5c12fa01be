//! The Parquet type of each column of a table.
//!
//! SQLite lets any column hold any type, and readers of Parquet want one type in all files. So the
//! checkpoint remembers each column's type, and no value changes it. Only a new declaration does.

use std::borrow::Cow;

use fencepost::{Column, Record, Value};
use serde::{Deserialize, Serialize};

/// Every column that a table has had, in the order in which they first appeared.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Columns {
    pub key: Vec<Typed>,
    /// Those of `before` and `after`.
    pub row: Vec<Typed>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Typed {
    pub name: String,
    pub kind: Kind,
}

/// From the narrowest to the widest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Integer,
    Real,
    Text,
    Blob,
}

/// Adds the columns of these records that are new, and widens those that are declared wider.
pub fn learn<'a>(known: &mut Vec<Typed>, records: impl Iterator<Item = &'a Record> + Clone) {
    let mut declarations = Vec::<&[Column]>::new();
    for record in records.clone() {
        let is_same =
            |seen: &&[Column]| std::ptr::eq(*seen, &*record.columns) || **seen == *record.columns;
        if !declarations.iter().rev().any(is_same) {
            declarations.push(&record.columns);
        }
    }
    for column in declarations.into_iter().flatten() {
        let kinds = Kind::candidates(&column.declared_type);
        match (known.iter_mut().find(|it| it.name.eq_ignore_ascii_case(&column.name)), kinds) {
            // Readers cannot merge a column of blobs with one of numbers or of text.
            (Some(typed), [declared]) if *declared != Kind::Blob => {
                typed.kind = typed.kind.max(*declared)
            }
            (Some(_), _) => {}
            (None, _) => {
                let values = records.clone().filter_map(|record| record.get(&column.name));
                let fitting = kinds.iter().find(|kind| values.clone().all(|it| kind.holds(it)));
                known
                    .push(Typed { name: column.name.clone(), kind: *fitting.unwrap_or(&kinds[0]) });
            }
        }
    }
}

impl Kind {
    /// What a declared type may mean, the likeliest first. The first rules are SQLite's, of affinity.
    fn candidates(declared_type: &str) -> &'static [Self] {
        use Kind::{Blob, Integer, Real, Text};
        let declared = declared_type.to_ascii_uppercase();
        let has = |words: &[&str]| words.iter().any(|word| declared.contains(word));
        let rules: [(&[&str], &'static [Self]); 6] = [
            (&["INT"], &[Integer]),
            (&["CHAR", "CLOB", "TEXT"], &[Text]),
            (&["BLOB"], &[Blob]),
            (&["REAL", "FLOA", "DOUB", "DEC", "NUM", "MONEY"], &[Real]),
            (&["BOOL"], &[Integer]),
            (&["DATE", "TIME"], &[Text, Integer, Real]),
        ];
        // Whole numbers at first do not show that no fraction will come.
        let otherwise = &[Text, Real, Integer, Blob];
        rules.into_iter().find(|(words, _)| has(words)).map_or(otherwise, |(_, kinds)| kinds)
    }

    /// Whether a column of this kind gives the value back as it is.
    pub fn holds(self, value: &Value) -> bool {
        match (self, value) {
            (Self::Real, Value::Integer(integer)) => {
                integer.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS
            }
            (_, Value::Null)
            | (Self::Integer, Value::Integer(_))
            | (Self::Real, Value::Real(_))
            | (Self::Text, Value::Text(_))
            | (Self::Blob, Value::Blob(_)) => true,
            _ => false,
        }
    }

    /// What a column of this kind has for a value: the same in its own type, or else null.
    pub fn cast(self, value: &Value) -> Cow<'_, Value> {
        Cow::Owned(match (self, value) {
            (Self::Real, Value::Integer(integer)) => Value::Real(*integer as f64),
            (Self::Text | Self::Blob, Value::Integer(integer)) => Value::Text(integer.to_string()),
            (Self::Text | Self::Blob, Value::Real(real)) => Value::Text(format!("{real:?}")),
            (Self::Blob, _) => return Cow::Borrowed(value),
            _ if self.holds(value) => return Cow::Borrowed(value),
            _ => Value::Null,
        })
    }
}
