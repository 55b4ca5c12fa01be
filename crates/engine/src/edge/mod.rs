//! The side of a node that serves clients, from replicas of the volumes that they use.

mod admission;
mod alerts;
mod archive;
mod commits;
mod feed;
mod foresight;
mod images;
mod reads;
mod replica;
mod replicas;
mod siblings;
mod table;
mod transaction;
mod turns;
mod warming;

use std::sync::Arc;

use fencepost_core::{Error, Result, limits::REQUEST_TIME_MAX};
use fencepost_sequencer::Answer;
use tokio::sync::Semaphore;

use crate::{config::Env, links::Routes};
pub use replicas::Replicas;

/// Small volumes whose pages are being fetched ahead of need at once.
const WARMING_SMALL_MAX: usize = 48;
/// Larger ones have shown that they are busy, so they do not queue behind thousands of small ones.
const WARMING_LARGER_MAX: usize = 4;
/// Calls to siblings at once. Each takes a connection.
const COPYING_MAX: usize = 32;

pub struct Edge {
    env: Arc<Env>,
    routes: Arc<Routes>,
    pub replicas: Arc<Replicas>,
    admission: admission::Admission,
    warming_small: Semaphore,
    warming_larger: Semaphore,
    copying: Semaphore,
}

impl Edge {
    pub fn new(env: Arc<Env>, routes: Arc<Routes>, replicas: Arc<Replicas>) -> Arc<Self> {
        let admission = admission::Admission::new();
        let [warming_small, warming_larger, copying] =
            [WARMING_SMALL_MAX, WARMING_LARGER_MAX, COPYING_MAX].map(Semaphore::new);
        Arc::new(Self { env, routes, replicas, admission, warming_small, warming_larger, copying })
    }
}

/// Gives up on a request that changes nothing, in time to say so.
pub async fn in_time<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(REQUEST_TIME_MAX, request).await.unwrap_or_else(|_| Err(out_of_time()))
}

fn out_of_time() -> Error {
    Error::Unavailable(
        "the volume's sequencer or the object store did not answer in time; try again".into(),
    )
}

/// Only a peer of another protocol version, which is not let in, could give such an answer.
fn unexpected(answer: &Answer) -> Error {
    tracing::error!(?answer, "a sequencer gave the wrong kind of answer");
    Error::Unavailable("a sequencer gave the wrong kind of answer".into())
}
