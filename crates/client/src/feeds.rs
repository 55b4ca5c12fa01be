//! All of a client's feeds from one node, on one connection.
//!
//! Its task reads without a pause, and queues each event for the feeds that deliver it, undecoded.
//! A feed gives the node credit as it takes from its queue, which bounds the queue.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::{collections::VecDeque, future::poll_fn, mem, sync::Arc, time::Duration};

use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_proto::{self as proto, FeedBatch, FeedCall, FeedShare, FollowRequest};
use fencepost_proto::{feed_call::Kind, frames};
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, FEEDS, Outbox};
use crate::node::{Address, silence};
use crate::{Bytes, ErrorKind, error::Fault};

/// What a feed that nobody reads can hold in memory, beside one event.
const CREDIT_BYTES: u32 = 4 << 20;
/// Credit goes back to the node in steps of this size.
const CREDIT_STEP_BYTES: u64 = 512 << 10;
/// What a call adds to its request.
const CALL_BYTES: usize = 32;
/// A node sends each feed a heartbeat about every 2 s. After this long without one, the feed moves on.
const SILENT_SECONDS_MAX: u32 = 7;

/// One step of a feed.
pub enum Step {
    /// The first: the cursors from which delivery starts.
    Started(Vec<proto::Cursor>),
    /// Encoded, in memory of its own: it may wait for long, and a slice would keep its message alive.
    Event(Bytes),
    Heartbeat,
}

/// The connection ends when its last feed is dropped.
pub struct Feeds {
    outbox: Arc<Outbox>,
    queues: Arc<Mutex<Queues>>,
    _router: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Queues {
    last_number: u64,
    open: FxHashMap<u64, Queue>,
    /// Set once a feed has waited in vain. Pings do not show that, as a proxy may answer them.
    is_suspect: bool,
    ended: Option<Fault>,
}

#[derive(Default)]
struct Queue {
    /// Each with the credit that taking it frees.
    steps: VecDeque<(Step, u64)>,
    /// What follows them.
    end: Option<Box<Result<(), Fault>>>,
    reader: Option<Waker>,
    /// `None` until the feed has started.
    silent_seconds: Option<u32>,
}

/// One feed of the connection. Dropping it closes it.
pub struct Subscription {
    feeds: Arc<Feeds>,
    number: u64,
    /// Taken from the queue since credit was last given.
    taken_bytes: u64,
}

impl Feeds {
    pub fn start(to: Arc<Address>) -> Arc<Self> {
        let (outbox, queues) = (Arc::<Outbox>::default(), Arc::<Mutex<Queues>>::default());
        let fault = Fault::Lost(format!("{} ended the stream of feeds", to.url));
        let router = tokio::spawn(Router { queues: queues.clone(), fault }.run(to, outbox.clone()));
        Arc::new(Self { outbox, queues, _router: AbortOnDropHandle::new(router) })
    }

    /// Whether new feeds should come here.
    pub fn is_open(&self) -> bool {
        let queues = self.queues.lock();
        !queues.is_suspect && queues.ended.is_none()
    }

    pub fn subscribe(self: Arc<Self>, request: FollowRequest) -> Result<Subscription, Fault> {
        // A node would end the whole stream for it.
        if request.encoded_len() + CALL_BYTES > REQUEST_BYTES_MAX {
            let why = format!("a request to follow is at most {REQUEST_BYTES_MAX} bytes");
            return Err(ErrorKind::TooLarge(why).into());
        }
        let mut queues = self.queues.lock();
        queues.ended.clone().map_or(Ok(()), Err)?;
        queues.last_number += 1;
        let number = queues.last_number;
        queues.open.insert(number, Queue::default());
        // Under the lock, as the numbers must arrive in order.
        self.call(number, Kind::Open(FollowRequest { packed_writes: true, ..request }));
        self.call(number, Kind::Credit(CREDIT_BYTES));
        drop(queues);
        Ok(Subscription { feeds: self, number, taken_bytes: 0 })
    }

    fn call(&self, number: u64, kind: Kind) {
        // If the stream has ended, the router has told each feed.
        let call = FeedCall { number, kind: Some(kind) };
        self.outbox.put(|output| frames::put_message(output, &call));
    }
}

impl Subscription {
    /// The next step, or `None` at the feed's end. It is safe to cancel.
    pub fn next(&mut self) -> impl Future<Output = Result<Option<Step>, Fault>> {
        poll_fn(|cx| self.poll_next(cx))
    }

    fn poll_next(&mut self, cx: &Context<'_>) -> Poll<Result<Option<Step>, Fault>> {
        let mut queues = self.feeds.queues.lock();
        let queue = queues.open.get_mut(&self.number).expect("only its feed removes a queue");
        let Some((step, bytes)) = queue.steps.pop_front() else {
            queue.reader = Some(cx.waker().clone());
            return queue.end.clone().map_or(Poll::Pending, |end| Poll::Ready(end.map(|()| None)));
        };
        drop(queues);
        self.taken_bytes = self.taken_bytes.saturating_add(bytes);
        if self.taken_bytes >= CREDIT_STEP_BYTES {
            let credit = mem::take(&mut self.taken_bytes).try_into().unwrap_or(u32::MAX);
            self.feeds.call(self.number, Kind::Credit(credit));
        }
        Poll::Ready(Ok(Some(step)))
    }

    /// Has new feeds use a new connection.
    pub fn suspect_stream(&self) {
        self.feeds.queues.lock().is_suspect = true;
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.feeds.queues.lock().open.remove(&self.number);
        self.feeds.call(self.number, Kind::Close(proto::Empty {}));
    }
}

impl Queue {
    fn add(&mut self, share: FeedShare, events: &[Bytes]) -> Result<(), Fault> {
        let FeedShare { started, events: places, mut bytes, .. } = share;
        let mut push = |step| self.steps.push_back((step, mem::take(&mut bytes)));
        match self.silent_seconds.replace(0) {
            None => push(Step::Started(started)),
            Some(_) if places.is_empty() => push(Step::Heartbeat),
            Some(_) => {}
        }
        for place in places {
            push(Step::Event(events.get(place as usize).ok_or_else(Fault::misfit)?.clone()));
        }
        self.reader.take().into_iter().for_each(Waker::wake);
        Ok(())
    }

    fn end(&mut self, end: Result<(), Fault>) {
        self.end.get_or_insert(end.into());
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

/// Hands each share to its feed. When it is dropped, all feeds fail with `fault`.
struct Router {
    queues: Arc<Mutex<Queues>>,
    fault: Fault,
}

impl Router {
    async fn run(mut self, to: Arc<Address>, outbox: Arc<Outbox>) {
        self.fault = match Connection::open(&to, &FEEDS, outbox).await {
            Ok(connection) => {
                let is_arriving = connection.is_arriving.clone();
                tokio::select! {
                    biased;
                    fault = connection.run(|message| self.route(message)) => fault,
                    never = self.end_silent_feeds(&to.url, &is_arriving) => never,
                }
            }
            Err(fault) => fault,
        };
    }

    fn route(&self, message: Bytes) -> Result<(), Fault> {
        let batch = FeedBatch::decode(message).map_err(|_| Fault::misfit())?;
        let events = Vec::from_iter(batch.events.iter().map(|it| Bytes::copy_from_slice(it)));
        let open = &mut self.queues.lock().open;
        for share in batch.shares {
            match open.get_mut(&share.number).filter(|queue| queue.end.is_none()) {
                Some(queue) if share.ended => {
                    queue.end(share.failure.map_or(Ok(()), |why| Err(Fault::Answered(why.into()))));
                }
                Some(queue) => queue.add(share, &events)?,
                None => {}
            }
        }
        Ok(())
    }

    /// It counts its own pauses, so time in which this process stood still is not held against a node.
    async fn end_silent_feeds(&self, url: &str, is_arriving: &AtomicBool) -> Fault {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            // On a slow link, heartbeats wait behind a large message.
            if is_arriving.swap(false, Relaxed) {
                continue;
            }
            let Queues { open, is_suspect, .. } = &mut *self.queues.lock();
            // One that is not read may have no credit for a heartbeat.
            for queue in open.values_mut().filter(|it| it.steps.is_empty() && it.end.is_none()) {
                queue.silent_seconds = queue.silent_seconds.map(|seconds| seconds + 1);
                if queue.silent_seconds > Some(SILENT_SECONDS_MAX) {
                    queue.end(Err(silence(url)));
                    *is_suspect = true;
                }
            }
        }
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        queues.open.values_mut().for_each(|queue| queue.end(Err(self.fault.clone())));
        queues.ended = Some(self.fault.clone());
    }
}
