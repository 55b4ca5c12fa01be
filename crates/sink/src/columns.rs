//! The Parquet type of each column of a table.
//!
//! SQLite lets any column hold any type, and readers of Parquet want one type in all files. So the
//! checkpoint remembers each column's type, which only widens: by a new declaration, by a
//! fraction among integers, which a sum must not miss, or by values that show it to hold no numbers.

use std::borrow::Cow;

use anyhow::{Result, ensure};
use fencepost_client::{Column, Record, Value};
use serde::{Deserialize, Serialize};

/// The way out of a target whose sums cannot be kept right.
pub const START_ANEW: &str = "start a new target, with --snapshot if the current rows are enough";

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
    /// Whether it has had an integer that readers would round if a later file had it as `Real`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_long: bool,
    /// False if an earlier release began it, until an audit. Its files may have null for some numbers,
    /// which a later event must not subtract, and long integers that nobody has noted.
    #[serde(default)]
    pub has_all_numbers: bool,
    /// Whether only its declaration speaks of numbers so far. Then any other value makes it `Text`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    awaits_number: bool,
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

impl Columns {
    /// Takes in those of files that have been moved to this table's folder.
    pub fn absorb(&mut self, other: Self) -> Result<()> {
        for (known, columns) in [(&mut self.key, other.key), (&mut self.row, other.row)] {
            for column in columns {
                let same = known.iter_mut().find(|it| it.name.eq_ignore_ascii_case(&column.name));
                let Some(same) = same else {
                    known.push(column);
                    continue;
                };
                ensure!(
                    (same.kind == Kind::Blob) == (column.kind == Kind::Blob),
                    "the column {} is a BLOB under only one of its table's spellings, so readers \
                     cannot join their files; {START_ANEW}",
                    column.name
                );
                ensure!(
                    same.name == column.name,
                    "the column {} is also spelt {} in its table's other folder, so some readers \
                     would give null for one of them; {START_ANEW}",
                    same.name,
                    column.name
                );
                same.kind = same.kind.max(column.kind);
            }
        }
        Ok(())
    }
}

/// Adds the columns of these records that are new, and widens those that need it.
pub fn learn<'a>(
    known: &mut Vec<Typed>,
    records: impl Iterator<Item = &'a Record> + Clone,
) -> Result<()> {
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
        let values = records.clone().filter_map(|record| record.get(&column.name));
        let place = known.iter().position(|it| it.name.eq_ignore_ascii_case(&column.name));
        let place = place.unwrap_or_else(|| {
            // Blobs overrule a declaration only here, as no column becomes `Blob` later.
            let mut choices = kinds.iter().chain([&Kind::Blob]);
            let fitting = choices.find(|kind| values.clone().all(|it| kind.holds(it)));
            let kind = *fitting.unwrap_or(&kinds[0]);
            known.push(Typed {
                awaits_number: kind <= Kind::Real,
                ..Typed::new(&column.name, kind)
            });
            known.len() - 1
        });
        known[place].admit(&column.declared_type, values.clone());
        known[place].widen(kinds, values)?;
    }
    Ok(())
}

impl Typed {
    pub fn new(name: &str, kind: Kind) -> Self {
        Self {
            name: name.into(),
            kind,
            has_long: false,
            has_all_numbers: true,
            awaits_number: false,
        }
    }

    /// What this column has for a value.
    pub fn cast<'a>(&self, value: &'a Value) -> Cow<'a, Value> {
        match (self.kind <= Kind::Real).then(|| number(value)).flatten() {
            Some(number) => Cow::Owned(self.kind.cast(&number).into_owned()),
            None => self.kind.cast(value),
        }
    }

    /// Becomes `Text` for values that are no numbers, unless they are strays among numbers. Those are
    /// null, so that sums still work, and give what SQLite's do.
    fn admit<'a>(
        &mut self,
        declared_type: &str,
        mut values: impl Iterator<Item = &'a Value> + Clone,
    ) {
        self.awaits_number = self.awaits_number && values.clone().all(|it| number(it).is_none());
        let is_no_number = |value: &Value| match value {
            Value::Null => false,
            Value::Text(text) if text.trim().is_empty() => false,
            _ => number(value).is_none(),
        };
        let may_widen = self.awaits_number || is_numeric_by_accident(declared_type);
        if self.kind <= Kind::Real && may_widen && values.any(is_no_number) {
            (self.kind, self.awaits_number) = (Kind::Text, false);
        }
    }

    fn widen<'a>(
        &mut self,
        declared: &[Kind],
        values: impl Iterator<Item = &'a Value> + Clone,
    ) -> Result<()> {
        let was_null = |value| number(value).is_some() && *self.kind.cast(value) == Value::Null;
        ensure!(
            self.has_all_numbers || !values.clone().any(was_null),
            "the column {} has a number of a kind that an earlier release wrote as null, and sums \
             may be wrong if its files have any; put back those that were moved away, so that the \
             next start can read them, or {START_ANEW}",
            self.name
        );
        let mut has_real = false;
        if self.kind == Kind::Integer {
            for number in values.filter_map(number) {
                self.has_long |= !Kind::Real.holds(&number);
                has_real |= matches!(number, Value::Real(_));
            }
        }
        let needed = match (declared, has_real, self.has_long || !self.has_all_numbers) {
            // Only text has both long integers and fractions exactly.
            ([Kind::Text], ..) | (_, true, true) => Kind::Text,
            ([Kind::Real], _, false) | (_, true, false) => Kind::Real,
            // Never `Blob`, which readers cannot merge with numbers or with text.
            _ => Kind::Integer,
        };
        self.kind = self.kind.max(needed);
        Ok(())
    }
}

/// A number, or the one that a text spells. SQLite's sums count both.
pub fn number(value: &Value) -> Option<Value> {
    match value {
        Value::Integer(_) | Value::Real(_) => Some(value.clone()),
        Value::Text(text) => {
            let real = || text.trim().parse().ok().filter(|it: &f64| it.is_finite());
            text.trim().parse().ok().map(Value::Integer).or_else(|| real().map(Value::Real))
        }
        _ => None,
    }
}

/// Whether SQLite's rules find a number's type in a name such as `POINT`, `ENUM` or `INT_OR_TEXT`.
fn is_numeric_by_accident(declared_type: &str) -> bool {
    const WORDS: &str = "SIGNED UNSIGNED BIG INT UINT INTEGER TINYINT SMALLINT MEDIUMINT BIGINT REAL \
        FLOAT DOUBLE PRECISION DEC DECIMAL NUM NUMBER NUMERIC MONEY SMALLMONEY BOOL BOOLEAN";
    let is_known = |word: &str| WORDS.split(' ').any(|known| known.eq_ignore_ascii_case(word));
    let mut words = declared_type.split(|c: char| !c.is_ascii_alphabetic());
    matches!(Kind::candidates(declared_type), [Kind::Integer | Kind::Real])
        && !words.all(|word| word.is_empty() || is_known(word))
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
    fn cast(self, value: &Value) -> Cow<'_, Value> {
        Cow::Owned(match (self, value) {
            (Self::Real, Value::Integer(integer)) => Value::Real(*integer as f64),
            (Self::Text | Self::Blob, Value::Integer(integer)) => Value::Text(integer.to_string()),
            (Self::Text | Self::Blob, Value::Real(real)) => Value::Text(format!("{real:?}")),
            (Self::Text, Value::Blob(bytes)) => {
                Value::Text(bytes.iter().map(|byte| format!("{byte:02X}")).collect())
            }
            (Self::Text, Value::InvalidText(bytes)) => {
                Value::Text(String::from_utf8_lossy(bytes).into())
            }
            (Self::Blob, _) => return Cow::Borrowed(value),
            _ if self.holds(value) => return Cow::Borrowed(value),
            _ => Value::Null,
        })
    }
}
