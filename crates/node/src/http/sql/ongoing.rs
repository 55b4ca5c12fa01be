//! Tells the requests of open transactions from others, while busy connections have no room left.
//!
//! Those that fill it may be waiting for such a request's locks. There are no more of these than nodes
//! have places for transactions, so they may use the room that busy connections leave.

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use super::baton::seems_held;
use super::routes::runs_sql;
use super::searched::{BATON_KEY, first_field};
use crate::bounds::LOOP_BYTES_MAX;

/// A request has this long to show its baton.
const PATIENCE: Duration = Duration::from_secs(1);

/// Whether a request goes on with a held stream. Its `body` can still be read whole.
pub async fn goes_on(head: &Parts, body: &mut Body) -> bool {
    if !runs_sql(head) {
        return false;
    }
    let (mut rest, until) = (std::mem::take(body).into_data_stream(), Instant::now() + PATIENCE);
    let (mut start, mut baton, mut failure) = (Vec::new(), None, None);
    while baton.is_none() && start.len() <= LOOP_BYTES_MAX && failure.is_none() {
        match timeout_at(until, rest.next()).await {
            Ok(Some(Ok(piece))) => start.extend_from_slice(&piece),
            Ok(Some(Err(error))) => failure = Some(Err(error)),
            Ok(None) => {
                *body = start.into();
                return false;
            }
            Err(_) => break,
        }
        baton = first_field(&start, BATON_KEY);
    }
    let read = [Ok(Bytes::from(start))].into_iter().chain(failure);
    *body = Body::from_stream(stream::iter(read).chain(rest));
    baton.flatten().is_some_and(|it| seems_held(&it))
}
