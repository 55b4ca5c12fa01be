//! One table's changed rows as a Parquet file.
//!
//! It has the columns of the commit, and the groups `key`, `before` and `after` with the table's own.
//! SQLite lets any column hold any type and Parquet does not. So a column gets its declared type if
//! that holds all its values in this file exactly, and otherwise the first type that does.

use std::{collections::BTreeMap, fs::File, rc::Rc, sync::Arc};

use anyhow::Result;
use fencepost::{Column, Event, Record, Row, Value};
use parquet::basic::{Compression, ConvertedType, Repetition, Type as Physical};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;

/// A row, with the commit that changed it.
pub struct Change {
    pub commit: Rc<Event>,
    pub row: Row,
}

type Field = (&'static str, Kind, fn(&Change) -> Value);
const FIELDS: [Field; 6] = [
    ("volume", Kind::Text, |change| Value::Text(change.commit.volume.to_string())),
    ("lsn", Kind::Integer, |change| Value::Integer(change.commit.head.lsn.0 as i64)),
    ("time", Kind::Time, |change| Value::Integer(change.commit.head.time.0 as i64)),
    ("note", Kind::Text, |change| Value::Text(change.commit.note.clone())),
    ("origin", Kind::Text, |change| {
        change.commit.rows.origin.map_or(Value::Null, |origin| Value::Text(origin.as_str().into()))
    }),
    ("op", Kind::Text, |change| Value::Text(change.row.op().as_str().into())),
];

/// A column of the file.
struct Leaf<'a> {
    kind: Kind,
    /// Those that are not null.
    values: Vec<&'a Value>,
    /// For each row, how many of the optional levels down to its value are present.
    levels: Vec<i16>,
}

#[derive(Clone, Copy)]
enum Kind {
    Integer,
    Real,
    Blob,
    Text,
    /// Microseconds since 1970.
    Time,
}

pub fn write(file: &File, changes: &[Change]) -> Result<()> {
    let (mut fields, mut leaves) = (Vec::new(), Vec::new());
    let of_commits = FIELDS.map(|(.., value)| Vec::from_iter(changes.iter().map(value)));
    for ((name, kind, _), values) in FIELDS.into_iter().zip(&of_commits) {
        fields.push(kind.field(name)?);
        leaves.push(Leaf::new(kind, values.iter().map(Some), 0));
    }
    let rows = || changes.iter().map(|change| &change.row);
    let keys = Vec::from_iter(rows().map(|row| Some(&row.key)));
    let before = Vec::from_iter(rows().map(|row| row.before.as_ref()));
    let after = Vec::from_iter(rows().map(|row| row.after.as_ref()));
    let (key_columns, row_columns) = (columns(keys.iter()), columns(after.iter().chain(&before)));
    for (name, records, columns) in [
        ("key", &keys, &key_columns),
        ("before", &before, &row_columns),
        ("after", &after, &row_columns),
    ] {
        let mut members = Vec::new();
        for &(column, kind) in columns {
            members.push(kind.field(&column.name)?);
            leaves.push(Leaf::new(
                kind,
                records
                    .iter()
                    .copied()
                    .map(|record| record.map(|it| it.get(&column.name).unwrap_or(&Value::Null))),
                1,
            ));
        }
        let group = Type::group_type_builder(name).with_repetition(Repetition::OPTIONAL);
        fields.push(Arc::new(group.with_fields(members).build()?));
    }

    let schema = Type::group_type_builder("rows").with_fields(fields).build()?;
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    let mut writer = SerializedFileWriter::new(file, schema.into(), properties.build().into())?;
    let mut group = writer.next_row_group()?;
    for leaf in leaves {
        let mut column = group.next_column()?.expect("the schema has a column for each leaf");
        leaf.write(&mut column)?;
        column.close()?;
    }
    group.close()?;
    writer.close()?;
    Ok(())
}

/// The columns of all these records, in the order in which they first appear.
fn columns<'a>(
    records: impl Iterator<Item = &'a Option<&'a Record>> + Clone,
) -> Vec<(&'a Column, Kind)> {
    let (records, mut found) = (records.flatten(), BTreeMap::new());
    let mut last: &[Column] = &[];
    for record in records.clone() {
        if !std::ptr::eq(last, &*record.columns) {
            last = &record.columns;
            for column in last {
                let place = found.len();
                found.entry(column.name.to_ascii_lowercase()).or_insert((place, column));
            }
        }
    }
    let ordered: BTreeMap<_, _> = found.into_values().collect();
    let with_kind = |column: &'a Column| {
        let values = Vec::from_iter(records.clone().filter_map(|record| record.get(&column.name)));
        let mut kinds =
            Kind::declared(column).into_iter().chain([Kind::Integer, Kind::Real, Kind::Blob]);
        let fitting = kinds.find(|kind| values.iter().all(|value| kind.holds(value)));
        (column, fitting.unwrap_or(Kind::Text))
    };
    ordered.into_values().map(with_kind).collect()
}

impl Kind {
    /// By SQLite's rules of affinity. `None` where values of several types are usual.
    fn declared(column: &Column) -> Option<Self> {
        let hints = [
            ("INT", Self::Integer),
            ("CHAR", Self::Text),
            ("CLOB", Self::Text),
            ("TEXT", Self::Text),
            ("BLOB", Self::Blob),
            ("REAL", Self::Real),
            ("FLOA", Self::Real),
            ("DOUB", Self::Real),
        ];
        let declared = column.declared_type.to_ascii_uppercase();
        hints.into_iter().find(|(hint, _)| declared.contains(hint)).map(|(_, kind)| kind)
    }

    /// Text holds everything.
    fn holds(self, value: &Value) -> bool {
        match (self, value) {
            (Self::Real, Value::Integer(integer)) => {
                integer.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS
            }
            (Self::Integer, Value::Integer(_)) | (Self::Real, Value::Real(_)) => true,
            (Self::Blob, Value::Blob(_) | Value::InvalidText(_)) => true,
            (Self::Text, _) | (_, Value::Null) => true,
            _ => false,
        }
    }

    fn field(self, name: &str) -> Result<Arc<Type>> {
        let (physical, meaning) = match self {
            Self::Integer => (Physical::INT64, ConvertedType::NONE),
            Self::Time => (Physical::INT64, ConvertedType::TIMESTAMP_MICROS),
            Self::Real => (Physical::DOUBLE, ConvertedType::NONE),
            Self::Blob => (Physical::BYTE_ARRAY, ConvertedType::NONE),
            Self::Text => (Physical::BYTE_ARRAY, ConvertedType::UTF8),
        };
        let field = Type::primitive_type_builder(name, physical).with_converted_type(meaning);
        Ok(Arc::new(field.with_repetition(Repetition::OPTIONAL).build()?))
    }

    /// A value in a column of blobs or of text.
    fn bytes(self, value: &Value) -> ByteArray {
        match (self, value) {
            (Self::Blob, Value::Blob(bytes) | Value::InvalidText(bytes)) => bytes.clone().into(),
            (_, Value::Text(text)) => text.as_str().into(),
            // As in the feed.
            _ => serde_json::to_vec(value).expect("every value has a form in JSON").into(),
        }
    }
}

impl<'a> Leaf<'a> {
    /// A cell is `None` if its group is absent. `depth` counts the groups around the column.
    fn new(kind: Kind, cells: impl Iterator<Item = Option<&'a Value>>, depth: i16) -> Self {
        let mut values = Vec::new();
        let level = |cell| match cell {
            None => 0,
            Some(&Value::Null) => depth,
            Some(value) => {
                values.push(value);
                depth + 1
            }
        };
        let levels = cells.map(level).collect();
        Self { kind, values, levels }
    }

    fn write(&self, column: &mut SerializedColumnWriter) -> Result<()> {
        let integer = |value: &Value| value.as_integer().expect("the kind holds every value");
        match self.kind {
            Kind::Integer | Kind::Time => self.write_as::<Int64Type>(column, integer),
            Kind::Real => self.write_as::<DoubleType>(column, |value| match value {
                Value::Real(real) => *real,
                _ => integer(value) as f64,
            }),
            Kind::Blob | Kind::Text => {
                self.write_as::<ByteArrayType>(column, |value| self.kind.bytes(value))
            }
        }
    }

    fn write_as<T: DataType>(
        &self,
        column: &mut SerializedColumnWriter,
        convert: impl Fn(&Value) -> T::T,
    ) -> Result<()> {
        let values = Vec::from_iter(self.values.iter().copied().map(convert));
        column.typed::<T>().write_batch(&values, Some(&self.levels), None)?;
        Ok(())
    }
}
