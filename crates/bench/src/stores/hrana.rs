//! A till that sends each batch to a node as one request of SQL over HTTP.

use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;

use fencepost_core::{Lsn, VolumeName};
use reqwest::header::{CONTENT_TYPE, HeaderValue};
use serde::Deserialize;
use serde_json::Value;
use thread_local::ThreadLocal;
use url::Url;

use super::sql::{Arg, Cause, Done, Failure, Outcome, Rows, Statement};
use crate::http::Http;

/// The connections that all tills share, as the libSQL clients of one process do. A request takes
/// an idle one, or opens another. Each thread has its own, so that no request wakes another thread.
pub struct Connections {
    access: fencepost_client::Options,
    pools: ThreadLocal<Http>,
}

impl Connections {
    pub fn new(access: &fencepost_client::Options) -> Arc<Self> {
        Arc::new(Self { access: access.clone(), pools: ThreadLocal::new() })
    }

    async fn post(&self, url: Url, body: Vec<u8>) -> Result<bytes::Bytes, Failure> {
        let pool = self.pools.get_or_try(|| Http::new(&self.access));
        let request = pool.map_err(|why| Failure::new(Cause::Refused, why))?.post(url);
        let request = request.header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        let exchange = async { request.body(body).send().await?.bytes().await };
        exchange.await.map_err(|error| {
            Failure::new(
                if error.is_connect() { Cause::Unreachable } else { Cause::Unknown },
                error,
            )
        })
    }
}

pub struct HranaTill {
    connections: Arc<Connections>,
    /// It uses the first, until that node fails.
    urls: Vec<Url>,
}

impl HranaTill {
    pub fn new(connections: Arc<Connections>, route: &[Url], volume: &VolumeName) -> Self {
        let url = |node: &Url| {
            let mut url = node.clone();
            let root = node.path().trim_end_matches('/');
            url.set_path(&format!("{root}/v1/volumes/{volume}/sql/v3/pipeline"));
            url
        };
        Self { connections, urls: route.iter().map(url).collect() }
    }

    pub async fn run(&mut self, batch: &[Statement]) -> Outcome {
        let body = pipeline(batch).expect("writing to memory cannot fail");
        let answer = self.connections.post(self.urls[0].clone(), body).await;
        let outcome = answer.and_then(|body| outcome(&body));
        if let Err(Failure { cause: Cause::Unreachable | Cause::Unknown, .. }) = outcome {
            self.urls.rotate_left(1);
        }
        outcome
    }
}

/// The request that libSQL's Rust types give, written without building them. Each statement runs if
/// the one before it has. Closing the stream rolls back what is left open.
fn pipeline(batch: &[Statement]) -> std::io::Result<Vec<u8>> {
    let mut json = Vec::with_capacity(384 * batch.len());
    json.extend(br#"{"baton":null,"requests":[{"type":"batch","batch":{"steps":["#);
    for (number, Statement { sql, args }) in batch.iter().enumerate() {
        match number.checked_sub(1) {
            None => json.extend(br#"{"condition":null"#),
            Some(step) => write!(json, r#",{{"condition":{{"type":"ok","step":{step}}}"#)?,
        }
        json.extend(br#","stmt":{"sql":"#);
        serde_json::to_writer(&mut json, sql)?;
        json.extend(br#","sql_id":null,"args":["#);
        for (place, arg) in args.iter().enumerate() {
            json.extend((place > 0).then_some(b','));
            match arg {
                Arg::Integer(value) => write!(json, r#"{{"type":"integer","value":"{value}""#)?,
                Arg::Text(value) => {
                    json.extend(br#"{"type":"text","value":"#);
                    serde_json::to_writer(&mut json, value)?;
                }
            }
            json.push(b'}');
        }
        json.extend(br#"],"named_args":[],"want_rows":true,"replication_index":null}}"#);
    }
    json.extend(br#"],"replication_index":null}},{"type":"close"}]}"#);
    Ok(json)
}

/// What a till needs of an answer. libSQL's own types are tagged, so Serde would build every value
/// of theirs twice.
#[derive(Deserialize)]
struct Answer {
    /// Only a request that failed as a whole has these four, whatever its status.
    error: Option<String>,
    code: Option<String>,
    message: Option<String>,
    lsn: Option<Lsn>,
    #[serde(default)]
    results: Vec<Part>,
}

#[derive(Deserialize)]
struct Part {
    response: Option<Response>,
}

#[derive(Deserialize)]
struct Response {
    result: Option<Batch>,
}

#[derive(Deserialize)]
struct Batch {
    step_results: Vec<Option<Step>>,
    step_errors: Vec<Option<StepError>>,
    replication_index: Option<String>,
}

#[derive(Deserialize)]
struct Step {
    rows: Vec<Vec<Cell>>,
}

#[derive(Deserialize)]
struct StepError {
    code: String,
    message: String,
}

#[derive(Deserialize)]
#[serde(try_from = "TypedCell")]
struct Cell(Value);

#[derive(Deserialize)]
struct TypedCell<'a> {
    #[serde(borrow)]
    r#type: Cow<'a, str>,
    #[serde(default, alias = "base64")]
    value: Value,
}

impl TryFrom<TypedCell<'_>> for Cell {
    type Error = std::num::ParseIntError;

    fn try_from(TypedCell { r#type, value }: TypedCell) -> Result<Self, Self::Error> {
        let is_integer = r#type == "integer";
        Ok(Self(if is_integer {
            value.as_str().unwrap_or("").parse::<i64>()?.into()
        } else {
            value
        }))
    }
}

fn outcome(body: &[u8]) -> Outcome {
    let unknown = |why: &dyn ToString| Failure::new(Cause::Unknown, why.to_string());
    let body = str::from_utf8(body).map_err(|why| unknown(&why))?;
    let answer: Answer = serde_json::from_str(body).map_err(|why| unknown(&why))?;
    if let Some(error) = &answer.error {
        let cause = match (error.as_str(), answer.code.as_deref()) {
            ("already_saved", _) => answer.lsn.map_or(Cause::Unknown, Cause::AlreadySaved),
            ("outcome_unknown", _) => Cause::Unknown,
            ("unavailable", _) => Cause::Unreachable,
            ("conflict" | "overloaded", _) | (_, Some("STREAM_EXPIRED")) => Cause::Busy,
            _ => Cause::Refused,
        };
        return Err(Failure::new(cause, answer.message.as_ref().unwrap_or(error)));
    }
    let batch = answer.results.into_iter().next().and_then(|part| part.response?.result);
    let batch = batch.ok_or_else(|| unknown(&"the answer has no batch"))?;
    if let Some(StepError { code, message }) = batch.step_errors.into_iter().flatten().next() {
        let is_corrupt = ["SQLITE_CORRUPT", "SQLITE_NOTADB", "SQLITE_CONSTRAINT"]
            .iter()
            .any(|primary| code.starts_with(primary));
        return Err(Failure::new(
            if is_corrupt { Cause::Corrupt } else { Cause::Refused },
            message,
        ));
    }
    let values = |cells: Vec<Cell>| cells.into_iter().map(|Cell(value)| value).collect();
    let rows = |step: Step| -> Rows { step.rows.into_iter().map(values).collect() };
    let lsn = batch.replication_index.map(|lsn| lsn.parse().map(Lsn)).transpose();
    let rows = batch.step_results.into_iter().flatten().map(rows).collect();
    Ok(Done { rows, lsn: lsn.map_err(|why| unknown(&why))? })
}

#[cfg(test)]
mod tests {
    use libsql_hrana::proto::{self as hrana, StreamRequest};

    use super::*;

    #[test]
    fn a_request_has_the_bytes_that_libsql_would_send() {
        let sql = "SELECT ?,\n ?, \"name\"";
        let ours =
            Statement { sql: sql.into(), args: vec![Arg::Integer(-7), Arg::Text("\"".into())] };
        let args =
            vec![hrana::Value::Integer { value: -7 }, hrana::Value::Text { value: "\"".into() }];
        let theirs =
            [hrana::Stmt::new("BEGIN", true), hrana::Stmt { args, ..hrana::Stmt::new(sql, true) }];
        let batch =
            StreamRequest::Batch(hrana::BatchStreamReq { batch: theirs.into_iter().collect() });
        let requests = vec![batch, StreamRequest::Close(hrana::CloseStreamReq {})];
        assert_eq!(
            String::from_utf8(pipeline(&[Statement::new("BEGIN", &[]), ours]).unwrap()).unwrap(),
            serde_json::to_string(&hrana::PipelineReqBody { baton: None, requests }).unwrap()
        );
    }

    #[test]
    fn the_body_alone_says_what_became_of_a_request() {
        let results = r#""results":[{"type":"error","error":{"code":"X","message":"no"}}]"#;
        for (head, cause) in [
            (r#""error":"already_saved","lsn":9"#, Cause::AlreadySaved(Lsn(9))),
            (r#""error":"outcome_unknown""#, Cause::Unknown),
            (r#""error":"overloaded","code":"SQLITE_NOMEM""#, Cause::Busy),
            (r#""error":"unavailable""#, Cause::Unreachable),
            (r#""error":"invalid","code":"INVALID""#, Cause::Refused),
            (r#""baton":null"#, Cause::Unknown),
        ] {
            let failure = outcome(format!("{{{results},{head}}}").as_bytes()).unwrap_err();
            assert_eq!(failure.cause, cause, "{head}");
        }
    }
}
