//! What can be told from SQL's text without a database.

use crate::hrana::StreamRequest;
pub use crate::sqlite::is_complete;

/// Each statement that can write has one of these.
const WRITING: [&str; 12] = [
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

/// Whether this is libSQL's `BEGIN READONLY`, which SQLite lacks or takes for a name.
pub fn begins_read_only(sql: &str) -> bool {
    let words: Vec<_> = sql.split(is_gap).filter(|word| !word.is_empty()).take(4).collect();
    let is = |spelling: &[&str]| {
        words.len() == spelling.len()
            && words.iter().zip(spelling).all(|(word, other)| word.eq_ignore_ascii_case(other))
    };
    is(&["BEGIN", "READONLY"])
        || is(&["BEGIN", "TRANSACTION", "READONLY"])
        || is(&["BEGIN", "READONLY", "TRANSACTION"])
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
