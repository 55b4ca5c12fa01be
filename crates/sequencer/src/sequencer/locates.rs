//! Keeps a crowd of cold nodes from filling the lane's link with the commits that no segment has yet.
//!
//! Each miss, and each feed that is behind, asks for those commits anew. Once the answers have cost
//! more than compacting them would, large ones wait for a compaction. They are then next to empty.

use std::{collections::VecDeque, time::Duration};

use fencepost_core::Error;

use super::{Asker, Sequencer};
use crate::{Locate, Reply};

/// What the answers between two compactions may come to, however little there is to compact.
const ALLOWED_BYTES_MIN: usize = 4 << 20;
/// An answer of this size never waits.
const SMALL_BYTES: usize = 16 << 10;
/// The compaction may be stuck. So of those that have waited this long, one is answered in each tick.
const PATIENCE: Duration = Duration::from_secs(2);
/// The others are refused while their askers still listen.
const WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Locates {
    /// Since the last compaction.
    pub sent_bytes: usize,
    /// Each with the time since which it waits.
    waiting: VecDeque<(Duration, Asker, Locate)>,
}

impl Sequencer {
    /// Whether writers or readers wait for the next compaction.
    pub fn is_compaction_awaited(&self) -> bool {
        self.is_compaction_behind()
            || (!self.locates.waiting.is_empty() && !self.may_send_located())
    }

    pub(super) fn handle_locate(&mut self, asker: Asker, locate: Locate) {
        let reply = self.located(asker, &locate);
        if reply.size_bytes() <= SMALL_BYTES || self.may_send_located() {
            self.send_located(asker, reply);
        } else {
            self.locates.waiting.push_back((self.now, asker, locate));
        }
    }

    /// Answers those whose wait is over. Call it once in each tick.
    pub(super) fn release_locates(&mut self) {
        let mut is_first = true;
        while let Some(waited) = self.locates.waiting.front().map(|(since, ..)| self.now - *since) {
            let is_due = self.may_send_located() || (is_first && waited >= PATIENCE);
            if !is_due && waited < WAIT_MAX {
                return;
            }
            let (_, asker, locate) = self.locates.waiting.pop_front().expect("it was just seen");
            if is_due {
                self.send_located(asker, self.located(asker, &locate));
            } else {
                let why = "too many nodes read this lane's newest commits; wait, then try again";
                self.answer(asker, Err(Error::Overloaded(why.into())));
            }
            is_first = false;
        }
    }

    fn may_send_located(&self) -> bool {
        self.locates.sent_bytes <= ALLOWED_BYTES_MIN.max(self.uncompacted_bytes)
    }

    fn located(&self, asker: Asker, locate: &Locate) -> Reply {
        Reply::Answer(asker.number, Ok(self.locate(asker.link, locate)))
    }

    fn send_located(&mut self, asker: Asker, reply: Reply) {
        self.locates.sent_bytes += reply.size_bytes();
        self.replies.push((asker.link, reply));
    }
}
