//! Many feeds in one stream.
//!
//! A feed of its own costs a gRPC message for nearly every event. Here all that is ready leaves in
//! one message, and a commit that several feeds deliver is in it once. Each feed has its own credit,
//! so one that is not read holds up no other.
//!
//! The commits of feeds that are current come from the stream's [`CursorTable`]. A feed itself runs only
//! to start, to catch up, for a large commit, for rows that it must decode and for its heartbeats.

mod calls;
mod outbox;

use std::task::{Context, Poll};
use std::{future::poll_fn, mem, sync::Arc};

use fencepost_core::{Error, Result};
use fencepost_proto::{self as proto, FeedBatch, feed_call, status_of};
use fencepost_service::CursorTable;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, stream};
use parking_lot::Mutex;

use self::calls::read_ahead;
use self::outbox::{Form, Outbox};
use super::feed::{detail, parse};
use super::{Replies, messages::Messages};
use crate::api::{Caller, detached};
use crate::bounds::Ticket;

/// The calls that are taken for each message, so that their refusals cannot pile up.
const CALLS_AT_ONCE: usize = 256;
/// What the stream counts as beside its feeds.
const STREAM_BYTES: usize = 64 << 10;

pub struct Feeds {
    caller: Caller,
    outbox: Arc<Mutex<Outbox>>,
    table: Option<Arc<dyn CursorTable>>,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
    last_number: u64,
    _ticket: Ticket,
}

/// The feeds do work only while the stream is polled.
pub fn start(caller: Caller, calls: Messages) -> Result<Replies<FeedBatch>> {
    caller.client().seat.admit_feed()?;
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
        Ok(Self { table: caller.cursor_table(), caller, outbox, running, last_number: 0, _ticket })
    }

    /// False while the next message is full. A call may add its refusal to it.
    pub fn has_room(&self) -> bool {
        self.outbox.lock().has_room()
    }

    pub fn poll_batch(&mut self, cx: &mut Context<'_>) -> Poll<FeedBatch> {
        self.take_offers(cx);
        while let Poll::Ready(Some(())) = self.running.poll_next_unpin(cx) {}
        self.outbox.lock().take_message().map_or(Poll::Pending, Poll::Ready)
    }

    fn take_offers(&self, cx: &mut Context<'_>) {
        let (Some(table), outbox) = (&self.table, &mut *self.outbox.lock()) else { return };
        while table.poll_offer(cx, &mut |offer| outbox.take_offer(offer, &self.caller)).is_ready() {
            if !outbox.has_room_for_offers() {
                return cx.waker().wake_by_ref();
            }
        }
    }

    /// An error ends all feeds.
    pub fn take(&mut self, number: u64, call: Result<feed_call::Kind>) -> Result<()> {
        match call {
            Ok(feed_call::Kind::Open(request)) => self.open(number, request)?,
            Ok(feed_call::Kind::Credit(bytes)) => self.outbox.lock().add_credit(number, bytes),
            Ok(feed_call::Kind::Close(_)) => self.outbox.lock().close(number),
            Err(refusal) => {
                self.caller.count(&refusal);
                self.outbox.lock().end(number, Some(refusal));
            }
        }
        Ok(())
    }

    fn open(&mut self, number: u64, request: proto::FollowRequest) -> Result<()> {
        if number <= mem::replace(&mut self.last_number, number) {
            return Err(Error::Invalid("a feed needs a higher number than the last".into()));
        }
        // An unknown detail fails this feed alone, as it starts.
        let (detail, is_packed) = (detail(&request).unwrap_or_default(), request.packed_writes);
        self.outbox
            .lock()
            .open(number, Form { detail, is_packed, has_rows: request.rows.is_some() });
        let (caller, table) = (self.caller.clone(), self.table.clone().zip(Some(number)));
        let start = async move {
            let (follow, consumer, wanted) = parse(&request, true)?;
            caller.open_feed(follow, consumer, wanted, table).await
        };
        let (caller, outbox) = (self.caller.clone(), self.outbox.clone());
        // On a task of its own, as it holds a share of the node's budget, polled or not.
        let started = detached(start);
        let run = async move {
            match started.await {
                Ok(mut steps) => {
                    poll_fn(|cx| outbox.lock().poll_feed(number, &mut steps, cx)).await
                }
                Err(error) => {
                    caller.count(&error);
                    outbox.lock().end(number, Some(error));
                }
            }
        };
        self.running.push(run.boxed());
        Ok(())
    }
}
