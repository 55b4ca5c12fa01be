//! Lets late feeds send only as fast as cores are spare.

use std::task::{Context, Poll, ready};
use std::{pin::Pin, sync::Arc};

use fencepost_bucket::{Host, SLICE};
use futures::future::{BoxFuture, FutureExt};
use tokio::time::{Sleep, sleep};

use super::HEARTBEAT_GAP;

/// About this much is encoded and written in one [`SLICE`]. `journal/spare-cores.md` has the profile.
const SLICE_BYTES: usize = 256 << 10;
/// A task first sends this much, and after each turn twice as much, up to the most. Turns go in order, so
/// with small ones a connection would get less time than the reads that fill it.
const FIRST_BYTES: usize = SLICE_BYTES / 4;
const TURN_BYTES_MAX: usize = 4 * SLICE_BYTES;

/// For one task's late feeds. It has one turn at a time, so its own work shows in the next.
pub struct Pace {
    host: Arc<dyn Host>,
    sent_bytes: usize,
    allowed_bytes: usize,
    /// With when a step is due even without it, so that the client knows its feed to be alive.
    turn: Option<(BoxFuture<'static, ()>, Pin<Box<Sleep>>)>,
}

impl Pace {
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host, sent_bytes: 0, allowed_bytes: FIRST_BYTES, turn: None }
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
    }

    pub fn is_used_up(&self) -> bool {
        self.sent_bytes >= self.allowed_bytes
    }

    /// Ready when more may be sent.
    pub fn poll_turn(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if !self.is_used_up() {
            return Poll::Ready(());
        }
        let (turn, overdue) = self.turn.get_or_insert_with(|| {
            let work = SLICE.mul_f64(self.sent_bytes as f64 / SLICE_BYTES as f64);
            (self.host.spare_turn(work), Box::pin(sleep(HEARTBEAT_GAP)))
        });
        if turn.poll_unpin(cx).is_ready() {
            (self.sent_bytes, self.turn) = (0, None);
            self.allowed_bytes = TURN_BYTES_MAX.min(2 * self.allowed_bytes);
        } else {
            ready!(overdue.poll_unpin(cx));
            (self.sent_bytes, *overdue) = (self.allowed_bytes - 1, Box::pin(sleep(HEARTBEAT_GAP)));
        }
        Poll::Ready(())
    }
}
