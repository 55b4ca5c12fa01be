//! Many feeds in one stream.
//!
//! A feed of its own costs a gRPC message for nearly every event. Here all that is ready leaves in
//! one message, and a commit that several feeds deliver is in it once. Each feed has its own credit,
//! so one that is not read holds up no other.

mod calls;

use std::task::{Context, Poll, Waker, ready};
use std::{future::poll_fn, mem, sync::Arc};

use fencepost_core::{Commit, Error, Result};
use fencepost_proto::{self as proto, FeedBatch, FeedShare, feed_call, status_of};
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, stream};
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;

use self::calls::read_ahead;
use super::feed::{cursors, encoded_event, parse, trouble};
use super::{Replies, messages::Messages};
use crate::api::{Caller, Delivery, Part, Step, detached};
use crate::bounds::Ticket;

/// With the largest event on top, a message stays under gRPC's usual 4 MiB.
const MESSAGE_BYTES: usize = 256 << 10;
/// A feed that is behind gives way to the others after this much.
const SHARE_BYTES: u64 = 64 << 10;
/// What each step of a feed costs in credit beside its bytes, for the client's queue.
const STEP_BYTES: usize = 128;
/// The calls that are taken for each message, so that their refusals cannot pile up.
const CALLS_AT_ONCE: usize = 256;
/// What the stream counts as beside its feeds.
const STREAM_BYTES: usize = 64 << 10;

/// The next message, and what each open feed may add to it.
#[derive(Default)]
struct Outbox {
    batch: FeedBatch,
    bytes: usize,
    /// Where in the batch each whole commit is, by its address, which holding it keeps unique.
    places: FxHashMap<usize, (u32, Arc<Commit>)>,
    credits: FxHashMap<u64, Credit>,
}

struct Credit {
    bytes: i64,
    /// The feed's, so that it can be woken when it gets credit or is closed.
    waker: Option<Waker>,
}

pub struct Feeds {
    caller: Caller,
    outbox: Arc<Mutex<Outbox>>,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
    last_number: u64,
    _ticket: Ticket,
}

/// The feeds do work only while the stream is polled.
pub fn start(caller: Caller, calls: Messages) -> Result<Replies<FeedBatch>> {
    let mut feeds = Feeds::new(caller.clone())?;
    let mut calls = read_ahead(calls, caller.client().buffer(0)).boxed();
    let batches = stream::poll_fn(move |cx| {
        for taken in 1.. {
            match calls.poll_next_unpin(cx)? {
                Poll::Ready(Some((number, call))) => feeds.take(number, call).map_err(status_of)?,
                Poll::Ready(None) => return Poll::Ready(None),
                Poll::Pending => break,
            }
            if taken == CALLS_AT_ONCE {
                cx.waker().wake_by_ref();
                break;
            }
        }
        feeds.poll_batch(cx).map(|batch| Some(Ok(batch)))
    });
    Ok(caller.while_allowed(batches, |error| Err(status_of(error))))
}

impl Feeds {
    pub fn new(caller: Caller) -> Result<Self> {
        let (_ticket, (outbox, running)) = (caller.admit_stream(STREAM_BYTES)?, Default::default());
        Ok(Self { caller, outbox, running, last_number: 0, _ticket })
    }

    /// False while the next message is full. A call may add its refusal to it.
    pub fn has_room(&self) -> bool {
        self.outbox.lock().bytes < MESSAGE_BYTES
    }

    pub fn poll_batch(&mut self, cx: &mut Context<'_>) -> Poll<FeedBatch> {
        while let Poll::Ready(Some(())) = self.running.poll_next_unpin(cx) {}
        let outbox = &mut *self.outbox.lock();
        if outbox.batch.shares.is_empty() {
            return Poll::Pending;
        }
        outbox.places.clear();
        outbox.bytes = 0;
        Poll::Ready(mem::take(&mut outbox.batch))
    }

    /// An error ends all feeds.
    pub fn take(&mut self, number: u64, call: Result<feed_call::Kind>) -> Result<()> {
        let outbox = &mut *self.outbox.lock();
        let waker = match call {
            Ok(feed_call::Kind::Open(request)) => {
                if number <= mem::replace(&mut self.last_number, number) {
                    return Err(Error::Invalid(
                        "a feed needs a higher number than the last".into(),
                    ));
                }
                outbox.credits.insert(number, Credit { bytes: 0, waker: None });
                let feed = run(self.caller.clone(), number, request, self.outbox.clone());
                self.running.push(feed.boxed());
                None
            }
            Ok(feed_call::Kind::Credit(bytes)) => {
                outbox.credits.get_mut(&number).and_then(|credit| {
                    credit.bytes = credit.bytes.saturating_add(bytes.into());
                    credit.waker.take()
                })
            }
            Ok(feed_call::Kind::Close(_)) => outbox.credits.remove(&number).and_then(|c| c.waker),
            Err(refusal) => {
                self.caller.count(&refusal);
                outbox.end(number, Some(refusal))
            }
        };
        waker.into_iter().for_each(Waker::wake);
        Ok(())
    }
}

async fn run(
    caller: Caller,
    number: u64,
    request: proto::FollowRequest,
    outbox: Arc<Mutex<Outbox>>,
) {
    let opener = caller.clone();
    // On a task of its own, as it holds a share of the node's budget, polled or not.
    let opened = detached(async move {
        let (follow, consumer, wanted) = parse(&request)?;
        opener.open_feed(follow, consumer, wanted).await
    });
    let mut delivery = match opened.await {
        Ok(delivery) => delivery,
        Err(error) => {
            caller.count(&error);
            return drop(outbox.lock().end(number, Some(error)));
        }
    };
    poll_fn(|cx| outbox.lock().poll_feed(number, &mut delivery, cx)).await;
}

impl Outbox {
    /// Adds what a feed has ready. It is done when the feed has ended or been closed.
    fn poll_feed(&mut self, number: u64, feed: &mut Delivery, cx: &mut Context<'_>) -> Poll<()> {
        let Some(credit) = self.credits.get_mut(&number) else { return Poll::Ready(()) };
        credit.waker.get_or_insert_with(|| cx.waker().clone());
        let (credit, mut share) = (credit.bytes, FeedShare { number, ..FeedShare::default() });
        let ending = loop {
            if share.bytes as i64 >= credit {
                break Poll::Pending;
            }
            if share.bytes >= SHARE_BYTES || self.bytes >= MESSAGE_BYTES {
                cx.waker().wake_by_ref();
                break Poll::Pending;
            }
            let bytes = match feed.poll_step(cx) {
                Poll::Pending => break Poll::Pending,
                Poll::Ready(None) => break Poll::Ready(None),
                Poll::Ready(Some(Step::Failed(error))) => break Poll::Ready(Some(error)),
                Poll::Ready(Some(Step::Heartbeat)) => 0,
                Poll::Ready(Some(Step::Started(started))) => {
                    share.started = cursors(started);
                    self.bytes += share.encoded_len();
                    0
                }
                Poll::Ready(Some(Step::Trouble(volume, error))) => {
                    let event = trouble(volume, error).encode_to_vec();
                    let bytes = event.len();
                    share.events.push(self.batch.events.len() as u32);
                    self.batch.events.push(event.into());
                    self.bytes += bytes;
                    bytes
                }
                Poll::Ready(Some(Step::Part(part))) => {
                    let place = self.place_of(part);
                    share.events.push(place);
                    self.batch.events[place as usize].len()
                }
            };
            share.bytes += (STEP_BYTES + bytes) as u64;
            self.bytes += size_of::<FeedShare>();
        };
        if share.bytes > 0 {
            self.credits.entry(number).and_modify(|credit| credit.bytes -= share.bytes as i64);
            self.batch.shares.push(share);
        }
        self.end(number, ready!(ending));
        Poll::Ready(())
    }

    /// Encodes a part, unless another feed has put the same into this batch.
    fn place_of(&mut self, part: Part) -> u32 {
        let next = self.batch.events.len() as u32;
        if part.is_whole_commit() && part.rows.is_none() {
            let entry = self.places.entry(Arc::as_ptr(&part.commit) as usize);
            let (place, _) = entry.or_insert_with(|| (next, part.commit.clone()));
            if *place != next {
                return *place;
            }
        }
        let event = encoded_event(&part);
        self.bytes += event.len();
        self.batch.events.push(event.into());
        next
    }

    /// Adds a feed's last share, and gives its waker.
    fn end(&mut self, number: u64, error: Option<Error>) -> Option<Waker> {
        let failure = error.map(Into::into);
        let share = FeedShare { number, ended: true, failure, ..FeedShare::default() };
        self.bytes += share.encoded_len();
        self.batch.shares.push(share);
        self.credits.remove(&number)?.waker
    }
}
