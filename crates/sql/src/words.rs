//! What can be told from SQL's text without a database.

use rustc_hash::FxHashMap;

use crate::hrana::{Stmt, StreamRequest};
pub use crate::sqlite::is_complete;
use crate::sqlite::text_writes;

/// Whether SQLite says in advance that the requests write, so that they can start in a turn. Those
/// that write all the same start on a snapshot, and move into a turn when they get there.
pub fn will_write(requests: &[StreamRequest]) -> bool {
    let mut stored = FxHashMap::default();
    requests.iter().any(|request| {
        let writes = |sql: &Option<String>, id: Option<i32>| match sql {
            Some(sql) => text_writes(sql),
            None => id.and_then(|id| stored.get(&id)) == Some(&true),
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
