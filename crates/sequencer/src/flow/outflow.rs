//! One link's credit, at both of its ends.
//!
//! Both ends add up [`Reply::size_bytes`] over the replies that pass, and the node reports its sum
//! in a [`Receipt`]. The difference is what is on its way, in whichever queue or socket. A link has
//! credit while that is within its window.

use std::{collections::VecDeque, mem, time::Duration};

use super::{TICK, backlogs::Backlogs};
use crate::{Receipt, Reply};

/// The window of a link that has been idle. It grows with what the link delivers.
pub(crate) const WINDOW_BYTES_MIN: usize = 64 << 10;
/// With this much received and not reported, a receipt is worth a packet of its own.
const RECEIPT_BYTES: u64 = WINDOW_BYTES_MIN as u64 / 2;
/// Otherwise receipts travel with other messages, at most this often.
const RECEIPT_GAP: Duration = Duration::from_millis(10);
/// A little longer than the longest gap between a node's pings.
const DELAY_LASTS: Duration = Duration::from_secs(1);

/// The sequencer's end.
#[derive(Default)]
pub(crate) struct Outflow {
    sent_bytes: u64,
    received_bytes: u64,
    /// `sent_bytes` as each packet left, for those that have no receipt yet.
    sent_at: VecDeque<(u64, Duration)>,
    /// When the last receipt came.
    heard_at: Duration,
    /// Bytes that got their receipts in this tick, and a running mean over earlier ticks.
    delivered_now: u64,
    delivered_usually: u64,
    /// The shortest round trip, which is taken to have met no queue.
    quickest: Option<Duration>,
    /// The shortest one in this tick. A queue that even it has met is a standing one.
    quickest_now: Option<Duration>,
    /// For how long the oldest packet had been on its way when this tick's last receipt came. That
    /// shows a queue sooner, and also a link that waits to retransmit.
    overdue: Option<Duration>,
    /// What the last tick with a receipt came to, and when.
    delay: Option<(Duration, Duration)>,
    /// Replies that wait to share a packet with later ones, and when that is due.
    batch: Vec<Reply>,
    batch_bytes: u64,
    due_at: Option<Duration>,
    /// When the last packet left.
    flushed_at: Duration,
    pub backlogs: Backlogs,
}

impl Outflow {
    /// Whether commits may be sent. The next packet does not count, or every large slot would fill
    /// an idle link's window.
    pub fn has_room(&self, window_bytes_min: usize) -> bool {
        self.sent_bytes - self.received_bytes <= self.window(window_bytes_min)
    }

    /// The same, where the next packet does count.
    pub fn has_spare_room(&self, window_bytes_min: usize) -> bool {
        self.sent_bytes + self.batch_bytes - self.received_bytes <= self.window(window_bytes_min)
    }

    /// About what the link delivers in a round trip and a tick or two.
    pub fn window(&self, bytes_min: usize) -> u64 {
        let ticks = 1.0 + self.quickest.unwrap_or_default().div_duration_f64(TICK);
        (self.delivered_now + (self.delivered_usually as f64 * ticks) as u64).max(bytes_min as u64)
    }

    /// Adds a reply to the next packet. If that brings the packet forward, gives when it was due.
    pub fn push(&mut self, reply: Reply, due_at: Duration) -> Option<Option<Duration>> {
        self.batch_bytes += reply.size_bytes() as u64;
        self.batch.push(reply);
        self.due_at.is_none_or(|before| due_at < before).then(|| self.due_at.replace(due_at))
    }

    pub fn flushed_at(&self) -> Duration {
        self.flushed_at
    }

    /// Lets the next packet wait until `due_at`.
    pub fn put_off(&mut self, due_at: Duration) {
        self.due_at = Some(due_at);
    }

    /// The size of the replies that wait.
    pub fn batch_bytes(&self) -> usize {
        self.batch_bytes as usize
    }

    /// Gives replies to `send` until they reach `bytes_max`, and says what they came to. Those that
    /// are left are due now.
    pub fn flush(&mut self, now: Duration, bytes_max: usize, send: impl FnMut(Reply)) -> usize {
        let (mut count, mut bytes) = (self.batch.len(), self.batch_bytes());
        if bytes > bytes_max {
            (count, bytes) = (0, 0);
            while bytes < bytes_max {
                (count, bytes) = (count + 1, bytes + self.batch[count].size_bytes());
            }
        }
        self.batch.drain(..count).for_each(send);
        self.batch_bytes -= bytes as u64;
        self.sent(bytes as u64, now);
        (self.flushed_at, self.due_at) = (now, (!self.batch.is_empty()).then_some(now));
        bytes
    }

    pub fn sent(&mut self, bytes: u64, now: Duration) {
        self.sent_bytes += bytes;
        self.sent_at.push_back((self.sent_bytes, now));
    }

    /// If the receipt ends a round trip, says how much longer that took than the quickest.
    pub fn receive(&mut self, Receipt { bytes, held }: Receipt, now: Duration) -> Option<Duration> {
        self.heard_at = now;
        let bytes = bytes.clamp(self.received_bytes, self.sent_bytes);
        self.delivered_now += bytes - mem::replace(&mut self.received_bytes, bytes);
        let arrived = self.sent_at.partition_point(|(sent_bytes, _)| *sent_bytes <= bytes);
        let last = self.sent_at.drain(..arrived).next_back();
        let round_trip = last.map(|(_, sent_at)| (now - sent_at).saturating_sub(held));
        self.quickest = self.quickest.into_iter().chain(round_trip).min();
        self.quickest_now = self.quickest_now.into_iter().chain(round_trip).min();
        self.overdue = self.sent_at.front().map(|(_, sent_at)| now - *sent_at);
        Some(round_trip? - self.quickest?)
    }

    /// Ends a tick, and says how long the link delays messages, unless its node has fallen silent.
    pub fn tick(&mut self, now: Duration) -> Option<Duration> {
        self.delivered_usually = (self.delivered_usually + mem::take(&mut self.delivered_now)) / 2;
        let round_trip = self.quickest_now.take().max(self.overdue.take());
        if let Some((round_trip, quickest)) = round_trip.zip(self.quickest) {
            self.delay = Some((round_trip.saturating_sub(quickest), now));
        }
        self.delay.filter(|(_, at)| now < *at + DELAY_LASTS).map(|(delay, _)| delay)
    }

    /// Whether its node has missed a ping, and so may have failed.
    pub fn is_silent(&self, now: Duration) -> bool {
        now > self.heard_at + 2 * DELAY_LASTS
    }

    /// Takes the round trips from now on for the link's own, as after a change of route.
    pub fn forget_quickest(&mut self) {
        (self.quickest, self.quickest_now, self.delay) = (None, None, None);
    }
}

/// The node's end. Its times are the node's own.
#[derive(Default)]
pub struct Inflow {
    received_bytes: u64,
    received_at: Duration,
    reported_bytes: u64,
    reported_at: Duration,
}

impl Inflow {
    /// Counts replies that have arrived, and gives a receipt if the sequencer may be waiting for one.
    pub fn received(&mut self, bytes: usize, now: Duration) -> Option<Receipt> {
        if bytes > 0 {
            (self.received_bytes, self.received_at) = (self.received_bytes + bytes as u64, now);
        }
        (self.received_bytes - self.reported_bytes >= RECEIPT_BYTES).then(|| self.report(now))
    }

    /// A receipt to go with another message. That nothing has arrived is news too.
    pub fn poll_receipt(&mut self, now: Duration) -> Option<Receipt> {
        (now >= self.reported_at + RECEIPT_GAP).then(|| self.report(now))
    }

    fn report(&mut self, now: Duration) -> Receipt {
        (self.reported_bytes, self.reported_at) = (self.received_bytes, now);
        Receipt { bytes: self.received_bytes, held: now.saturating_sub(self.received_at) }
    }
}
