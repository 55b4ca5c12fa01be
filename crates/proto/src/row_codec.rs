//! Encodes and decodes a [`Rows`](crate::Rows) message without building one.
//!
//! The generated types would copy every name and value once more, for each subscriber of a sale.

use std::sync::Arc;

use fencepost_core::rows::{Column, Record, Row, Rows, Value};
use prost::Message;
use prost::encoding::{self, DecodeContext, WireType, decode_key, decode_varint, encode_key};

use crate::{Columns, Origin, SchemaChange};

/// Enough for a sale.
const USUAL_BYTES: usize = 2 << 10;

/// The bytes that the generated types would give.
pub fn encode_rows(rows: &Rows) -> Vec<u8> {
    let mut to = Vec::with_capacity(USUAL_BYTES);
    if rows.origin.is_some() {
        encoding::int32::encode(1, &Origin::from(rows.origin).into(), &mut to);
    }
    for change in &rows.schema {
        encoding::message::encode(2, &SchemaChange::from(change.clone()), &mut to);
    }
    // Rows come table by table, so a list that was used before is among the last.
    let place = |lists: &[&Arc<[Column]>], record: &Record| {
        lists.iter().rposition(|list| Arc::ptr_eq(list, &record.columns))
    };
    let (mut lists, mut places) = (Vec::new(), Vec::with_capacity(3 * rows.rows.len()));
    for (_, record) in rows.rows.iter().flat_map(records) {
        places.push(place(&lists, record).unwrap_or_else(|| {
            put_message(&mut to, 3, |to| record.columns.iter().for_each(|it| put_column(to, it)));
            lists.push(&record.columns);
            lists.len() - 1
        }) as u32);
    }
    let mut places = places.into_iter();
    for row in &rows.rows {
        put_message(&mut to, 4, |to| {
            put_name(to, 1, &row.table);
            for ((field, record), place) in records(row).zip(&mut places) {
                put_message(to, field, |to| put_record(to, place, &record.values));
            }
        });
    }
    to
}

/// Each with its field's number.
fn records(row: &Row) -> impl Iterator<Item = (u32, &Record)> {
    let all = (2..).zip([Some(&row.key), row.before.as_ref(), row.after.as_ref()]);
    all.filter_map(|(field, record)| Some((field, record?)))
}

fn put_column(to: &mut Vec<u8>, column: &Column) {
    put_message(to, 1, |to| {
        put_name(to, 1, &column.name);
        put_name(to, 2, &column.declared_type);
    });
}

fn put_record(to: &mut Vec<u8>, columns: u32, values: &[Value]) {
    if columns != 0 {
        encoding::uint32::encode(1, &columns, to);
    }
    for value in values {
        put_message(to, 2, |to| match value {
            Value::Null => {}
            Value::Integer(integer) => encoding::sint64::encode(1, integer, to),
            Value::Real(real) => encoding::double::encode(2, real, to),
            Value::Text(text) => encoding::string::encode(3, text, to),
            Value::Blob(blob) => encoding::bytes::encode(4, blob, to),
            Value::InvalidText(text) => encoding::bytes::encode(5, text, to),
        });
    }
}

fn put_name(to: &mut Vec<u8>, field: u32, name: &str) {
    if !name.is_empty() {
        put_message(to, field, |to| to.extend_from_slice(name.as_bytes()));
    }
}

/// It leaves one byte for the length, and moves the content in the rare case that this needs more.
fn put_message(to: &mut Vec<u8>, field: u32, put_content: impl FnOnce(&mut Vec<u8>)) {
    encode_key(field, WireType::LengthDelimited, to);
    let at = to.len();
    to.push(0);
    put_content(to);
    match to.len() - at - 1 {
        short @ ..0x80 => to[at] = short as u8,
        long => {
            let mut length = Vec::new();
            encoding::encode_varint(long as u64, &mut length);
            to.splice(at..=at, length);
        }
    }
}

/// Decodes the rows of one feed. Its commits mostly have the same columns, which they then share.
#[derive(Default)]
pub struct RowDecoder {
    /// Those of the last message, each with its encoding.
    lists: Vec<(Vec<u8>, Arc<[Column]>)>,
}

/// The value of one field.
enum Field<'a> {
    Number(u64),
    Fixed([u8; 8]),
    Bytes(&'a [u8]),
    /// No field that this release knows is of its type.
    Other,
}

impl RowDecoder {
    /// `None` if the message is malformed, or a row does not fit its columns.
    pub fn decode(&mut self, message: &[u8]) -> Option<Rows> {
        let (mut rows, mut lists, mut count) = (Rows::default(), 0, 0);
        each_field(message, |number, field| {
            match (number, field) {
                (1, Field::Number(origin)) => {
                    rows.origin = Origin::try_from(origin as i32).unwrap_or_default().into();
                }
                (2, Field::Bytes(it)) => rows.schema.push(SchemaChange::decode(it).ok()?.into()),
                (3, Field::Bytes(list)) => {
                    self.set_list(lists, list)?;
                    lists += 1;
                }
                (4, Field::Bytes(_)) => count += 1,
                (1..=4, _) => return None,
                _ => {}
            }
            Some(())
        })?;
        self.lists.truncate(lists);
        rows.rows.reserve_exact(count);
        each_field(message, |number, field| {
            if let (4, Field::Bytes(row)) = (number, field) {
                rows.rows.push(self.row(row, rows.rows.last())?);
            }
            Some(())
        })?;
        Some(rows)
    }

    fn set_list(&mut self, place: usize, message: &[u8]) -> Option<()> {
        if self.lists.get(place).is_none_or(|(known, _)| known != message) {
            let columns = Columns::decode(message).ok()?.columns.into_iter();
            let column = |crate::Column { name, declared_type }| Column { name, declared_type };
            self.lists.truncate(place);
            self.lists.push((message.into(), columns.map(column).collect()));
        }
        Some(())
    }

    fn row(&self, message: &[u8], last: Option<&Row>) -> Option<Row> {
        let (mut name, mut records) = (&[][..], [None, None, None]);
        each_field(message, |number, field| {
            match (number, field) {
                (1, Field::Bytes(text)) => name = text,
                (2..=4, Field::Bytes(it)) => records[number as usize - 2] = Some(self.record(it)?),
                (1..=4, _) => return None,
                _ => {}
            }
            Some(())
        })?;
        let table = match last.filter(|last| last.table.as_bytes() == name) {
            Some(last) => last.table.clone(),
            None => str::from_utf8(name).ok()?.into(),
        };
        let [key, before, after] = records;
        Some(Row { table, key: key?, before, after })
    }

    fn record(&self, message: &[u8]) -> Option<Record> {
        let (mut list, mut values) = (self.lists.first(), Vec::new());
        each_field(message, |number, field| {
            match (number, field) {
                (1, Field::Number(place)) => list = self.lists.get(usize::try_from(place).ok()?),
                (2, Field::Bytes(it)) => {
                    if values.is_empty() {
                        values.reserve_exact(list?.1.len());
                    }
                    values.push(value(it)?);
                }
                (1 | 2, _) => return None,
                _ => {}
            }
            Some(())
        })?;
        let (_, columns) = list.filter(|(_, columns)| columns.len() == values.len())?;
        Some(Record { columns: columns.clone(), values })
    }
}

fn value(message: &[u8]) -> Option<Value> {
    let mut value = Value::Null;
    each_field(message, |number, field| {
        value = match (number, field) {
            (1, Field::Number(zigzag)) => {
                Value::Integer((zigzag >> 1) as i64 ^ -(zigzag as i64 & 1))
            }
            (2, Field::Fixed(real)) => Value::Real(f64::from_le_bytes(real)),
            (3, Field::Bytes(text)) => Value::Text(str::from_utf8(text).ok()?.into()),
            (4, Field::Bytes(blob)) => Value::Blob(blob.into()),
            (5, Field::Bytes(text)) => Value::InvalidText(text.into()),
            (1..=5, _) => return None,
            _ => return Some(()),
        };
        Some(())
    })?;
    Some(value)
}

/// Stops at the first field that is malformed, or that `take` refuses.
#[inline]
fn each_field<'a>(
    mut message: &'a [u8],
    mut take: impl FnMut(u32, Field<'a>) -> Option<()>,
) -> Option<()> {
    while !message.is_empty() {
        let (number, field) = match *message {
            // Nearly all have one byte for their key, and one for their length.
            [key @ 8..0x80, length @ ..0x80, ..] if key & 7 == WireType::LengthDelimited as u8 => (
                (key >> 3).into(),
                Field::Bytes(&message.split_off(..2 + usize::from(length))?[2..]),
            ),
            _ => take_field(&mut message)?,
        };
        take(number, field)?;
    }
    Some(())
}

#[inline]
fn take_field<'a>(message: &mut &'a [u8]) -> Option<(u32, Field<'a>)> {
    let (number, wire_type) = decode_key(message).ok()?;
    let field = match wire_type {
        WireType::Varint => Field::Number(decode_varint(message).ok()?),
        WireType::SixtyFourBit => Field::Fixed(*message.split_off(..8)?.first_chunk()?),
        WireType::LengthDelimited => {
            let length = usize::try_from(decode_varint(message).ok()?).ok()?;
            Field::Bytes(message.split_off(..length)?)
        }
        other => {
            encoding::skip_field(other, number, message, DecodeContext::default()).ok()?;
            Field::Other
        }
    };
    Some((number, field))
}
