//! How a client is told that its whole request has failed.
//!
//! At any status but 200, Turso's drivers forget their baton, so that their next statement commits
//! by itself, and they show no code. So a client that goes on with its stream gets the status 200,
//! with the error in each result and a baton under which a failed transaction can only roll back.

use std::iter::once;

use axum::Json;
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use fencepost_access::Keys;
use fencepost_core::Error;
use fencepost_outcome::stream::{Aim, Verb};
use fencepost_sql::{Baton, Failure, Nesting, hrana::StreamRequest, intent, verb};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::searched::{SEARCH_TIME_MAX, SQL_KEY, Searched, fields};
use super::{Endpoint, baton, cursor, off_thread_if, requests};
use crate::bounds::SMALL_BYTES_MAX;
use crate::http::{Refusal, error};

/// What is kept of a body whose sender has not been let in.
const UNREAD_BYTES_MAX: usize = 16 << 10;
/// A longer body is not decoded to see whether it only rolls back, since refusals must be cheap.
const ROLLBACK_BYTES_MAX: usize = 1 << 10;
/// A request with more parts gets only the code in each result. If it was never decoded, it gets
/// one result, which its client takes for an error too.
const MESSAGES_MAX: usize = 256;

/// What a refusal must know of its request.
pub struct Outline {
    pub endpoint: Endpoint,
    pub baton: Option<String>,
    /// How many requests its pipeline has, or steps its cursor, if that is known.
    pub parts: Option<usize>,
    /// Whether it is known not to close its stream.
    pub goes_on: bool,
    pub aim: Aim,
}

impl Outline {
    /// Of a request that was not decoded. `body` is empty unless it has been read whole.
    pub async fn guess(endpoint: Endpoint, searched: Searched, body: &Bytes) -> Self {
        #[derive(Deserialize)]
        struct Parts {
            #[serde(default, alias = "steps")]
            requests: Vec<IgnoredAny>,
            batch: Option<Box<Parts>>,
        }
        let count = |it: Parts| it.batch.map_or(it.requests, |batch| batch.requests).len();
        let baton = searched.clone().baton().await;
        let seems_to_begin = body.is_empty() && searched.seems_to_begin();
        let aim = if seems_to_begin { Aim::Begin } else { aim(endpoint, body).await };
        // With no baton at all, its client's next statement would start a new stream.
        let stays = || !body.is_empty() && !seems_to_close(body);
        let baton = baton.or_else(|| (aim == Aim::Begin && stays()).then(String::new));
        // Without a baton the refusal has no parts.
        let parts = baton.as_ref().and_then(|_| serde_json::from_slice(body).ok()).map(count);
        let parts = parts.filter(|count| (1..=MESSAGES_MAX).contains(count));
        Self { endpoint, baton, parts, goes_on: false, aim }
    }

    /// Of a request that was passed on undecoded.
    pub async fn of_body(endpoint: Endpoint, searched: Searched, body: &Bytes) -> Self {
        match requests::decode(endpoint, body) {
            Ok(body) => Self::of(endpoint, &body.requests, body.baton),
            Err(_) => Self::guess(endpoint, searched, body).await,
        }
    }

    pub fn of(endpoint: Endpoint, requests: &[StreamRequest], baton: Option<String>) -> Self {
        let parts = match (endpoint, requests) {
            (Endpoint::Cursor, [StreamRequest::Batch(cursor)]) => cursor.batch.steps.len(),
            _ => requests.len(),
        };
        let goes_on = !requests.iter().any(|request| matches!(request, StreamRequest::Close(_)));
        Self { endpoint, baton, parts: Some(parts), goes_on, aim: Aim::Other }
    }

    /// A node that is still starting has no `keys`.
    pub fn refuse(self, failure: Failure, keys: Option<&Keys>) -> Response {
        // A client that is to go on needs a baton, as none would say that its stream is closed.
        let first =
            || keys.filter(|_| self.goes_on).map(|it| baton::seal(it, Baton::default(), None));
        let (baton, failure) = match self.baton.or_else(first) {
            Some(sent) => baton::after_refusal(&sent, failure, self.aim, keys),
            None => (None, failure),
        };
        let mut head = error_body(&failure);
        let (mut parts, _) = Refusal(failure.error).into_response().into_parts();
        parts.headers.remove(header::CONTENT_LENGTH);
        if baton.is_none() {
            return (parts, Json(head)).into_response();
        }
        parts.status = StatusCode::OK;
        parts.headers.remove(header::RETRY_AFTER);
        parts.headers.remove(header::WWW_AUTHENTICATE);
        // Turso's driver for Python shows only the message.
        let Failure { code, message, .. } = failure;
        let count = self.parts.unwrap_or(1);
        let message =
            if count > MESSAGES_MAX { code.clone() } else { format!("{message} ({code})") };
        let error = json!({"code": code, "message": message});
        let result = json!({"type": "error", "error": error});
        (head["baton"], head["base_url"]) = (baton.into(), Value::Null);
        let text = match self.endpoint {
            Endpoint::Pipeline => {
                let results = vec![result.to_string().as_str(); count].join(",");
                format!(r#"{{"results":[{results}],{}"#, &head.to_string()[1..]).into_bytes()
            }
            // libSQL's clients for Rust and Python cannot read a cursor's own `error`. But without
            // it, a step that has no line would count as skipped.
            Endpoint::Cursor => {
                let step = |step| json!({"type": "step_error", "step": step, "error": error});
                let (last, mut lines) = (self.parts.is_none().then_some(result), Vec::new());
                for line in once(head).chain((0..count).map(step)).chain(last) {
                    cursor::add(&mut lines, line).expect("it is plain JSON");
                }
                lines
            }
        };
        Response::from_parts(parts, text.into())
    }
}

/// Whether a body that has not been decoded seems to close its stream.
pub fn seems_to_close(body: &[u8]) -> bool {
    memchr::memmem::find(body, b"\"close\"").is_some()
}

/// The body need not be valid.
pub async fn aim(endpoint: Endpoint, body: &Bytes) -> Aim {
    let decoded = (body.len() <= ROLLBACK_BYTES_MAX).then(|| requests::decode(endpoint, body));
    match decoded {
        Some(Ok(decoded)) if intent(&decoded.requests, false).only_rolls_back => Aim::RollBack,
        _ if begins(body).await => Aim::Begin,
        _ => Aim::Other,
    }
}

/// Whether a body's SQL would leave a new transaction open, with work in it. The body need not be valid.
///
/// After a lone BEGIN has failed, drivers know of no transaction, and their `rollback` sends nothing.
async fn begins(body: &Bytes) -> bool {
    let (body, mut nesting) = (body.clone(), Nesting::default());
    off_thread_if(body.len() > SMALL_BYTES_MAX, move || {
        let has = |word| memchr::memmem::find(&body, word).is_some();
        let (has_conditions, has_stored) = (has(b"\"condition\""), has(b"\"store_sql\""));
        for sql in fields(&body, SQL_KEY).flatten() {
            // Turso's drivers add that query to each cursor. A batch rolls back only after an error.
            if sql != "SELECT 1" && !(has_conditions && verb(&sql) == Verb::Rollback) {
                nesting.follow(&sql);
            }
            // Stored texts can run in any order, or never.
            if has_stored && nesting.is_open() {
                return true;
            }
        }
        nesting.has_work()
    })
    .await
}

/// Refuses a request for `path` that does not reach its route.
pub async fn refuse_at(path: &str, body: Body, error: Error) -> Response {
    let part = path.strip_prefix("/v1/volumes/").and_then(|rest| rest.split('/').nth(1));
    if !matches!(part, Some("sql" | "at" | "v2" | "v3")) {
        return Refusal(error).into_response();
    }
    let is_cursor = path.trim_end_matches('/').ends_with("/cursor");
    let endpoint = if is_cursor { Endpoint::Cursor } else { Endpoint::Pipeline };
    refuse_unread(endpoint, body, error).await
}

/// Its sender has no right to the volume, and so cannot have a transaction ended there.
pub async fn refuse_unread(endpoint: Endpoint, body: Body, error: Error) -> Response {
    let searched = Searched::new(body);
    let read = timeout(SEARCH_TIME_MAX, to_bytes(Body::new(searched.clone()), UNREAD_BYTES_MAX));
    let body = read.await.ok().and_then(Result::ok).unwrap_or_default();
    Outline::guess(endpoint, searched, &body).await.refuse(error.into(), None)
}

/// An error as on every route, with the `code` that libSQL's clients show.
pub fn error_body(Failure { error, code, message }: &Failure) -> Value {
    let mut body = match error {
        // Some clients show only `error`, and a conflict would be run again.
        Error::Identical { lsn, .. } => json!({"error": "already_saved", "lsn": lsn}),
        _ => error::body(error),
    };
    (body["code"], body["message"]) = (code.as_str().into(), message.as_str().into());
    body
}
