//! Frames and the commits in them, against bytes that are cut up or garbled.

use std::{future::poll_fn, task::Poll, time::Duration};

use bytes::BytesMut;
use fencepost_core::{
    Attributes, Changes, CommitId, Error, Proposal, Timestamp, Write, check_writes,
};
use fencepost_proto::frames::{self, Frame, Socket};
use fencepost_proto::{Call, Calls, CommitRequest, Event, EventEncoder, FeedEvent, call::Kind};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, RngSeed};
use prost::Message;
use tokio::io::{BufWriter, duplex};

fn proposal() -> impl Strategy<Value = Proposal> {
    btree_map(0..9000u32, (0..4060u16, vec(any::<u8>(), 1..37)), 0..4).prop_map(|writes| {
        let write =
            |(page, (offset, data)): (_, (_, Vec<_>))| Write { page, offset, data: data.into() };
        Proposal {
            volume: "shop".parse().unwrap(),
            id: CommitId::from_random(7),
            base: Default::default(),
            reads: Some(writes.keys().copied().collect()),
            changes: Changes::of(writes.into_iter().map(write).collect()).unwrap(),
            resize: Default::default(),
            attributes: Default::default(),
        }
    })
}

fn encoded(proposals: &[Proposal]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for proposal in proposals {
        let kind = Some(Kind::Commit(CommitRequest::packed(proposal)));
        frames::put_call(&mut bytes, &Call { number: 1, kind });
    }
    bytes
}

fn commit_in(frame: Frame) -> Option<CommitRequest> {
    let Frame::Message(message) = frame else { return None };
    let Kind::Commit(commit) = Calls::decode(message).ok()?.calls.pop()?.kind? else { return None };
    Some(commit)
}

proptest! {
    #![proptest_config(Config { cases: 3000, rng_seed: RngSeed::Fixed(1), ..Config::default() })]

    #[test]
    fn frames_arrive_whole_however_their_bytes_are_cut(
        sent in vec(proposal(), 0..4),
        piece_bytes in 1..200usize,
    ) {
        let (mut bytes, why) = (encoded(&sent), Error::Unavailable("stopping".into()));
        frames::put_end(&mut bytes, why.clone());
        let (mut input, mut arrived) = (BytesMut::new(), Vec::new());
        for piece in bytes.chunks(piece_bytes) {
            input.extend_from_slice(piece);
            arrived.extend(std::iter::from_fn(|| frames::split_frame(&mut input).unwrap()));
        }
        prop_assert_eq!((arrived.pop(), input.len()), (Some(Frame::End(why)), 0));
        let read = |frame| commit_in(frame).unwrap().into_proposal(|| unreachable!()).unwrap();
        prop_assert_eq!(Vec::from_iter(arrived.into_iter().map(read)), sent);
    }

    #[test]
    fn an_event_made_straight_from_its_commit_is_the_contracts(
        proposal in proposal(),
        (lsn, time, more, deleted) in any::<(u64, u64, bool, bool)>(),
        note in ".{0,200}",
    ) {
        let (volume, attributes) = (proposal.volume.clone(), Attributes::with_note(note));
        let proposal = Proposal { attributes, ..proposal };
        let mut commit = proposal.into_commit(&Default::default(), Timestamp(time));
        (commit.head.lsn.0, commit.head.deleted) = (lsn, deleted);
        let Changes::Inline(writes) = &commit.changes else { unreachable!() };
        let [mut listed, mut packed] = [(); 2].map(|()| {
            let mut event = EventEncoder::new(&volume, &commit, more, 0);
            event.put_pages(&commit.changes.pages());
            event
        });
        writes.shared().for_each(|write| listed.put_write(write.borrowed()));
        packed.put_packed(writes);
        let (listed, writes) = (listed.finish(None), writes.shared().map(Into::into).collect());
        let expected = Event { writes, more, ..Event::numbers(&volume, &commit) };
        prop_assert_eq!(Event::decode(listed.clone()).unwrap(), expected);
        let part = FeedEvent::Part(fencepost_proto::EventPart {
            volume,
            head: commit.head,
            id: commit.id.to_string(),
            note: commit.attributes.note().into(),
            author: String::new(),
            pages: commit.changes.pages(),
            writes: commit.changes.inline_shared().collect(),
            rows: "rows".into(),
            more,
        });
        // Rows, and a field of four bytes that no contract has yet.
        let listed = [&listed[..], b"\x42\x04rows\xfd\x01...."].concat().into();
        prop_assert_eq!(&FeedEvent::decode(&listed)?, &part);
        prop_assert!(FeedEvent::decode(&listed.slice(..listed.len() - 7)).is_err());
        prop_assert_eq!(FeedEvent::decode(&packed.finish(Some(b"rows")))?, part);
    }

    #[test]
    fn a_garbled_commit_is_refused_or_has_sound_writes(
        sent in vec(proposal(), 1..3),
        flaws in vec(any::<(Index, u8)>(), 1..3),
    ) {
        let mut input = BytesMut::from(&encoded(&sent)[..]);
        flaws.into_iter().for_each(|(place, byte)| *place.get_mut(&mut input) = byte);
        while let Ok(Some(frame)) = frames::split_frame(&mut input) {
            let Some(commit) = commit_in(frame) else { continue };
            let packed = commit.packed_writes.clone();
            let Ok(proposal) = commit.into_proposal(|| CommitId::stand_in(0)) else { continue };
            let writes = Vec::from_iter(proposal.changes.inline_shared());
            prop_assert!(check_writes(&writes).is_ok());
            let Ok(Changes::Inline(again)) = Changes::of(writes) else { unreachable!() };
            prop_assert!(packed.is_empty() || packed == again.as_bytes());
        }
    }
}

#[test]
fn another_protocol_is_refused_at_once() {
    for start in [&b"HTTP/1.1 400"[..], b"\0\xff\xff\xff\xff", b"\x16\x03\x01\0\x05"] {
        assert!(frames::split_frame(&mut start.into()).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn frames_cross_a_connection_so_slow_that_heartbeats_fall_due_inside_them() {
    let (near, far) = duplex(10);
    // It holds bytes back until it is flushed, as TLS does.
    let mut sender = Socket::new(BufWriter::with_capacity(16, near), 64, Duration::from_secs(5));
    let mut receiver = Socket::new(far, 64, Duration::from_secs(5));
    let mut arrived = Vec::new();
    for length in [1, 300, 7, 100, 2] {
        let sent = "x".repeat(length);
        frames::put_message(&mut sender.output, &sent);
        for _ in 0..4 + length / 5 {
            tokio::time::sleep(Duration::from_millis(230)).await;
            poll_fn(|cx| {
                let polls = [
                    sender.poll_read(cx),
                    sender.poll_write(cx),
                    receiver.poll_read(cx),
                    receiver.poll_write(cx),
                ];
                assert!(!polls.iter().any(|it| matches!(it, Poll::Ready(Err(_)))), "{polls:?}");
                Poll::Ready(())
            })
            .await;
            while let Some(frame) = frames::split_frame(&mut receiver.input).unwrap() {
                arrived.extend(Some(frame).filter(|it| *it != Frame::Message(Default::default())));
            }
        }
        assert_eq!(std::mem::take(&mut arrived), [Frame::Message(sent.encode_to_vec().into())]);
    }
}
