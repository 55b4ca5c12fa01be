//! Spreads a shard's backlog out as it came, only faster.
//!
//! A node admits starts far faster than it saves commits. If a backlog went at that rate, sales that
//! began seconds apart would run together and conflict. Each would take seconds, and a hot volume
//! would get only one window in that time.
//!
//! So a start may lead the first sale under way by only [`LEAD`], in the times at which they began.
//! The backlog then shrinks as fast as commits return, on hot and quiet volumes alike.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// About two commits' time. With 250 ms, hot volumes fell behind: see journal/bugs/backlog-fails-its-sales.md.
const LEAD: Duration = Duration::from_millis(150);
/// A sale counts as done after this long. It is less than [`LEAD`], so a backlog shrinks however slow
/// the bucket is, and a volume whose calls are stuck holds up no other.
const SALE_TIME_MAX: Duration = Duration::from_millis(135);

/// For each sale under way: when it was sent, and when the youngest so far began.
#[derive(Default)]
pub struct Replay(VecDeque<(Instant, Instant)>);

impl Replay {
    /// Whether a sale that began `since` may be sent.
    pub fn allows(&self, since: Instant, now: Instant) -> bool {
        self.0.get(self.overdue(now)).is_none_or(|(_, first)| since <= *first + LEAD)
    }

    pub fn sent(&mut self, since: Instant, now: Instant) {
        self.0.drain(..self.overdue(now));
        self.0.push_back((now, self.0.back().map_or(since, |(_, youngest)| since.max(*youngest))));
    }

    /// Notes that at most so many sales are under way.
    pub fn keep(&mut self, count: usize) {
        self.0.drain(..self.0.len().saturating_sub(count));
    }

    fn overdue(&self, now: Instant) -> usize {
        self.0.partition_point(|(sent_at, _)| *sent_at + SALE_TIME_MAX <= now)
    }
}
