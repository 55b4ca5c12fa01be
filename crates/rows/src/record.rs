//! Records and their order, by <https://sqlite.org/fileformat.html#record_format>.

use std::{borrow::Cow, cmp::Ordering};

use fencepost_core::rows::Value;
use fencepost_dbfile::btree::varint;

/// How a database stores text.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Encoding {
    #[default]
    Utf8,
    Utf16Le,
    Utf16Be,
}

/// A value as it lies in a record.
#[derive(Clone, Copy)]
pub enum Field<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

/// The fields of a record. An item is `None` if the record is cut short or garbled there.
pub struct Fields<'a> {
    types: &'a [u8],
    body: &'a [u8],
}

/// How one column of a key is sorted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sorting {
    pub collation: Collation,
    pub is_descending: bool,
}

/// SQLite's own ways to compare text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Collation {
    Binary,
    NoCase,
    RightTrim,
}

impl<'a> Fields<'a> {
    pub fn of(record: &'a [u8]) -> Option<Self> {
        let mut rest = record;
        let (header, body) = record.split_at_checked(varint(&mut rest)?.try_into().ok()?)?;
        Some(Self { types: header.get(record.len() - rest.len()..)?, body })
    }

    /// How many the header lists.
    pub fn listed(&self) -> usize {
        self.types.iter().filter(|byte| **byte < 0x80).count()
    }

    /// Whether `record` holds its first `count` fields whole.
    pub fn has(record: &[u8], count: usize) -> bool {
        Fields::of(record).is_some_and(|fields| fields.take(count).flatten().count() == count)
    }

    /// The types and the bytes of the first `count` fields of `record`.
    pub fn prefix(record: &[u8], count: usize) -> Option<Vec<u8>> {
        let mut rest = Fields::of(record)?;
        let Fields { types, body } = rest;
        (0..count).try_for_each(|_| rest.next()?.map(drop))?;
        Some(
            [&types[..types.len() - rest.types.len()], &body[..body.len() - rest.body.len()]]
                .concat(),
        )
    }

    fn take_field(&mut self) -> Option<Field<'a>> {
        let serial_type = usize::try_from(varint(&mut self.types)?).ok()?;
        let length = match serial_type {
            0 | 8 | 9 => 0,
            1..=4 => serial_type,
            5 => 6,
            6 | 7 => 8,
            10 | 11 => return None,
            _ => (serial_type - 12) / 2,
        };
        let bytes = self.body.split_off(..length)?;
        Some(match serial_type {
            0 => Field::Null,
            1..=6 => {
                let sign = i64::from(bytes[0] as i8 >> 7);
                Field::Integer(bytes.iter().fold(sign, |sum, byte| sum << 8 | i64::from(*byte)))
            }
            7 => match f64::from_be_bytes(*bytes.first_chunk()?) {
                real if real.is_nan() => Field::Null,
                real => Field::Real(real),
            },
            8 | 9 => Field::Integer(serial_type as i64 - 8),
            _ if serial_type % 2 == 0 => Field::Blob(bytes),
            _ => Field::Text(bytes),
        })
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Option<Field<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.types.is_empty()).then(|| self.take_field())
    }
}

impl Field<'_> {
    pub fn value(self, encoding: Encoding) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Integer(integer) => Value::Integer(integer),
            Self::Real(real) => Value::Real(real),
            Self::Text(text) => {
                encoding.decode(text).map_or_else(|| Value::InvalidText(text.into()), Value::Text)
            }
            Self::Blob(blob) => Value::Blob(blob.into()),
        }
    }

    fn class(self) -> u8 {
        match self {
            Self::Null => 0,
            Self::Integer(_) | Self::Real(_) => 1,
            Self::Text(_) => 2,
            Self::Blob(_) => 3,
        }
    }

    fn compare(self, other: Self, collation: Collation, encoding: Encoding) -> Ordering {
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => a.cmp(&b),
            (Self::Real(a), Self::Real(b)) => a.partial_cmp(&b).unwrap_or(Ordering::Equal),
            // Neither type holds all of the other's values.
            (Self::Integer(a), Self::Real(b)) => i128::from(a)
                .cmp(&(b as i128))
                .then_with(|| 0.0.partial_cmp(&b.fract()).unwrap_or(Ordering::Equal)),
            (Self::Real(_), Self::Integer(_)) => other.compare(self, collation, encoding).reverse(),
            (Self::Text(a), Self::Text(b)) => collation.compare(a, b, encoding),
            (Self::Blob(a), Self::Blob(b)) => a.cmp(b),
            _ => self.class().cmp(&other.class()),
        }
    }
}

/// Compares the keys with which two records start. `None` if either has no whole key.
pub fn compare(a: &[u8], b: &[u8], key: &[Sorting], encoding: Encoding) -> Option<Ordering> {
    let (mut a, mut b) = (Fields::of(a)?, Fields::of(b)?);
    for sorting in key {
        match a.next()??.compare(b.next()??, sorting.collation, encoding) {
            Ordering::Equal => {}
            order if sorting.is_descending => return Some(order.reverse()),
            order => return Some(order),
        }
    }
    Some(Ordering::Equal)
}

impl Collation {
    pub fn named(name: &str) -> Option<Self> {
        match name.to_ascii_uppercase().as_str() {
            "BINARY" => Some(Self::Binary),
            "NOCASE" => Some(Self::NoCase),
            "RTRIM" => Some(Self::RightTrim),
            _ => None,
        }
    }

    /// Only `BINARY` compares the stored bytes. SQLite gives the others UTF-8.
    fn compare(self, a: &[u8], b: &[u8], encoding: Encoding) -> Ordering {
        if self == Self::Binary {
            return a.cmp(b);
        }
        let (a, b) = (encoding.to_utf8(a), encoding.to_utf8(b));
        if self == Self::RightTrim {
            let end = |text: &[u8]| text.iter().rposition(|c| *c != b' ').map_or(0, |at| at + 1);
            return a[..end(&a)].cmp(&b[..end(&b)]);
        }
        // `NOCASE` looks no further than a NUL.
        let pairs = a.iter().zip(b.iter()).take_while(|pair| *pair != (&0, &0));
        let mut orders = pairs.map(|(a, b)| a.to_ascii_lowercase().cmp(&b.to_ascii_lowercase()));
        orders.find(|order| order.is_ne()).unwrap_or(a.len().cmp(&b.len()))
    }
}

impl Encoding {
    /// As `PRAGMA encoding` spells it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Utf8 => "UTF-8",
            Self::Utf16Le => "UTF-16le",
            Self::Utf16Be => "UTF-16be",
        }
    }

    fn decode(self, text: &[u8]) -> Option<String> {
        match self {
            Self::Utf8 => str::from_utf8(text).ok().map(Into::into),
            _ if text.len() % 2 == 1 => None,
            _ => String::from_utf16(&self.units(text)).ok(),
        }
    }

    fn to_utf8(self, text: &[u8]) -> Cow<'_, [u8]> {
        match self {
            Self::Utf8 => text.into(),
            _ => String::from_utf16_lossy(&self.units(text)).into_bytes().into(),
        }
    }

    fn units(self, text: &[u8]) -> Vec<u16> {
        let unit = if self == Self::Utf16Le { u16::from_le_bytes } else { u16::from_be_bytes };
        text.as_chunks().0.iter().copied().map(unit).collect()
    }
}
