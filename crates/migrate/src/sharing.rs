//! Tells the operator when a migration or a script has made an index that keeps the extension off its table.

use fencepost_dbfile::words::{starts_with, tokens};
use fencepost_dbfile::{Owner, catalog, index};
use fencepost_sql::hrana::{StmtResult, Value};

/// Each index with its table. That of a constraint has no SQL, and goes by its table's name.
pub const INDEXES: &str =
    "SELECT i.name, t.sql, coalesce(i.sql, ''), iif(i.sql ISNULL, t.name, i.name)
    FROM main.sqlite_schema i, main.sqlite_schema t
    WHERE i.type = 'index' AND t.type = 'table' AND t.name = i.tbl_name COLLATE NOCASE";

/// The name under which [`INDEXES`] lists those that the statement may make.
pub fn made_by(sql: &str) -> Option<String> {
    let has_key = || tokens(sql).any(|word| word.eq_ignore_ascii_case("UNIQUE"));
    match starts_with(sql, &["CREATE", "TABLE"]) {
        true => index::table(sql).filter(|_| has_key()),
        false => index::is_index(sql).then(|| index::name(sql)),
    }
}

/// For those rows of [`INDEXES`] that have one of these names, in lower case.
pub fn warnings(indexes: &[StmtResult], names: &[String]) -> Vec<String> {
    let rows = indexes.iter().flat_map(|result| &result.rows);
    let warnings = rows.filter_map(|row| {
        let [
            Value::Text { value: name },
            Value::Text { value: table },
            Value::Text { value: index },
            Value::Text { value: key },
        ] = &row.values[..]
        else {
            return None;
        };
        let is_new = names.contains(&key.to_ascii_lowercase());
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
