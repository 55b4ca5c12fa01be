//! Messages over a connection. Whatever is waiting goes into one frame; nothing waits to be batched.

use std::{sync::Arc, time::Duration};

use fencepost_bucket::Host;
use fencepost_service::Connection;
use fencepost_wire::encoding::{append, split};
use futures::future::{pending, ready};
use futures::{SinkExt, StreamExt, TryFutureExt, stream, stream::BoxStream};
use serde::Serialize;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::{sync::oneshot, time::timeout};

use super::bounds::{Bounded, take};

/// A frame takes no more messages past this size, so that a slow link shows signs of life.
const FRAME_BYTES: usize = 128 << 10;
/// The messages handled under one lock.
const BATCH_MESSAGES: usize = 1024;
/// A connection that takes no frame for this long is given up.
const SEND_PATIENCE: Duration = Duration::from_secs(15);

/// One end of a link. What was sent before it is dropped is still delivered.
///
/// The queue has no bound of its own: each end closes a link whose pings are late.
pub struct Pipe<Out, In> {
    pub outbox: UnboundedSender<Out>,
    pub inbox: BoxStream<'static, Vec<In>>,
}

impl<Out: Send + 'static, In: Send + 'static> Pipe<Out, In> {
    /// Both ends of a link within one process.
    pub fn pair() -> (Self, Pipe<In, Out>) {
        let ((out_tx, out_rx), (in_tx, in_rx)) = (unbounded_channel(), unbounded_channel());
        (
            Self { outbox: out_tx, inbox: batches(in_rx) },
            Pipe { outbox: in_tx, inbox: batches(out_rx) },
        )
    }

    /// This end of a link to another node. A frame that cannot be read or sent ends it.
    pub fn over(host: &Arc<dyn Host>, connection: Connection) -> Self
    where
        Out: Serialize,
        In: Bounded,
    {
        let Connection { mut sink, stream } = connection;
        let (outbox, mut queue) = unbounded_channel::<Out>();
        let (fail, failed) = oneshot::channel();
        host.detach(async move {
            while let Some(first) = queue.recv().await {
                let mut frame = append(Vec::with_capacity(2048), &first);
                while frame.len() < FRAME_BYTES
                    && let Ok(next) = queue.try_recv()
                {
                    frame = append(frame, &next);
                }
                if !matches!(timeout(SEND_PATIENCE, sink.send(frame.into())).await, Ok(Ok(()))) {
                    return fail.send(()).unwrap_or_default();
                }
            }
            drop(timeout(SEND_PATIENCE, sink.close()).await);
        });
        let failed = failed.or_else(|_| pending::<Result<(), ()>>());
        let inbox = stream.take_until(failed).scan((), |(), frame| ready(decode_all(&frame)));
        Self { outbox, inbox: inbox.boxed() }
    }
}

fn decode_all<T: Bounded>(frame: &[u8]) -> Option<Vec<T>> {
    let (mut messages, mut rest) = (Vec::new(), frame);
    // A message of two bytes takes a hundred in memory, so their number needs a bound too.
    while !rest.is_empty() && frame.len() - rest.len() < FRAME_BYTES {
        let message;
        (message, rest) = split(rest)?;
        messages.push(take(message)?);
    }
    rest.is_empty().then_some(messages)
}

fn batches<T: Send + 'static>(queue: UnboundedReceiver<T>) -> BoxStream<'static, Vec<T>> {
    let next = |mut queue: UnboundedReceiver<T>| async move {
        let mut batch = Vec::new();
        (queue.recv_many(&mut batch, BATCH_MESSAGES).await > 0).then_some((batch, queue))
    };
    stream::unfold(queue, next).boxed()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use fencepost_core::{
        Changes, CommitId, Error, Head, Lane, Lsn, PageSet, Proposal, Resize, Timestamp, Write,
    };
    use fencepost_sequencer::{Question, Reply, Request};
    use fencepost_wire::encoding::Added;
    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

    use super::*;
    use crate::transport::{Call, FromLane, Hello, Order, Presence, ToLane, decode, encode};

    #[tokio::test]
    async fn a_link_that_cannot_send_ends() {
        let sink = futures::sink::unfold((), async |(), _: Bytes| Err(std::io::Error::other("no")));
        let connection = Connection { sink: Box::pin(sink), stream: stream::pending().boxed() };
        let mut pipe =
            Pipe::<u8, ToLane>::over(&fencepost_bucket::SystemHost::shared(), connection);
        pipe.outbox.send(1).unwrap();
        assert!(matches!(timeout(SEND_PATIENCE, pipe.inbox.next()).await, Ok(None)));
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
            FromLane::Reply(Reply::Following(volume, Head::default(), vec![commit.into()])),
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
