//! A till that sends each batch to a node as one request of SQL over HTTP.

use fencepost_core::{Lsn, VolumeName};
use libsql_hrana::proto::{
    self as hrana, BatchCond, BatchStep, PipelineReqBody, PipelineRespBody, Stmt, StreamRequest,
    StreamResponse, StreamResult,
};
use serde_json::Value;

use super::sql::{Cause, Done, Failure, Outcome, Statement};
use crate::http::Http;

pub struct HranaTill {
    http: Http,
    /// It uses the first, until that node fails.
    urls: Vec<String>,
}

impl HranaTill {
    pub fn new(http: Http, route: &str, volume: &VolumeName) -> Self {
        let url = |node| format!("{node}/v1/volumes/{volume}/sql/v3/pipeline");
        Self { http, urls: route.split(',').map(url).collect() }
    }

    pub async fn run(&mut self, batch: Vec<Statement>) -> Outcome {
        let exchange = async {
            let response = self.http.post(&self.urls[0]).json(&pipeline(batch)).send().await?;
            Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
        };
        let failure =
            |cause, message: &dyn ToString| Failure { cause, message: message.to_string() };
        let failure = match exchange.await {
            Ok((status, body)) if status.is_success() => {
                return serde_json::from_slice(&body)
                    .map_or_else(|why| Err(failure(Cause::Unknown, &why)), outcome);
            }
            Ok((status, body)) => {
                let cause = match status.as_u16() {
                    409 | 429 | 503 => Cause::Busy,
                    504 => Cause::Unknown,
                    _ => Cause::Refused,
                };
                failure(cause, &String::from_utf8_lossy(&body))
            }
            Err(error) if error.is_connect() => failure(Cause::Busy, &error),
            Err(error) => failure(Cause::Unknown, &error),
        };
        self.urls.rotate_left(1);
        Err(failure)
    }
}

/// Each statement runs if the one before it has. Closing the stream rolls back what is left open.
fn pipeline(batch: Vec<Statement>) -> PipelineReqBody {
    let step = |(number, Statement { sql, args }): (u32, _)| {
        let args = args.into_iter().map(|value| hrana::Value::Integer { value }).collect();
        let condition = number.checked_sub(1).map(|step| BatchCond::Ok { step });
        BatchStep { condition, stmt: Stmt { args, ..Stmt::new(sql, true) } }
    };
    let batch =
        hrana::Batch { steps: (0..).zip(batch).map(step).collect(), replication_index: None };
    let close = StreamRequest::Close(hrana::CloseStreamReq {});
    PipelineReqBody {
        baton: None,
        requests: vec![StreamRequest::Batch(hrana::BatchStreamReq { batch }), close],
    }
}

fn outcome(answer: PipelineRespBody) -> Outcome {
    let Some(StreamResult::Ok {
        response: StreamResponse::Batch(hrana::BatchStreamResp { result }),
    }) = answer.results.into_iter().next()
    else {
        return Err(Failure { cause: Cause::Unknown, message: "the answer has no batch".into() });
    };
    if let Some(hrana::Error { code, message }) = result.step_errors.into_iter().flatten().next() {
        let is_corrupt = ["SQLITE_CORRUPT", "SQLITE_NOTADB", "SQLITE_CONSTRAINT"]
            .iter()
            .any(|primary| code.starts_with(primary));
        return Err(Failure {
            cause: if is_corrupt { Cause::Corrupt } else { Cause::Refused },
            message,
        });
    }
    let row = |row: hrana::Row| row.values.into_iter().map(value).collect();
    let steps = result.step_results.into_iter().flatten();
    let rows = steps.map(|step| step.rows.into_iter().map(row).collect()).collect();
    Ok(Done { rows, lsn: result.replication_index.map(Lsn) })
}

fn value(cell: hrana::Value) -> Value {
    match cell {
        hrana::Value::None | hrana::Value::Null => Value::Null,
        hrana::Value::Integer { value } => value.into(),
        hrana::Value::Float { value } => value.into(),
        hrana::Value::Text { value } => (*value).into(),
        hrana::Value::Blob { value } => String::from_utf8_lossy(&value).into(),
    }
}
