//! Tells the operator when a migration has made an index that keeps the extension off its table.

use fencepost_dbfile::{Owner, catalog};
use fencepost_sql::hrana::{StmtResult, Value};

pub const INDEXES: &str = "SELECT i.name, t.sql, i.sql FROM sqlite_schema i, sqlite_schema t
    WHERE i.type = 'index' AND t.type = 'table' AND t.name = i.tbl_name COLLATE NOCASE";

/// For those rows of [`INDEXES`] that have one of these names, in lower case.
pub fn warnings(indexes: &[StmtResult], names: &[String]) -> Vec<String> {
    let rows = indexes.iter().flat_map(|result| &result.rows);
    let warnings = rows.filter_map(|row| {
        let [
            Value::Text { value: name },
            Value::Text { value: table },
            Value::Text { value: index },
        ] = &row.values[..]
        else {
            return None;
        };
        let is_new = names.contains(&name.to_ascii_lowercase());
        let Owner::Nodes(part) = catalog::owner_of(table, index).filter(|_| is_new)? else {
            return None;
        };
        Some(format!(
            "the index {name:?} belongs to the nodes, as versions of SQLite may differ on \
             {}. Tills that use the extension cannot write to its table until it is dropped",
            part.escape_debug()
        ))
    });
    warnings.collect()
}
