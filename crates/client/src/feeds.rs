//! All of a client's feeds from one node, in one stream.
//!
//! A task reads the stream without a pause, and queues each feed's share. A feed gives the node
//! credit as it takes from its queue, which bounds the queue.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_proto::{self as proto, FeedBatch, FeedCall, FollowRequest, feed_call::Kind};
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, FEEDS, Outbox};
use crate::node::Address;
use crate::{Bytes, ErrorKind, error::Fault};

/// What a feed that nobody reads can hold in memory, beside one event.
const CREDIT_BYTES: u32 = 4 << 20;
/// Credit goes back to the node in steps of this size.
const CREDIT_STEP_BYTES: u64 = 512 << 10;
/// What a call adds to its request.
const CALL_BYTES: usize = 32;

/// What one message had for one feed. With neither cursors nor events, it is a heartbeat.
pub struct Share {
    pub started: Vec<proto::Cursor>,
    /// Each an encoded [`proto::Event`].
    pub events: Vec<Bytes>,
    bytes: u64,
}

/// `None` is the end of the feed.
type Queued = Result<Option<Share>, Fault>;

/// The stream ends when its last feed is dropped.
pub struct Feeds {
    outbox: Arc<Outbox>,
    queues: Arc<Mutex<Queues>>,
    /// Set once a feed has waited in vain. Pings do not show that, as a proxy may answer them.
    is_suspect: AtomicBool,
    _router: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Queues {
    last_number: u64,
    open: FxHashMap<u64, UnboundedSender<Queued>>,
    ended: Option<Fault>,
}

/// One feed of the stream. Dropping it closes it.
pub struct Subscription {
    feeds: Arc<Feeds>,
    number: u64,
    queue: UnboundedReceiver<Queued>,
    /// Taken from the queue since credit was last given.
    taken_bytes: u64,
}

impl Feeds {
    pub fn start(to: Arc<Address>) -> Arc<Self> {
        let (outbox, queues) = (Arc::<Outbox>::default(), Arc::<Mutex<Queues>>::default());
        let fault = Fault::Lost(format!("{} ended the stream of feeds", to.url));
        let router = tokio::spawn(Router { queues: queues.clone(), fault }.run(to, outbox.clone()));
        let (is_suspect, _router) = (AtomicBool::new(false), AbortOnDropHandle::new(router));
        Arc::new(Self { outbox, queues, is_suspect, _router })
    }

    /// Whether new feeds should come here.
    pub fn is_open(&self) -> bool {
        !self.is_suspect.load(Relaxed) && self.queues.lock().ended.is_none()
    }

    pub fn subscribe(self: Arc<Self>, request: FollowRequest) -> Result<Subscription, Fault> {
        // A node would end the whole stream for it.
        if request.encoded_len() + CALL_BYTES > REQUEST_BYTES_MAX {
            let why = format!("a request to follow is at most {REQUEST_BYTES_MAX} bytes");
            return Err(ErrorKind::TooLarge(why).into());
        }
        let ((sender, queue), mut queues) = (unbounded_channel(), self.queues.lock());
        queues.ended.clone().map_or(Ok(()), Err)?;
        queues.last_number += 1;
        let number = queues.last_number;
        queues.open.insert(number, sender);
        // Under the lock, as the numbers must arrive in order.
        self.call(number, Kind::Open(request));
        self.call(number, Kind::Credit(CREDIT_BYTES));
        drop(queues);
        Ok(Subscription { feeds: self, number, queue, taken_bytes: 0 })
    }

    fn call(&self, number: u64, kind: Kind) {
        // If the stream has ended, the router has told each feed.
        let call = FeedCall { number, kind: Some(kind) };
        self.outbox.put(|output| proto::frames::put_message(output, &call));
    }
}

impl Subscription {
    /// The next share, or `None` at the feed's end. It is safe to cancel.
    pub async fn next(&mut self) -> Queued {
        let share = self.queue.recv().await.unwrap_or_else(|| Err(Fault::misfit()))?;
        self.taken_bytes += share.as_ref().map_or(0, |share| share.bytes);
        if self.taken_bytes >= CREDIT_STEP_BYTES {
            let credit = std::mem::take(&mut self.taken_bytes).try_into().unwrap_or(u32::MAX);
            self.feeds.call(self.number, Kind::Credit(credit));
        }
        Ok(share)
    }

    /// Has new feeds use a new stream.
    pub fn suspect_stream(&self) {
        self.feeds.is_suspect.store(true, Relaxed);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if self.feeds.queues.lock().open.remove(&self.number).is_some() {
            self.feeds.call(self.number, Kind::Close(proto::Empty {}));
        }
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
            Ok(connection) => connection.run(|message| self.route(message)).await,
            Err(fault) => fault,
        };
    }

    fn route(&self, message: Bytes) -> Result<(), Fault> {
        let FeedBatch { mut events, shares } =
            FeedBatch::decode(message).map_err(|_| Fault::misfit())?;
        // Copies, or an event that waits would keep its whole message in memory.
        events.iter_mut().for_each(|event| *event = Bytes::copy_from_slice(event));
        let open = &mut self.queues.lock().open;
        for proto::FeedShare { number, started, events: places, bytes, ended, failure } in shares {
            if ended {
                let last = failure.map_or(Ok(None), |why| Err(Fault::Answered(why.into())));
                open.remove(&number).map(|queue| queue.send(last));
            } else if let Some(queue) = open.get(&number) {
                let event = |place: &u32| events.get(*place as usize).cloned();
                let events = places.iter().map(event).collect::<Option<_>>();
                let events = events.ok_or_else(Fault::misfit)?;
                drop(queue.send(Ok(Some(Share { started, events, bytes }))));
            }
        }
        Ok(())
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        let mut queues = self.queues.lock();
        queues.open.drain().for_each(|(_, queue)| drop(queue.send(Err(self.fault.clone()))));
        queues.ended = Some(self.fault.clone());
    }
}
