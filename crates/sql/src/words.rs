//! What can be told from SQL's text without a database.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::hrana::{Stmt, StreamRequest};
pub use crate::sqlite::is_complete;
use crate::sqlite::text_writes;

/// Whether SQLite says in advance that the requests write, so that they can start in a turn. Those
/// that write all the same start on a snapshot, and ask for a turn when they get there.
pub fn will_write(requests: &[StreamRequest]) -> bool {
    will_write_with(requests, &FxHashMap::default())
}

/// The same on a stream that has stored `texts`.
pub fn will_write_with(requests: &[StreamRequest], texts: &FxHashMap<i32, Arc<str>>) -> bool {
    let mut stored = FxHashMap::default();
    requests.iter().any(|request| {
        let writes = |sql: &Option<String>, id: Option<i32>| match sql {
            Some(sql) => text_writes(sql),
            None => id.is_some_and(|id| match stored.get(&id) {
                Some(writes) => *writes,
                None => texts.get(&id).is_some_and(|sql| text_writes(sql)),
            }),
        };
        match request {
            StreamRequest::Execute(execute) => writes(&execute.stmt.sql, execute.stmt.sql_id),
            StreamRequest::Batch(batch) => {
                batch.batch.steps.iter().any(|step| writes(&step.stmt.sql, step.stmt.sql_id))
            }
            StreamRequest::Sequence(sequence) => writes(&sequence.sql, sequence.sql_id),
            StreamRequest::StoreSql(store) => {
                stored.insert(store.sql_id, text_writes(&store.sql));
                false
            }
            _ => false,
        }
    })
}

pub fn run_statements(requests: &[StreamRequest]) -> bool {
    use StreamRequest::{Batch, Execute, Sequence};
    requests.iter().any(|request| matches!(request, Execute(_) | Batch(_) | Sequence(_)))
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

/// Whether the requests cannot commit, if they start in an open transaction. Of two statements, the
/// first could roll that back and the second commit by itself.
pub fn cannot_commit(requests: &[StreamRequest]) -> bool {
    let mut statements = Vec::new();
    for request in requests {
        match request {
            StreamRequest::Execute(execute) => statements.push(&execute.stmt),
            StreamRequest::Batch(batch) => {
                statements.extend(batch.batch.steps.iter().map(|step| &step.stmt))
            }
            StreamRequest::Sequence(_) => return false,
            _ => {}
        }
    }
    let stays_inside = |stmt: &&Stmt| {
        let first =
            stmt.sql.iter().flat_map(|sql| sql.split_whitespace()).next().unwrap_or_default();
        let words = ["SELECT", "INSERT", "UPDATE", "DELETE", "REPLACE", "WITH", "ROLLBACK"];
        words.iter().any(|word| spells(first, &[word]))
    };
    statements.len() <= 1 && statements.iter().all(stays_inside)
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
