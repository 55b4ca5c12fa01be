//! The time that a request has, and the errors of one that gets no proper answer.

use fencepost_core::{Error, Result, limits::REQUEST_TIME_MAX};
pub use fencepost_edge::out_of_time;
use fencepost_sequencer::Answer;

/// Gives up on a request that changes nothing, in time to say so.
pub async fn in_time<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(REQUEST_TIME_MAX, request).await.unwrap_or_else(|_| Err(out_of_time()))
}

/// Only a peer of another protocol version, which is not let in, could give such an answer.
pub fn unexpected(answer: &Answer) -> Error {
    tracing::error!(?answer, "a sequencer gave the wrong kind of answer");
    Error::Unavailable("a sequencer gave the wrong kind of answer".into())
}
