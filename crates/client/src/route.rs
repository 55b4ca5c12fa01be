//! Which node to ask, and when to ask again.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use fencepost_core::limits::REQUEST_TIME_MAX;
use fencepost_proto::{HeadRequest, call};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::choice::{Choice, PROBE_EVERY, PROBE_TIME_MAX, RETURN_GAP};
use crate::node::Node;
use crate::retries::{Backoff, Reach, RetryBudget};
use crate::{ErrorKind, Result, VolumeName, error::Fault};

/// About three minutes for a restore or a diff of a whole volume, on top of the timeout.
const WAITS_FOR_WORK_MAX: u32 = 20;

/// A client's nodes, in order of preference.
pub struct Nodes {
    all: Vec<Node>,
    choice: Mutex<Choice>,
    /// Whether any node has ever answered.
    reached: AtomicBool,
    probing: Once,
    pub retries: RetryBudget,
    pub timeout: Duration,
}

impl Nodes {
    pub fn new(all: Vec<Node>, timeout: Duration) -> Self {
        Self {
            choice: Choice::new(all.len()).into(),
            all,
            reached: false.into(),
            probing: Once::new(),
            retries: RetryBudget::default(),
            timeout,
        }
    }

    /// The node for calls that name no volume.
    pub fn current(&self) -> usize {
        self.choice.lock().node_for(0)
    }

    pub fn get(&self, index: usize) -> &Node {
        &self.all[index]
    }

    pub fn note_answer(&self) {
        if !self.reached.load(Relaxed) {
            self.reached.store(true, Relaxed);
        }
    }

    /// Moves on from a node that failed a call about `shard`.
    pub fn blame(self: &Arc<Self>, index: usize, shard: usize, fault: &Fault) {
        if let Fault::Answered(kind) = fault {
            self.note_answer();
            if !kind.is_transient() || matches!(kind, ErrorKind::Overloaded(_)) {
                return;
            }
        }
        let is_committing = self.get(index).is_committing();
        let mut choice = self.choice.lock();
        choice.blame(index, shard, is_committing);
        if choice.is_away() {
            self.probing.call_once(|| drop(tokio::spawn(return_to_first(Arc::downgrade(self)))));
        }
    }

    /// Tries a call that is safe to repeat, until it has a lasting answer or the time is up.
    pub async fn ask<'a, T, F>(self: &'a Arc<Self>, call: impl Fn(Try<'a>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        self.ask_within(Tries::new(self.timeout), call).await
    }

    pub fn tries_on(&self, volume: &VolumeName) -> Tries {
        Tries::new(self.timeout).on(volume)
    }

    /// [`Nodes::ask`], with these tries.
    pub async fn ask_within<'a, T, F>(
        self: &'a Arc<Self>,
        mut tries: Tries,
        call: impl Fn(Try<'a>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        loop {
            let this = tries.next(self);
            match call(this).await {
                Ok(answer) => {
                    self.note_answer();
                    return Ok(answer);
                }
                Err(fault) => tries.failed(self, this.index, fault).await?,
            }
        }
    }
}

async fn return_to_first(nodes: Weak<Nodes>) {
    let mut pause = PROBE_EVERY;
    loop {
        tokio::time::sleep(std::mem::replace(&mut pause, PROBE_EVERY)).await;
        let Some(nodes) = nodes.upgrade() else { return };
        if !nodes.choice.lock().is_away() {
            continue;
        }
        let first = Try { index: 0, node: nodes.get(0), by: Instant::now() + PROBE_TIME_MAX };
        // A fresh head needs the whole path to the bucket, even if there is no such volume.
        let probe = call::Kind::Head(HeadRequest { volume: "probe".into(), ..Default::default() });
        let answer = first.session_call(probe).await.map_err(Fault::into_kind);
        if !answer.is_err_and(|kind| kind.is_transient()) {
            nodes.choice.lock().return_shard();
            pause = RETURN_GAP;
        }
    }
}

/// Where one try goes, and by when it must be answered.
#[derive(Clone, Copy)]
pub struct Try<'a> {
    pub index: usize,
    pub node: &'a Node,
    pub by: Instant,
}

impl Try<'_> {
    pub async fn session_call(self, call: call::Kind) -> Result<crate::session::Reply, Fault> {
        self.node.session(self.by).await?.call(call, self.by).await
    }
}

/// The tries of one call.
pub struct Tries {
    pub backoff: Backoff,
    /// Of the volume that the call is about.
    shard: usize,
    waits_for_work: u32,
    /// Why a node last said that it cannot serve the call.
    cause: Option<String>,
}

impl Tries {
    pub fn new(timeout: Duration) -> Self {
        Self { backoff: Backoff::new(timeout), shard: 0, waits_for_work: 0, cause: None }
    }

    pub fn of_transaction(timeout: Duration) -> Self {
        Self { backoff: Backoff::of_transaction(timeout), ..Self::new(timeout) }
    }

    pub fn on(self, volume: &VolumeName) -> Self {
        Self { shard: volume.shard().index(), ..self }
    }

    pub fn next<'a>(&self, nodes: &'a Nodes) -> Try<'a> {
        let index = nodes.choice.lock().node_for(self.shard);
        Try { index, node: nodes.get(index), by: self.answer_by() }
    }

    pub fn answer_by(&self) -> Instant {
        self.backoff.answer_by()
    }

    pub fn is_over(&self) -> bool {
        self.backoff.is_over()
    }

    /// Waits until the next try is due, or returns the error if there is to be none.
    pub async fn failed(
        &mut self,
        nodes: &Arc<Nodes>,
        index: usize,
        mut fault: Fault,
    ) -> Result<(), ErrorKind> {
        if matches!(fault, Fault::Working(_)) && self.waits_for_work < WAITS_FOR_WORK_MAX {
            self.waits_for_work += 1;
            self.backoff.extend(REQUEST_TIME_MAX);
            return Ok(());
        }
        if matches!(fault, Fault::Shed) {
            return Err(fault.into_kind());
        }
        nodes.blame(index, self.shard, &fault);
        // The deadline often cuts the last try short, and its silence would hide the cause.
        match (&mut fault, &self.cause) {
            (Fault::Answered(ErrorKind::Unavailable(cause)), _) => self.cause = Some(cause.clone()),
            (Fault::Lost(why), Some(cause)) => *why += &format!("; the last answer was: {cause}"),
            _ => {}
        }
        self.pause(nodes, fault.into_kind()).await
    }

    /// [`Tries::failed`], where the node has been blamed already.
    pub async fn pause(&mut self, nodes: &Nodes, error: ErrorKind) -> Result<(), ErrorKind> {
        let has_had_answer = nodes.reached.load(Relaxed);
        let client = Reach { nodes: nodes.all.len(), has_had_answer, retries: &nodes.retries };
        let due = self.backoff.next_try_at(&error, client, rand::random()).ok_or(error)?;
        tokio::time::sleep_until(due).await;
        Ok(())
    }
}
