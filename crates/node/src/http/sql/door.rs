//! Refuses sales before they are routed, while the queue of [`Starts`] is full.
//!
//! In an overload most requests are refused, so a refusal must cost little more than its read and its
//! write. Only a request that both starts and closes its stream is refused here. Its client has no
//! transaction to lose, so the answer is always the same. Any other takes the usual way, on which
//! [a refusal](super::refusal) tells each driver what has become of its stream.

use std::{sync::Arc, time::Duration};

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use fencepost_sql::Failure;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep_until};

use super::baton::seems_held;
use super::refusal::{error_body, seems_to_close};
use super::routes::{is_pipeline, volume_in};
use super::searched::{BATON_KEY, first_field};
use crate::bounds::{Client, SMALL_BYTES_MAX, Starts};
use crate::http::Refusal;

/// A refusal is held back this long. Tills that come straight back would otherwise take all of the
/// node's time for their refusals.
const PAUSE: Duration = Duration::from_millis(500);

/// Holds back a refusal on the usual way, if its request would have begun a transaction.
pub async fn pause_before(failure: &Failure, body: &[u8], client: &Client, began: Instant) {
    let is_held = || first_field(body, BATON_KEY).flatten().is_some_and(|it| seems_held(&it));
    if failure.code == "OVERLOADED" && !is_held() {
        hold_back(client, began).await;
    }
}

async fn hold_back(client: &Client, began: Instant) {
    if client.seat.may_linger() {
        sleep_until(began + PAUSE).await;
    }
}

pub struct Door {
    starts: Arc<Starts>,
    pub failure: Failure,
    status: StatusCode,
    headers: HeaderMap,
    body: Bytes,
}

impl Door {
    pub fn new(starts: Arc<Starts>) -> Self {
        let failure = Failure::from(Starts::refusal());
        let (mut head, _) = Refusal(Starts::refusal()).into_response().into_parts();
        head.headers.remove(header::CONTENT_LENGTH);
        let body = error_body(&failure).to_string().into();
        Self { starts, failure, status: head.status, headers: head.headers, body }
    }

    /// Whether the request is to be refused. If so, its body has been read.
    pub fn turns_away(&self, request: &mut Request) -> bool {
        if !(is_pipeline(request) && self.starts.is_full(volume_in(request.uri()))) {
            return false;
        }
        let length = request.body().size_hint().exact();
        let Some(length) = length.filter(|it| *it <= SMALL_BYTES_MAX as u64) else { return false };
        let mut rest = std::mem::take(request.body_mut()).into_data_stream();
        *request.body_mut() = match rest.next().now_or_never().flatten() {
            Some(Ok(body)) if body.len() as u64 == length => {
                if first_field(&body, BATON_KEY).flatten().is_none() && seems_to_close(&body) {
                    return true;
                }
                body.into()
            }
            // A body that has yet to arrive is waited for on the usual way, within its limits.
            first => Body::from_stream(stream::iter(first).chain(rest)),
        };
        false
    }

    pub async fn refuse(&self, client: &Client) -> Response {
        fencepost_sql::meters::count_unread(&self.failure);
        hold_back(client, Instant::now()).await;
        let mut response = Response::new(self.body.clone().into());
        (*response.status_mut(), *response.headers_mut()) = (self.status, self.headers.clone());
        response
    }
}
