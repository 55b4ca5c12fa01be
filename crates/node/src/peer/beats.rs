//! Tells an answer that takes long from a connection that has died without a word.
//!
//! A firewall may forget one connection while pings pass on others. So an answer that is not ready
//! soon comes with the status 202, and a byte for each beat of waiting goes before it.

use std::{convert::Infallible, io, time::Duration};

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes};
use futures::{FutureExt, StreamExt, stream};
use hyper::body::Incoming;
use tokio::time::timeout;

use super::MESSAGE_BYTES_MAX;

const BEAT: Duration = Duration::from_millis(500);
const WAITING: u8 = 0;
const READY: u8 = 1;
/// A connection is dead after this much silence. It leaves a request the time to run elsewhere.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// A question gets this long for each of its bytes on top, which is 1 MB/s.
const BYTE_TIME: Duration = Duration::from_micros(1);

/// For how long a connection may be silent after this question.
pub fn patience(question: &[u8]) -> Duration {
    SILENCE_MAX + BYTE_TIME * question.len() as u32
}

/// The work ends with its connection.
pub async fn respond(answer: impl Future<Output = Bytes> + Send + 'static) -> Response {
    let mut answer = answer.boxed();
    if let Ok(answer) = timeout(BEAT, &mut answer).await {
        return answer.into_response();
    }
    let pieces = stream::unfold(Some(answer), async |answer| {
        let mut answer = answer?;
        Some(match timeout(BEAT, &mut answer).await {
            Ok(answer) => (vec![Bytes::from_static(&[READY]), answer], None),
            Err(_) => (vec![Bytes::from_static(&[WAITING])], Some(answer)),
        })
    });
    let pieces = pieces.flat_map(stream::iter).map(Ok::<_, Infallible>);
    (StatusCode::ACCEPTED, Body::from_stream(pieces)).into_response()
}

/// Fails once nothing has arrived for `patience`.
pub async fn read(response: Response<Incoming>, patience: Duration) -> io::Result<Bytes> {
    let has_beats = response.status() == StatusCode::ACCEPTED;
    let (mut pieces, mut body) = (Body::new(response.into_body()).into_data_stream(), Vec::new());
    while let Some(piece) = timeout(patience, pieces.next()).await? {
        body.extend_from_slice(&piece.map_err(io::Error::other)?);
        if body.len() > MESSAGE_BYTES_MAX {
            return Err(io::Error::other("the answer is too large"));
        }
    }
    let mut body = Bytes::from(body);
    while has_beats && body.try_get_u8().map_err(io::Error::other)? == WAITING {}
    Ok(body)
}
