//! The two things that a framed connection can serve.

use std::task::{Context, Poll};

use fencepost_core::{Error, Result};
use fencepost_proto::frames::{self, Route};
use fencepost_proto::{Answers, status_of};
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use tonic::Status;

use super::connection::Stream;
use crate::grpc::{feeds::Feeds, inbox::Inbox};
use crate::{api::Caller, session::Session};

impl Stream for Session {
    const ROUTE: Route = frames::SESSION;

    fn wants_calls(&self) -> bool {
        self.wants_calls()
    }

    fn take_calls(&mut self, inbox: &mut Inbox) -> Result<Option<()>, Status> {
        inbox.next_calls(|call| self.take(call))
    }

    fn put_frames(&mut self, cx: &mut Context<'_>, output: &mut Vec<u8>, room_bytes: usize) {
        self.poll(cx);
        if room_bytes > 0 && self.has_news() {
            let (begun, _) = self.drain(room_bytes, |answer| frames::put_answer(output, &answer));
            frames::put_message(output, &Answers { answers: Vec::new(), begun });
        }
    }

    fn close(&mut self) {
        self.close();
    }

    fn poll_end(&self) -> Poll<Option<Error>> {
        if self.is_over() { Poll::Ready(self.failure()) } else { Poll::Pending }
    }
}

/// Feeds, until their token ends or the node stops.
pub struct FeedStream {
    /// The error is why they have ended, unless they were closed.
    feeds: Result<Feeds, Option<Error>>,
    /// In a set, so that it is polled only when it has been woken.
    ended: FuturesUnordered<BoxFuture<'static, Error>>,
}

impl FeedStream {
    pub fn new(caller: Caller) -> Result<Self> {
        let ended = FuturesUnordered::from_iter([caller.ended().boxed()]);
        Ok(Self { feeds: Ok(Feeds::new(caller)?), ended })
    }
}

impl Stream for FeedStream {
    const ROUTE: Route = frames::FEEDS;
    const GIVES_WAY: bool = true;

    fn wants_calls(&self) -> bool {
        self.feeds.as_ref().is_ok_and(Feeds::has_room)
    }

    fn take_calls(&mut self, inbox: &mut Inbox) -> Result<Option<()>, Status> {
        let next = self.feeds.as_mut().ok().zip(inbox.next_feed_call()?);
        next.map(|(feeds, (number, call))| feeds.take(number, call).map_err(status_of)).transpose()
    }

    fn put_frames(&mut self, cx: &mut Context<'_>, output: &mut Vec<u8>, room_bytes: usize) {
        if let Poll::Ready(Some(why)) = self.ended.poll_next_unpin(cx) {
            self.feeds = Err(Some(why));
        }
        let (Ok(feeds), length_max) = (&mut self.feeds, output.len() + room_bytes) else { return };
        while output.len() < length_max
            && let Poll::Ready(batch) = feeds.poll_batch(cx)
        {
            frames::put_message(output, &batch);
        }
    }

    fn close(&mut self) {
        self.feeds = Err(None);
    }

    fn poll_end(&self) -> Poll<Option<Error>> {
        self.feeds.as_ref().err().cloned().map_or(Poll::Pending, Poll::Ready)
    }
}
