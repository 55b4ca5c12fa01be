//! Refuses a request whose transaction this node could not end.
//!
//! The holder cannot tell that a request went missing, so a `COMMIT` with the same baton would save
//! the rest. The client therefore gets a *spent* baton in its place, with which it can only roll back.
//! Clients take a baton only from an answer with the status 200, so the error goes in the results.

use axum::body::{Body, Bytes, to_bytes};
use axum::http::{StatusCode, header};
use axum::response::Response;
use fencepost_core::Error;
use fencepost_sql::Failure;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;
use tokio::time::timeout;

use super::refused::{SEARCH_TIME_MAX, Searched};
use super::{Endpoint, baton, error_body, refuse};
use crate::bounds::SMALL_BYTES_MAX;

/// A longer pipeline gets too few results, which its client takes for an error too.
const RESULTS_MAX: usize = 256;

/// For a request that has not come past the front. Its body is unread, or else empty.
pub async fn refuse_unread(path: &str, body: Body, error: Error) -> Response {
    let endpoint = if path.ends_with("/cursor") { Endpoint::Cursor } else { Endpoint::Pipeline };
    let searched = Searched::new(body);
    let read = timeout(SEARCH_TIME_MAX, to_bytes(Body::new(searched.clone()), SMALL_BYTES_MAX));
    let body = read.await.ok().and_then(Result::ok).unwrap_or_default();
    refuse_unended(endpoint, searched, body, error.into()).await
}

/// `body` is empty unless it has been read whole.
pub async fn refuse_unended(
    endpoint: Endpoint,
    searched: Searched,
    body: Bytes,
    failure: Failure,
) -> Response {
    // That is no refusal, and must not pass for a statement's error.
    let is_unknown = matches!(failure.error, Error::OutcomeUnknown { .. });
    let spent = searched.baton().await.and_then(|text| baton::spend(&text));
    let Some(spent) = spent.filter(|_| !is_unknown) else { return refuse(failure) };
    let mut head = error_body(&failure);
    let result =
        json!({"type": "error", "error": {"code": head["code"], "message": head["message"]}});
    (head["baton"], head["base_url"]) = (spent.into(), json!(null));
    let text = match endpoint {
        Endpoint::Pipeline => {
            head["results"] = vec![result; count_requests(&body).min(RESULTS_MAX)].into();
            head.to_string()
        }
        Endpoint::Cursor => format!("{head}\n{result}\n"),
    };
    let (mut parts, _) = refuse(failure).into_parts();
    parts.status = StatusCode::OK;
    parts.headers.remove(header::RETRY_AFTER);
    parts.headers.remove(header::WWW_AUTHENTICATE);
    Response::from_parts(parts, text.into())
}

fn count_requests(body: &[u8]) -> usize {
    #[derive(Deserialize)]
    struct Outline {
        requests: Vec<IgnoredAny>,
    }
    serde_json::from_slice(body).map_or(1, |Outline { requests }| requests.len())
}
