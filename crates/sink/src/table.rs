//! One table's changed rows as a Parquet file.
//!
//! It has the columns of the commit, and the groups `key`, `before` and `after` with the table's own.
//! A value that its column's type does not hold is also in `rescued_before` or `rescued_after`.

use std::{borrow::Cow, collections::BTreeMap, rc::Rc, sync::Arc};

use anyhow::Result;
use fencepost_client::{Event, Gap, Record, Row, Value};
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;
use serde::Serialize;

use super::columns::{Columns, Kind, Typed, learn};

/// A row, with the commit that changed it.
pub struct Change {
    pub commit: Rc<Event>,
    /// How many rows of that commit came before it.
    pub seq: u64,
    pub row: Row,
}

/// A column that every table has.
type Field = (&'static str, Kind, fn(&Change, &Columns) -> Value);
const TIME: &str = "time";
const FIELDS: [Field; 10] = [
    ("volume", Kind::Text, |it, _| Value::Text(it.commit.volume.to_string())),
    ("lsn", Kind::Integer, |it, _| Value::Integer(it.commit.head.lsn.0 as i64)),
    (TIME, Kind::Integer, |it, _| Value::Integer(it.commit.head.time.0 as i64)),
    ("note", Kind::Text, |it, _| Value::Text(it.commit.note.clone())),
    ("origin", Kind::Text, |it, _| {
        it.commit.rows.origin.map_or(Value::Null, |origin| Value::Text(origin.as_str().into()))
    }),
    ("op", Kind::Text, |it, _| Value::Text(it.row.op().as_str().into())),
    ("seq", Kind::Integer, |it, _| Value::Integer(it.seq as i64)),
    ("key_json", Kind::Text, |it, _| json(&it.row.key)),
    ("rescued_before", Kind::Text, |it, columns| rescued(it.row.before.as_ref(), columns)),
    ("rescued_after", Kind::Text, |it, columns| rescued(it.row.after.as_ref(), columns)),
];
/// Where the groups stand among those, for queries that take columns by position.
const GROUPS_AT: usize = 6;
/// DuckDB cannot read the members of a group if one has an empty name.
pub const NO_NAME: &str = "(no name)";

/// A column of the file.
struct Leaf<'a> {
    kind: Kind,
    /// Those that are not null.
    values: Vec<Cow<'a, Value>>,
    /// For each row, how many of the optional levels down to its value are present.
    levels: Vec<i16>,
}

/// Gives the file, and adds to `columns` what these rows show.
pub fn encode(changes: &[Change], columns: &mut Columns) -> Result<Vec<u8>> {
    let rows = || changes.iter().map(|change| &change.row);
    let keys = Vec::from_iter(rows().map(|row| Some(&row.key)));
    let before = Vec::from_iter(rows().map(|row| row.before.as_ref()));
    let after = Vec::from_iter(rows().map(|row| row.after.as_ref()));
    learn(&mut columns.key, keys.iter().flatten().copied())?;
    learn(&mut columns.row, after.iter().chain(&before).flatten().copied())?;

    let mut fields = Vec::new();
    for (name, kind, value) in FIELDS {
        let cells = changes.iter().map(|change| Some(Cow::Owned(value(change, columns))));
        fields.push(plain(name, kind, cells)?);
    }
    let groups = [
        group("key", &columns.key, &keys)?,
        group("before", &columns.row, &before)?,
        group("after", &columns.row, &after)?,
    ];
    fields.splice(GROUPS_AT..GROUPS_AT, groups);
    write(fields)
}

/// A file with one row, which tells of commits that were skipped.
pub fn encode_gap(gap: &Gap) -> Result<Vec<u8>> {
    let cells = [
        ("volume", Kind::Text, Value::Text(gap.volume.to_string())),
        ("first_lsn", Kind::Integer, Value::Integer(gap.first.0 as i64)),
        ("last_lsn", Kind::Integer, Value::Integer(gap.last.0 as i64)),
        (TIME, Kind::Integer, Value::Integer(gap.time.0 as i64)),
        ("reason", Kind::Text, Value::Text(gap.reason.clone())),
    ];
    let field = |(name, kind, value)| plain(name, kind, [Some(Cow::Owned(value))].into_iter());
    write(cells.into_iter().map(field).collect::<Result<_>>()?)
}

/// A column that is in no group.
fn plain<'a>(
    name: &str,
    kind: Kind,
    cells: impl Iterator<Item = Option<Cow<'a, Value>>>,
) -> Result<(Arc<Type>, Vec<Leaf<'a>>)> {
    let meaning = match name {
        TIME => Some(LogicalType::timestamp(true, TimeUnit::MICROS)),
        _ => meaning(kind),
    };
    Ok((field(name, kind, meaning)?, vec![Leaf::new(kind, cells, 0)]))
}

fn write(fields: Vec<(Arc<Type>, Vec<Leaf>)>) -> Result<Vec<u8>> {
    let (fields, leaves): (_, Vec<_>) = fields.into_iter().unzip();
    let schema = Type::group_type_builder("rows").with_fields(fields).build()?;
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    let mut writer =
        SerializedFileWriter::new(Vec::new(), schema.into(), properties.build().into())?;
    let mut row_group = writer.next_row_group()?;
    for leaf in leaves.into_iter().flatten() {
        let mut column = row_group.next_column()?.expect("the schema has a column for each leaf");
        leaf.write(&mut column)?;
        column.close()?;
    }
    row_group.close()?;
    Ok(writer.into_inner()?)
}

fn group<'a>(
    name: &str,
    columns: &[Typed],
    records: &[Option<&'a Record>],
) -> Result<(Arc<Type>, Vec<Leaf<'a>>)> {
    let (mut members, mut leaves) = (Vec::new(), Vec::new());
    for column @ Typed { name, kind, .. } in columns {
        let cell = |record: &'a Record| column.cast(record.get(name).unwrap_or(&Value::Null));
        members.push(field(if name.is_empty() { NO_NAME } else { name }, *kind, meaning(*kind))?);
        leaves.push(Leaf::new(*kind, records.iter().map(|record| record.map(cell)), 1));
    }
    let group = Type::group_type_builder(name).with_repetition(Repetition::OPTIONAL);
    Ok((Arc::new(group.with_fields(members).build()?), leaves))
}

/// The values that their columns do not hold, as the feed's JSON. Null if there is none.
fn rescued(record: Option<&Record>, columns: &Columns) -> Value {
    let misfits =
        BTreeMap::from_iter(columns.row.iter().filter_map(|Typed { name, kind, .. }| {
            Some((name, record?.get(name).filter(|value| !kind.holds(value))?))
        }));
    if misfits.is_empty() { Value::Null } else { json(&misfits) }
}

fn json(values: &impl Serialize) -> Value {
    Value::Text(serde_json::to_string(values).expect("every value has a form in JSON"))
}

fn meaning(kind: Kind) -> Option<LogicalType> {
    (kind == Kind::Text).then_some(LogicalType::String)
}

fn field(name: &str, kind: Kind, meaning: Option<LogicalType>) -> Result<Arc<Type>> {
    let physical = match kind {
        Kind::Integer => Physical::INT64,
        Kind::Real => Physical::DOUBLE,
        Kind::Text | Kind::Blob => Physical::BYTE_ARRAY,
    };
    let field = Type::primitive_type_builder(name, physical).with_logical_type(meaning);
    Ok(Arc::new(field.with_repetition(Repetition::OPTIONAL).build()?))
}

impl<'a> Leaf<'a> {
    /// A cell is `None` if its group is absent. `depth` counts the groups around the column.
    fn new(kind: Kind, cells: impl Iterator<Item = Option<Cow<'a, Value>>>, depth: i16) -> Self {
        let mut values = Vec::new();
        let level = |cell: Option<Cow<'a, Value>>| match cell {
            None => 0,
            Some(value) if *value == Value::Null => depth,
            Some(value) => {
                values.push(value);
                depth + 1
            }
        };
        let levels = cells.map(level).collect();
        Self { kind, values, levels }
    }

    fn write(self, column: &mut SerializedColumnWriter) -> Result<()> {
        match self.kind {
            Kind::Integer => self.write_as::<Int64Type>(column, |value| value.as_integer()),
            Kind::Real => self.write_as::<DoubleType>(column, |value| match value {
                Value::Real(real) => Some(real),
                _ => None,
            }),
            Kind::Text | Kind::Blob => {
                self.write_as::<ByteArrayType>(column, |value| match value {
                    Value::Text(text) => Some(ByteArray::from(text.into_bytes())),
                    Value::Blob(bytes) | Value::InvalidText(bytes) => Some(bytes.into()),
                    _ => None,
                })
            }
        }
    }

    fn write_as<T: DataType>(
        self,
        column: &mut SerializedColumnWriter,
        convert: impl Fn(Value) -> Option<T::T>,
    ) -> Result<()> {
        let values = self.values.into_iter().map(|value| convert(value.into_owned()));
        let values = values.collect::<Option<Vec<_>>>().expect("each was cast to the kind");
        column.typed::<T>().write_batch(&values, Some(&self.levels), None)?;
        Ok(())
    }
}
