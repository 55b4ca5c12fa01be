//! A till that sends each batch to a node as one request of SQL over HTTP, or else each statement.

use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use fencepost_core::{Lsn, VolumeName};
use reqwest::header::{CONTENT_TYPE, HeaderValue};
use serde::Deserialize;
use serde_json::Value;
use thread_local::ThreadLocal;
use url::Url;

use super::sql::{Arg, Cause, Done, Failure, Outcome, Rows, Statement, is_interactive};
use crate::clock;
use crate::http::Http;

/// `BEGIN` and the sale's id go with its first read, as libSQL's clients can send them.
const FIRST_REQUEST_STATEMENTS: usize = 3;

/// The connections that all tills share, as the libSQL clients of one process do. A request takes
/// an idle one, or opens another. Each thread has its own, so that no request wakes another thread.
pub struct Connections {
    access: fencepost_client::Options,
    pools: ThreadLocal<Http>,
    /// After this a request's outcome counts as unknown. Without it, tills wait as nodes do.
    silence_max: Option<Duration>,
    /// How often the tills were told to go back to their own nodes.
    recalls: AtomicU32,
}

impl Connections {
    pub fn new(access: &fencepost_client::Options, silence_max: Option<Duration>) -> Arc<Self> {
        let (pools, recalls) = Default::default();
        Arc::new(Self { access: access.clone(), pools, silence_max, recalls })
    }

    pub fn recall(&self) {
        self.recalls.fetch_add(1, Relaxed);
    }

    async fn post(&self, url: Url, body: Vec<u8>) -> Result<bytes::Bytes, Failure> {
        let pool = self.pools.get_or_try(|| Http::waiting(&self.access, self.silence_max));
        let request = pool.map_err(|why| Failure::new(Cause::Refused, why))?.post(url);
        let mut request =
            request.header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(silence_max) = self.silence_max {
            request = request.timeout(silence_max);
        }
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
    urls: Vec<Url>,
    /// It takes the next URL after each.
    failures: usize,
    recalls_seen: u32,
}

impl HranaTill {
    pub fn new(connections: Arc<Connections>, route: &[Url], volume: &VolumeName) -> Self {
        let url = |node: &Url| {
            let mut url = node.clone();
            let root = node.path().trim_end_matches('/');
            url.set_path(&format!("{root}/v1/volumes/{volume}/sql/v3/pipeline"));
            url
        };
        Self { connections, urls: route.iter().map(url).collect(), failures: 0, recalls_seen: 0 }
    }

    pub async fn run(&mut self, statements: &[Statement]) -> Outcome {
        let recalls = self.connections.recalls.load(Relaxed);
        if std::mem::replace(&mut self.recalls_seen, recalls) != recalls {
            self.failures = 0;
        }
        let outcome = if is_interactive(statements) {
            self.converse(statements).await
        } else {
            self.send(&mut None, statements, &[], Stream::Close).await
        };
        if let Err(Failure { cause: Cause::Unreachable | Cause::Unknown, .. }) = outcome {
            self.failures += 1;
        }
        outcome
    }

    /// Sends a transaction in many requests, of which the last is its `COMMIT`.
    async fn converse(&self, statements: &[Statement]) -> Outcome {
        let (first, rest) = statements.split_at(FIRST_REQUEST_STATEMENTS);
        let (middle, commit) = rest.split_at(rest.len() - 1);
        let (mut baton, mut rows, began) = (None, Vec::new(), clock::now());
        for request in [first].into_iter().chain(middle.chunks(1)) {
            match self.send(&mut baton, request, &rows, Stream::KeepOpen).await {
                Ok(done) => rows.extend(done.rows),
                Err(mut failure) => {
                    self.roll_back(baton);
                    if failure.cause == Cause::Unknown {
                        failure.cause = Cause::Unreachable;
                    }
                    return Err(failure);
                }
            }
        }
        let before_commit = clock::now() - began;
        let done = self.send(&mut baton, commit, &rows, Stream::Close).await?;
        Ok(Done { rows, before_commit, ..done })
    }

    /// It does not wait for the node, which may be the one that failed.
    fn roll_back(&self, baton: Option<String>) {
        let Some(baton) = baton else { return };
        let body = serde_json::json!({"baton": baton, "requests": [{"type": "close"}]});
        let (connections, url) = (self.connections.clone(), self.url());
        tokio::spawn(async move { connections.post(url, body.to_string().into()).await });
    }

    async fn send(
        &self,
        baton: &mut Option<String>,
        batch: &[Statement],
        told: &[Rows],
        stream: Stream,
    ) -> Outcome {
        let body = pipeline(baton, batch, told, stream).expect("writing to memory cannot fail");
        outcome(&self.connections.post(self.url(), body).await?, baton)
    }

    fn url(&self) -> Url {
        self.urls[self.failures % self.urls.len()].clone()
    }
}

/// What a request does with its stream at the end. Closing rolls back what is left open.
#[derive(Clone, Copy, PartialEq)]
enum Stream {
    KeepOpen,
    Close,
}

/// The request that libSQL's Rust types give, written without building them. Each statement runs if
/// the one before it has. `told` has the answers to the transaction's earlier statements.
fn pipeline(
    baton: &Option<String>,
    batch: &[Statement],
    told: &[Rows],
    stream: Stream,
) -> std::io::Result<Vec<u8>> {
    let mut json = Vec::with_capacity(384 * batch.len());
    json.extend(br#"{"baton":"#);
    serde_json::to_writer(&mut json, baton)?;
    json.extend(br#","requests":[{"type":"batch","batch":{"steps":["#);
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
                Arg::Told { statement, row } => {
                    // An answer that lacks it makes a line that fails the audit.
                    let value = || told.get(*statement)?.get(*row)?.first()?.as_i64();
                    write!(json, r#"{{"type":"integer","value":"{}""#, value().unwrap_or(-1))?;
                }
                Arg::Text(value) => {
                    json.extend(br#"{"type":"text","value":"#);
                    serde_json::to_writer(&mut json, value)?;
                }
            }
            json.push(b'}');
        }
        json.extend(br#"],"named_args":[],"want_rows":true,"replication_index":null}}"#);
    }
    json.extend(br#"],"replication_index":null}}"#);
    if stream == Stream::Close {
        json.extend(br#",{"type":"close"}"#);
    }
    json.extend(b"]}");
    Ok(json)
}

/// What a till needs of an answer. libSQL's own types are tagged, so Serde would build every value
/// of theirs twice.
#[derive(Deserialize)]
struct Answer {
    baton: Option<String>,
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

/// Keeps the stream's next baton in `baton`.
fn outcome(body: &[u8], baton: &mut Option<String>) -> Outcome {
    let unknown = |why: &dyn ToString| Failure::new(Cause::Unknown, why.to_string());
    let body = str::from_utf8(body).map_err(|why| unknown(&why))?;
    let answer: Answer = serde_json::from_str(body).map_err(|why| unknown(&why))?;
    *baton = answer.baton;
    if let Some(error) = &answer.error {
        let cause = match (error.as_str(), answer.code.as_deref()) {
            ("already_saved", _) => answer.lsn.map_or(Cause::Unknown, Cause::AlreadySaved),
            ("outcome_unknown", _) => Cause::Unknown,
            ("unavailable", _) => Cause::Unreachable,
            ("overloaded", _) => Cause::Overloaded,
            ("conflict", _) | (_, Some("STREAM_EXPIRED")) => Cause::Busy,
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
        let cause = if is_corrupt { Cause::Corrupt } else { Cause::Refused };
        return Err(Failure::new(cause, message));
    }
    let values = |cells: Vec<Cell>| cells.into_iter().map(|Cell(value)| value).collect();
    let rows = |step: Step| -> Rows { step.rows.into_iter().map(values).collect() };
    let lsn = batch.replication_index.map(|lsn| lsn.parse().map(Lsn)).transpose();
    let rows = batch.step_results.into_iter().flatten().map(rows).collect();
    Ok(Done { rows, lsn: lsn.map_err(|why| unknown(&why))?, before_commit: 0 })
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
        let ours = pipeline(&None, &[Statement::new("BEGIN", &[]), ours], &[], Stream::Close);
        assert_eq!(
            String::from_utf8(ours.unwrap()).unwrap(),
            serde_json::to_string(&hrana::PipelineReqBody { baton: None, requests }).unwrap()
        );
    }

    #[test]
    fn the_body_alone_says_what_became_of_a_request() {
        let results = r#""results":[{"type":"error","error":{"code":"X","message":"no"}}]"#;
        for (head, cause) in [
            (r#""error":"already_saved","lsn":9"#, Cause::AlreadySaved(Lsn(9))),
            (r#""error":"outcome_unknown""#, Cause::Unknown),
            (r#""error":"overloaded","code":"SQLITE_NOMEM""#, Cause::Overloaded),
            (r#""error":"conflict","code":"SQLITE_BUSY""#, Cause::Busy),
            (r#""error":"unavailable""#, Cause::Unreachable),
            (r#""error":"invalid","code":"INVALID""#, Cause::Refused),
            (r#""baton":null"#, Cause::Unknown),
        ] {
            let failure =
                outcome(format!("{{{results},{head}}}").as_bytes(), &mut None).unwrap_err();
            assert_eq!(failure.cause, cause, "{head}");
        }
    }
}
