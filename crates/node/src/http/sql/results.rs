//! A pipeline's answer as JSON.
//!
//! `libsql-hrana`'s own types always have `rows_read`. SQLite does not count that, so it is left out.

use fencepost_core::Lsn;
use fencepost_sql::hrana::{self, Col, Row, StmtResult, StreamResponse, StreamResult};
use serde::Serialize;

#[derive(Serialize)]
struct Body {
    baton: Option<String>,
    base_url: Option<String>,
    results: Vec<Outcome>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Outcome {
    Ok {
        response: Response,
    },
    #[serde(untagged)]
    Other(StreamResult),
}

#[derive(Serialize)]
#[serde(tag = "type", content = "result", rename_all = "snake_case")]
enum Response {
    Execute(Statement),
    Batch {
        step_results: Vec<Option<Statement>>,
        step_errors: Vec<Option<hrana::Error>>,
        replication_index: Option<String>,
    },
}

#[derive(Serialize)]
struct Statement {
    cols: Vec<Col>,
    rows: Vec<Row>,
    affected_row_count: u64,
    last_insert_rowid: Option<String>,
    replication_index: Option<String>,
    rows_written: u64,
    query_duration_ms: f64,
}

pub fn encode(
    baton: Option<String>,
    results: Vec<StreamResult>,
    lsn: Option<Lsn>,
) -> serde_json::Result<Vec<u8>> {
    let index = || lsn.map(|lsn| lsn.0.to_string());
    let outcome = |result| match result {
        StreamResult::Ok { response: StreamResponse::Execute(done) } => {
            Outcome::Ok { response: Response::Execute(statement(done.result, index())) }
        }
        StreamResult::Ok { response: StreamResponse::Batch(done) } => {
            let hrana::BatchResult { step_results, step_errors, .. } = done.result;
            let steps = step_results.into_iter().map(|step| Some(statement(step?, None)));
            let (step_results, replication_index) = (steps.collect(), index());
            Outcome::Ok {
                response: Response::Batch { step_results, step_errors, replication_index },
            }
        }
        other => Outcome::Other(other),
    };
    let results = results.into_iter().map(outcome).collect();
    serde_json::to_vec(&Body { baton, base_url: None, results })
}

fn statement(result: StmtResult, replication_index: Option<String>) -> Statement {
    let StmtResult { cols, rows, affected_row_count, rows_written, query_duration_ms, .. } = result;
    Statement {
        cols,
        rows,
        affected_row_count,
        last_insert_rowid: result.last_insert_rowid.map(|rowid| rowid.to_string()),
        replication_index,
        rows_written,
        query_duration_ms,
    }
}
