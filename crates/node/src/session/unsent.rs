//! A session's answers until its transport takes them, counted against the node's buffers.

use std::collections::VecDeque;

use fencepost_proto::{self as proto, answer};
use prost::Message;

use crate::bounds::{Hold, Ticket};
use crate::server::STREAM_WINDOW_BYTES;

/// With this many answers unsent, the client has stopped reading, and so does the session.
const ANSWERS_MAX: usize = 4096;
/// They count in steps of this size, to keep that cheap. The session itself counts as one step.
pub const STEP_BYTES: usize = 64 << 10;

pub struct Unsent {
    /// Each with its length.
    answers: VecDeque<(proto::Answer, usize, Option<Ticket>)>,
    bytes: usize,
    hold: Hold,
    counted_bytes: usize,
}

impl Unsent {
    pub fn new(hold: Hold) -> Self {
        Self { answers: VecDeque::new(), bytes: 0, hold, counted_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.answers.len() >= ANSWERS_MAX
    }

    pub fn push(&mut self, number: u64, kind: answer::Kind, ticket: Option<Ticket>) {
        let answer = proto::Answer { number, kind: Some(kind) };
        let bytes = answer.encoded_len();
        self.bytes += bytes;
        self.answers.push_back((answer, bytes, ticket));
        self.count();
    }

    /// Returns the length of those that `send` was given.
    pub fn drain(&mut self, bytes_max: usize, mut send: impl FnMut(proto::Answer)) -> usize {
        let mut bytes = 0;
        while bytes < bytes_max
            && let Some((answer, length, _ticket)) = self.answers.pop_front()
        {
            bytes += length;
            send(answer);
        }
        self.bytes -= bytes;
        if self.counted_bytes > 0 {
            self.hold.moved(bytes);
        }
        self.count();
        bytes
    }

    fn count(&mut self) {
        // While the session does not read, calls pile up in the stream's window.
        let unread = if self.is_full() { STREAM_WINDOW_BYTES as usize } else { 0 };
        let bytes = self.bytes + self.answers.len() * size_of::<proto::Answer>() + unread;
        let bytes = bytes - bytes % STEP_BYTES;
        if std::mem::replace(&mut self.counted_bytes, bytes) != bytes {
            self.hold.set(bytes);
        }
    }
}
