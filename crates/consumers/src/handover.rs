//! Lets one node write a consumer for all.
//!
//! Its object takes one write a second, so saves through many nodes would wait longer than a lease
//! lasts. The object names the node that wrote it last, and while that is recent, other nodes hand
//! their saves to that one. Where nodes cannot dial each other, they hand them to a hub, which never
//! hands them on. Nothing depends on it: a node that gets no answer writes for itself.

use std::{future::ready, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Result, Share, VolumeName};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::record::{CheckedCursors, Occasion};

/// A node that wrote this lately will probably write again.
pub const RECENT: Duration = Duration::from_secs(3);
/// The gap between two writes, with the requests around it.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(2500);

/// A way to the other nodes of the store.
#[async_trait]
pub trait Peers: Send + Sync {
    /// At which they reach this node.
    fn address(&self) -> &str;

    /// The address of a node that all can dial. They agree on it for a consumer, except for moments.
    fn hub(&self, consumer: &VolumeName) -> Option<String>;

    /// Has [`Consumers::answer`](crate::Consumers::answer) run there. `None` if it gives no answer.
    async fn ask(&self, address: &str, question: Bytes) -> Option<Bytes>;
}

/// Saves of one consumer.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    pub key: String,
    /// As the sender read it. Saves that come late must not reach a successor of the same name.
    pub removals: u64,
    pub saves: Vec<(CheckedCursors, Occasion)>,
}

impl Handover {
    /// The verdict on each save, of the first of these nodes that has made them all.
    pub async fn send(&self, peers: &dyn Peers, to: &[String]) -> Option<Vec<Result<Share>>> {
        let answers = FuturesUnordered::from_iter(to.iter().map(|it| self.ask(peers, it)));
        answers.filter_map(ready).next().await
    }

    async fn ask(&self, peers: &dyn Peers, address: &str) -> Option<Vec<Result<Share>>> {
        let question = postcard::to_stdvec(self).expect("saves are plain data");
        let answer = timeout(ANSWER_TIME_MAX, peers.ask(address, question.into())).await.ok()??;
        let verdicts: Vec<Result<Share>> = postcard::from_bytes(&answer).ok()?;
        let has_failed = verdicts.iter().any(|it| it.as_ref().is_err_and(|it| it.is_transient()));
        (verdicts.len() == self.saves.len() && !has_failed).then_some(verdicts)
    }
}
