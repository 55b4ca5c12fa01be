//! Messages over a connection. Whatever is waiting goes into one frame; nothing waits to be batched.
//!
//! One task serves each end. It waits in [`Inbox::next`], which also writes what others have put
//! into the [`Outbox`]. On the loop that task runs behind all that was ready before it, so what one
//! round has for a link leaves in one write.

use std::task::{Context, Poll, ready};
use std::{future::poll_fn, io, pin::Pin, time::Duration};

use fencepost_service::Connection;
use fencepost_wire::encoding::{append, split};
use futures::{SinkExt, StreamExt};
use serde::Serialize;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Sleep, sleep};

use super::bounds::{Bounded, take};

/// A frame takes no more messages past this size, so that a slow link shows signs of life.
const FRAME_BYTES: usize = 128 << 10;
/// The messages handled under one lock.
const BATCH_MESSAGES: usize = 1024;
/// A connection that takes no frame for this long is given up.
const SEND_PATIENCE: Duration = Duration::from_secs(15);

/// One end of a link.
pub struct Pipe<Out, In> {
    pub outbox: Outbox<Out>,
    pub inbox: Inbox<Out, In>,
}

/// Dropping it ends the link, once what it was given has been written.
///
/// It has no bound of its own: each end closes a link whose pings are late.
pub struct Outbox<Out>(UnboundedSender<Out>);

impl<Out> Outbox<Out> {
    /// A message for a link that has ended is dropped.
    pub fn send(&self, message: Out) {
        drop(self.0.send(message));
    }
}

/// Dropping it ends the link at once.
pub enum Inbox<Out, In> {
    Local(UnboundedReceiver<In>),
    Remote(Remote<Out>),
}

impl<Out, In> Pipe<Out, In> {
    /// Both ends of a link within one process.
    pub fn pair() -> (Self, Pipe<In, Out>) {
        let ((out_tx, out_rx), (in_tx, in_rx)) = (unbounded_channel(), unbounded_channel());
        (
            Self { outbox: Outbox(out_tx), inbox: Inbox::Local(in_rx) },
            Pipe { outbox: Outbox(in_tx), inbox: Inbox::Local(out_rx) },
        )
    }

    /// This end of a link to another node. A frame that cannot be read or sent ends it.
    pub fn over(connection: Connection) -> Self {
        let (outbox, queue) = unbounded_channel();
        let remote = Remote { connection, queue, is_writing: false, stuck: None, has_ended: false };
        Self { outbox: Outbox(outbox), inbox: Inbox::Remote(remote) }
    }
}

impl<Out: Serialize, In: Bounded> Pipe<Out, In> {
    /// Ends the link with one last message.
    pub async fn close_with(self, last: Out) {
        let Self { outbox, inbox } = self;
        outbox.send(last);
        drop(outbox);
        if let Inbox::Remote(mut remote) = inbox {
            drop(poll_fn(|cx| remote.poll_write(cx)).await);
        }
    }
}

impl<Out: Serialize, In: Bounded> Inbox<Out, In> {
    /// Adds all that has arrived to `batch`, and says in how many frames. `None` once the link has
    /// ended. Nothing is lost if it is cancelled.
    pub async fn next(&mut self, batch: &mut Vec<In>) -> Option<usize> {
        match self {
            Self::Local(queue) => (queue.recv_many(batch, BATCH_MESSAGES).await > 0).then_some(1),
            Self::Remote(remote) => poll_fn(|cx| remote.poll(cx, batch)).await,
        }
    }
}

pub struct Remote<Out> {
    connection: Connection,
    queue: UnboundedReceiver<Out>,
    /// Whether the connection has yet to take all of the last frame.
    is_writing: bool,
    /// Set only if it did not at once, so most frames cost no timer.
    stuck: Option<Pin<Box<Sleep>>>,
    has_ended: bool,
}

impl<Out: Serialize> Remote<Out> {
    fn poll<In: Bounded>(&mut self, cx: &mut Context, batch: &mut Vec<In>) -> Poll<Option<usize>> {
        if self.has_ended {
            return Poll::Ready(None);
        }
        // A write fails when the other end has closed, and its goodbye is then still to be read.
        self.has_ended = self.poll_write(cx).is_ready();
        let mut frames = 0;
        while batch.len().max(frames) < BATCH_MESSAGES
            && let Poll::Ready(frame) = self.connection.stream.poll_next_unpin(cx)
        {
            if frame.and_then(|frame| decode_into(&frame, batch)).is_none() {
                self.has_ended = true;
                break;
            }
            frames += 1;
        }
        match frames {
            0 if self.has_ended => Poll::Ready(None),
            0 => Poll::Pending,
            _ => Poll::Ready(Some(frames)),
        }
    }

    /// Writes what is queued. It is ready only when the link has ended.
    fn poll_write(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let written = self.poll_frames(cx);
        if written.is_pending() && self.is_writing {
            let stuck = self.stuck.get_or_insert_with(|| Box::pin(sleep(SEND_PATIENCE)));
            return stuck.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()));
        }
        written
    }

    fn poll_frames(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let sink = &mut self.connection.sink;
        loop {
            ready!(sink.poll_ready_unpin(cx))?;
            ready!(sink.poll_flush_unpin(cx))?;
            let first = self.queue.poll_recv(cx);
            self.is_writing = first.is_ready();
            if let Poll::Ready(None) = first {
                return sink.poll_close_unpin(cx);
            }
            self.stuck = None;
            let Poll::Ready(Some(first)) = first else { return Poll::Pending };
            let mut frame = append(Vec::with_capacity(2048), &first);
            while frame.len() < FRAME_BYTES
                && let Ok(next) = self.queue.try_recv()
            {
                frame = append(frame, &next);
            }
            sink.start_send_unpin(frame.into())?;
        }
    }
}

/// Adds all of a frame's messages to `batch`, or none.
fn decode_into<T: Bounded>(frame: &[u8], batch: &mut Vec<T>) -> Option<()> {
    let (before, mut rest) = (batch.len(), frame);
    // A message of two bytes takes a hundred in memory, so their number needs a bound too.
    while frame.len() - rest.len() < FRAME_BYTES
        && let Some((message, later)) = split(rest)
        && let Some(message) = take(message)
    {
        batch.push(message);
        rest = later;
    }
    if !rest.is_empty() {
        batch.truncate(before);
    }
    rest.is_empty().then_some(())
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use fencepost_core::{
        Changes, CommitId, Error, Head, Lane, Lsn, PageSet, Proposal, Resize, Timestamp, Write,
    };
    use fencepost_sequencer::{Question, Reply, Request};
    use fencepost_wire::encoding::Added;
    use futures::{FutureExt, stream};
    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
    use tokio::time::{Instant, timeout};

    use super::*;
    use crate::transport::{Call, FromLane, Hello, Order, Presence, ToLane, decode, encode};

    #[tokio::test]
    async fn a_link_that_cannot_send_ends() {
        let sink = futures::sink::unfold((), async |(), _: Bytes| Err(std::io::Error::other("no")));
        let connection = Connection { sink: Box::pin(sink), stream: stream::pending().boxed() };
        let mut pipe = Pipe::<u8, ToLane>::over(connection);
        pipe.outbox.send(1);
        assert_eq!(pipe.inbox.next(&mut Vec::new()).now_or_never(), Some(None));
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_takes_no_frame_is_given_up() {
        let sink = futures::sink::unfold((), |(), _: Bytes| std::future::pending());
        let connection = Connection { sink: Box::pin(sink), stream: stream::pending().boxed() };
        let (mut pipe, began) = (Pipe::<u8, ToLane>::over(connection), Instant::now());
        pipe.outbox.send(1);
        assert_eq!(timeout(2 * SEND_PATIENCE, pipe.inbox.next(&mut Vec::new())).await, Ok(None));
        assert_eq!(began.elapsed(), SEND_PATIENCE);
    }

    #[tokio::test]
    async fn what_waits_leaves_in_one_frame_and_a_dropped_outbox_then_ends_the_link() {
        let (sink, written) = futures::channel::mpsc::unbounded::<Bytes>();
        let sink = Box::pin(sink.sink_map_err(io::Error::other));
        let Pipe { outbox, mut inbox } =
            Pipe::<u8, ToLane>::over(Connection { sink, stream: stream::pending().boxed() });
        (7..10).for_each(|message| outbox.send(message));
        drop(outbox);
        assert_eq!(inbox.next(&mut Vec::new()).await, None);
        assert_eq!(written.collect::<Vec<_>>().await, [&[1, 7, 1, 8, 1, 9][..]]);
    }

    fn decode_all<T: Bounded>(frame: &[u8]) -> Option<Vec<T>> {
        let mut batch = Vec::new();
        let decoded = decode_into(frame, &mut batch);
        assert!(decoded.is_some() || batch.is_empty());
        decoded.map(|()| batch)
    }

    fn frames() -> (Vec<u8>, Vec<u8>) {
        let proposal = Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(1),
            base: Lsn(4).into(),
            reads: Some(PageSet::from_iter([1, 2, 7])),
            changes: Changes::of(vec![Write { page: 7, offset: 9, data: "sold".into() }]).unwrap(),
            resize: Resize::Fit,
            attributes: fencepost_core::Attributes::with_note("till 4"),
        };
        let (volume, commit) =
            (proposal.volume.clone(), proposal.clone().into_commit(&Head::default(), Timestamp(1)));
        let question = Question::Commit {
            proposal: proposal.into(),
            only_copy: true,
            place: None,
            peek: None,
        };
        let up = [
            ToLane::Request(Request::Ask(1, question)),
            ToLane::Order(Order::Give { moves: vec![(volume.shard(), Lane(1))], homes: [].into() }),
            ToLane::Presence(Presence::default()),
        ];
        let down = [
            FromLane::Reply(Reply::Commit(volume, commit.into())),
            FromLane::Reply(Reply::Answer(1, Err(Error::damaged("key", "it is missing")))),
            FromLane::Goodbye(Some("n2".into())),
        ];
        (up.iter().fold(Vec::new(), append), down.iter().fold(Vec::new(), append))
    }

    /// Counts the messages of a frame. What decodes must travel on unchanged.
    fn count<T: Serialize + Bounded>(frame: &[u8]) -> Option<usize> {
        let messages = decode_all::<T>(frame)?;
        let once = encode(&messages);
        assert_eq!(decode::<Vec<T>>(&once).map(|again| encode(&again)), Some(once));
        Some(messages.len())
    }

    #[test]
    fn a_frame_is_taken_whole_or_not_at_all() {
        let (up, down) = frames();
        assert_eq!((count::<ToLane>(&up), count::<FromLane>(&down)), (Some(3), Some(3)));
        assert_eq!(count::<ToLane>(&up[..up.len() - 1]), None);
        let pong = append(Vec::new(), &FromLane::Reply(Reply::Pong));
        let most = FRAME_BYTES.div_ceil(pong.len());
        assert_eq!(count::<FromLane>(&pong.repeat(most)), Some(most));
        assert_eq!(count::<FromLane>(&pong.repeat(most + 1)), None);
    }

    #[test]
    fn a_message_that_has_grown_leaves_the_next_one_whole() {
        let presence = ToLane::Presence(Presence { lanes: 3, ..Presence::default() });
        let grown = append(Vec::new(), &(presence, Added("zone b")));
        let read = decode_all::<ToLane>(&append(grown, &ToLane::Members)).unwrap();
        assert!(matches!(read[..], [ToLane::Presence(Presence { lanes: 3, .. }), ToLane::Members]));
    }

    #[test]
    fn an_unknown_variant_or_a_wrong_length_spoils_the_frame() {
        assert_eq!(count::<ToLane>(&[1, 1, 1, 1]), Some(2));
        // The last is a presence that would be whole if it ran on into the next message.
        for frame in [&[1, 1, 1, 99][..], &[0], &[2, 1], &[255; 11], &[5, 2, 0, 0, 0, 0, 1, 1]] {
            assert_eq!(count::<ToLane>(frame), None, "{frame:?}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 4000,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn an_altered_frame_is_never_a_panic(edits in prop::collection::vec(any::<(Index, u8)>(), 1..4)) {
            for mut frame in <[_; 2]>::from(frames()) {
                edits.iter().for_each(|(at, byte)| *at.get_mut(&mut frame) = *byte);
                count::<ToLane>(&frame);
                count::<FromLane>(&frame);
                count::<Hello>(&frame);
                count::<Call>(&frame);
            }
        }
    }
}
