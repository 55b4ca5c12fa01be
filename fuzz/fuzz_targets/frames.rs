//! What the Rust client and a node send each other, and the buffer of a commit's writes.
#![no_main]

use bytes::BytesMut;
use fencepost_core::{CommitId, PAGE_BYTES, Writes};
use fencepost_proto::frames::{Frame, split_frame};
use fencepost_proto::{Answers, Calls, FeedBatch, FeedEvent, answer, call};
use prost::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(writes) = Writes::from_bytes(bytes) {
        writes.iter().for_each(|write| write.apply(&mut [0; PAGE_BYTES]));
        assert_eq!(Writes::pack(writes.iter()).unwrap(), writes);
    }
    let mut input = BytesMut::from(bytes);
    while let Ok(Some(Frame::Message(message))) = split_frame(&mut input) {
        for call in Calls::decode(message.clone()).unwrap_or_default().calls {
            if let Some(call::Kind::Commit(commit)) = call.kind
                && let Ok(proposal) = commit.into_proposal(|| CommitId::stand_in(0))
            {
                proposal.changes.inline().for_each(|write| write.apply(&mut [0; PAGE_BYTES]));
            }
        }
        for event in FeedBatch::decode(message.clone()).unwrap_or_default().events {
            if let Ok(FeedEvent::Part(part)) = FeedEvent::decode(&event) {
                part.writes.iter().for_each(|write| write.apply(&mut [0; PAGE_BYTES]));
            }
        }
        for answer in Answers::decode(message.clone()).unwrap_or_default().answers {
            if let Some(answer::Kind::Preview(update)) = answer.kind {
                drop(fencepost_core::Update::try_from(update));
            }
        }
    }
});
