//! The samples that `ANALYZE` takes of an index, each of which is a copy of one entry.

use crate::changed::fields;
use crate::words::{is, list, quoted, token_list};

/// What one field of an index's entries holds.
pub enum Field {
    /// The column with this name.
    Column(String),
    /// The row's id.
    Rowid,
    /// The term at that place in the index's statement.
    Expression,
}

impl Field {
    /// From a row of `PRAGMA index_xinfo`.
    pub fn new(column_number: i64, name: &str) -> Self {
        match column_number {
            -1 => Self::Rowid,
            -2 => Self::Expression,
            _ => Self::Column(name.into()),
        }
    }
}

/// A query that gives a row only if `table` still has one with the sample's values.
pub fn query_of_row(
    table: &str,
    index_sql: &str,
    layout: &[Field],
    sample: &[u8],
) -> Option<String> {
    let words = token_list(index_sql);
    let terms = words.splitn(2, |word| *word == "(").nth(1).map(list).unwrap_or_default();
    let condition = |(at, field)| {
        let term = match layout.get(at)? {
            Field::Column(name) => quoted(name),
            Field::Rowid => "_rowid_".into(),
            Field::Expression => match terms.get::<usize>(at)? {
                [term @ .., order] if is(order, "ASC") || is(order, "DESC") => term.join(" "),
                term => term.join(" "),
            },
        };
        // The first lets a key with any collation find the row.
        Some(format!("({term}) IS {0} AND ({term}) COLLATE BINARY IS {0}", literal(field)?))
    };
    let conditions: Vec<_> = fields(sample).enumerate().map(condition).collect::<Option<_>>()?;
    Some(format!("SELECT 1 FROM {} NOT INDEXED WHERE {}", quoted(table), conditions.join(" AND ")))
}

/// A text is in the database's encoding, which is what `CAST` takes a blob for.
fn literal((kind, bytes): (usize, &[u8])) -> Option<String> {
    let hex = || String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    Some(match kind {
        0 => "NULL".into(),
        1..7 => {
            let sign = i64::from(bytes.first()?.cast_signed() >> 7);
            bytes.iter().fold(sign, |number, byte| number << 8 | i64::from(*byte)).to_string()
        }
        7 => format!("{:?}", f64::from_be_bytes(*bytes.first_chunk()?)),
        8 | 9 => (kind - 8).to_string(),
        _ if kind % 2 == 0 => format!("x'{}'", hex()),
        _ => format!("+CAST(x'{}' AS TEXT)", hex()),
    })
}
