//! What can be told from SQL's text without a database.

use crate::hrana::{Stmt, StreamRequest};
pub use crate::sqlite::is_complete;

/// Nearly every statement that writes has one of these.
const WRITING: [&str; 13] = [
    "INSERT",
    "UPDATE",
    "DELETE",
    "REPLACE",
    "IMMEDIATE",
    "EXCLUSIVE",
    "CREATE",
    "DROP",
    "ALTER",
    "VACUUM",
    "ANALYZE",
    "REINDEX",
    "OPTIMIZE",
];

/// A guess at whether requests will write, so that they can start in a turn. A wrong one costs
/// time alone: SQLite says of each statement whether it writes.
pub fn may_write(requests: &[StreamRequest]) -> bool {
    let writes = |sql: &Option<String>| sql.as_deref().is_some_and(text_may_write);
    requests.iter().any(|request| match request {
        StreamRequest::Execute(execute) => writes(&execute.stmt.sql),
        StreamRequest::Batch(batch) => batch.batch.steps.iter().any(|step| writes(&step.stmt.sql)),
        StreamRequest::Sequence(sequence) => writes(&sequence.sql),
        StreamRequest::StoreSql(store) => text_may_write(&store.sql),
        _ => false,
    })
}

fn text_may_write(sql: &str) -> bool {
    // Every other piece is inside quotes, and REPLACE is also a function.
    let words = sql.split('\'').step_by(2).flat_map(|piece| piece.split_inclusive(is_gap));
    words.filter(|word| !word.ends_with('(')).any(|word| {
        WRITING.iter().any(|writing| word.trim_end_matches(is_gap).eq_ignore_ascii_case(writing))
    })
}

fn is_gap(letter: char) -> bool {
    !letter.is_alphanumeric() && letter != '_'
}

/// Whether all that the requests run is one ROLLBACK, if even that.
pub fn only_roll_back(requests: &[StreamRequest]) -> bool {
    let rolls_back = |stmt: &Stmt| {
        let sql = stmt.sql.as_deref().unwrap_or_default();
        spells(sql, &["ROLLBACK"]) || spells(sql, &["ROLLBACK", "TRANSACTION"])
    };
    let is_idle =
        |request: &_| matches!(request, StreamRequest::GetAutocommit(_) | StreamRequest::Close(_));
    match requests.split_first().filter(|(_, rest)| rest.iter().all(is_idle)) {
        Some((StreamRequest::Execute(execute), _)) => rolls_back(&execute.stmt),
        Some((StreamRequest::Batch(batch), _)) => {
            matches!(&batch.batch.steps[..], [step] if step.condition.is_none() && rolls_back(&step.stmt))
        }
        Some((first, _)) => matches!(first, StreamRequest::Close(_)),
        None => false,
    }
}

/// Whether this is libSQL's `BEGIN READONLY`, which SQLite lacks or takes for a name.
pub fn begins_read_only(sql: &str) -> bool {
    spells(sql, &["BEGIN", "READONLY"])
        || spells(sql, &["BEGIN", "TRANSACTION", "READONLY"])
        || spells(sql, &["BEGIN", "READONLY", "TRANSACTION"])
}

fn spells(sql: &str, spelling: &[&str]) -> bool {
    let mut words = sql.trim_end().trim_end_matches(';').split_whitespace();
    let matches = |other: &&str| words.next().is_some_and(|word| word.eq_ignore_ascii_case(other));
    spelling.iter().all(matches) && words.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_statements_that_write_start_in_a_turn() {
        for sql in ["begin immediate", "WITH t AS (SELECT 1)\r\nInsert INTO u SELECT 1", "VACUUM;"]
        {
            assert!(text_may_write(sql), "{sql}");
        }
        for sql in ["BEGIN", "SELECT replace(a, 'x', 'it''s an update'), last_update FROM t"] {
            assert!(!text_may_write(sql), "{sql}");
        }
    }
}
