//! Questions to a shard's reader about young bytes.
//!
//! A cold volume needs a few small blocks from each of some twenty segments, and a cold node has
//! thousands of such volumes. So questions that wait together leave in one call, and a shard has
//! only a few calls in flight.

use std::{collections::VecDeque, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::Host;
use fencepost_core::{Error, Result, Shard};
use futures::{channel::oneshot, future::join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Priority;
use super::young::{CHUNK_BYTES, Young};
use crate::format::Extent;

/// Calls in flight for one shard and priority.
const CALLS_MAX: usize = 3;
/// What one call asks for, unless it is a single range.
const CALL_BYTES_MAX: u32 = 1 << 20;
const CALL_RANGES_MAX: usize = 256;

/// A way to the node that reads a shard's young objects for all.
#[async_trait]
pub trait ShardReader: Send + Sync {
    /// Whether that is this node.
    fn is_here(&self, shard: Shard) -> bool;

    /// Has [`History::answer`](crate::History::answer) run there. `None` if it has not answered in time.
    async fn ask(&self, shard: Shard, question: Bytes) -> Option<Bytes>;
}

#[derive(Serialize, Deserialize)]
struct Question {
    extents: Vec<Extent>,
    priority: Priority,
}

/// The bytes of each range, unless the whole question is refused.
type Answers<B = Bytes> = Result<Vec<Result<B>>>;
type Waiter = oneshot::Sender<Result<Bytes>>;

/// The ranges that are wanted of one shard, at one priority.
#[derive(Default)]
struct Line {
    waiting: VecDeque<(Extent, Waiter)>,
    callers: usize,
    /// Whether a caller has been started that has not yet looked at `waiting`.
    is_gathering: bool,
}

pub struct Asker {
    pub shard_reader: Arc<dyn ShardReader>,
    host: Arc<dyn Host>,
    lines: [[Mutex<Line>; 2]; Shard::COUNT],
}

impl Asker {
    pub fn new(shard_reader: Arc<dyn ShardReader>, host: Arc<dyn Host>) -> Arc<Self> {
        Arc::new(Self { shard_reader, host, lines: std::array::from_fn(|_| Default::default()) })
    }

    /// The reader's answer. `None` if there is none in time.
    pub async fn ask(
        self: &Arc<Self>,
        extent: Extent,
        priority: Priority,
    ) -> Option<Result<Bytes>> {
        let (shard, (waiter, answer)) = (extent.object.shard, oneshot::channel());
        {
            let mut line = self.line(shard, priority).lock();
            line.waiting.push_back((extent, waiter));
            self.add_caller(&mut line, shard, priority);
        }
        answer.await.ok()
    }

    fn line(&self, shard: Shard, priority: Priority) -> &Mutex<Line> {
        &self.lines[shard.index()][priority as usize]
    }

    fn add_caller(self: &Arc<Self>, line: &mut Line, shard: Shard, priority: Priority) {
        if !line.waiting.is_empty() && !line.is_gathering && line.callers < CALLS_MAX {
            (line.callers, line.is_gathering) = (line.callers + 1, true);
            self.host.detach(self.clone().call_once(shard, priority));
        }
    }

    async fn call_once(self: Arc<Self>, shard: Shard, priority: Priority) {
        // The other blocks of the same read are on tasks that are ready to run.
        tokio::task::yield_now().await;
        let (extents, waiters) = {
            let mut line = self.line(shard, priority).lock();
            let batch = line.take_batch();
            self.add_caller(&mut line, shard, priority);
            batch
        };
        let answers = match extents.is_empty() {
            true => Some(Vec::new()),
            false => self.call(shard, Question { extents, priority }).await,
        };
        let mut line = self.line(shard, priority).lock();
        line.callers -= 1;
        match answers {
            Some(answers) => waiters.into_iter().zip(answers).for_each(|(w, a)| drop(w.send(a))),
            // Those behind would only wait as long again.
            None => line.waiting.clear(),
        }
        self.add_caller(&mut line, shard, priority);
    }

    async fn call(&self, shard: Shard, question: Question) -> Option<Vec<Result<Bytes>>> {
        let answer = self.shard_reader.ask(shard, postcard::to_stdvec(&question).ok()?.into());
        let answer = answer.await?;
        let ranges = postcard::from_bytes::<Answers<&[u8]>>(&answer).ok()?.ok()?;
        Some(ranges.into_iter().map(|range| Ok(answer.slice_ref(range?))).collect())
    }
}

impl Line {
    fn take_batch(&mut self) -> (Vec<Extent>, Vec<Waiter>) {
        self.is_gathering = false;
        let (mut extents, mut waiters, mut bytes) = (Vec::new(), Vec::new(), 0);
        while extents.len() < CALL_RANGES_MAX
            && let Some((next, _)) = self.waiting.front()
            && (extents.is_empty() || next.len.saturating_add(bytes) <= CALL_BYTES_MAX)
            && let Some((extent, waiter)) = self.waiting.pop_front()
        {
            if !waiter.is_canceled() {
                bytes += extent.len;
                extents.push(extent);
                waiters.push(waiter);
            }
        }
        (extents, waiters)
    }
}

/// Answers a question from this node's copy.
pub async fn answer(young: &Young, question: &[u8]) -> Bytes {
    let bytes_of = |extents: &[Extent]| extents.iter().map(|at| u64::from(at.len)).sum::<u64>();
    let (answers, bytes): (Answers, _) = match postcard::from_bytes(question) {
        Ok(Question { extents, priority })
            if (1..=CALL_RANGES_MAX).contains(&extents.len())
                && bytes_of(&extents) <= CHUNK_BYTES.into() =>
        {
            let declined = || Error::Unavailable("read it from the bucket".into());
            let read = async |extent| young.read(extent, priority).await?.ok_or_else(declined);
            let reads = extents.iter().copied().map(read);
            (Ok(join_all(reads).await), bytes_of(&extents) as usize + 8 * extents.len())
        }
        _ => (Err(Error::Invalid("the question is malformed, or asks for too much".into())), 0),
    };
    let answer = postcard::to_io(&answers, Vec::with_capacity(bytes));
    answer.expect("an answer has no unsized sequences").into()
}
