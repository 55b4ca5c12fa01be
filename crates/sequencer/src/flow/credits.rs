//! Decides whether a lane rations, and which transactions may start while it does.
//!
//! A credit stands for the bytes that a transaction will make the sequencer send: its commit, once
//! for each follower and once for the store. The node gives the credit back when the transaction has
//! its answer, which has waited in the same queues as those bytes. So a limit on the credits that
//! are out clocks itself, like TCP's congestion window: the slower the way out, the slower the starts.
//!
//! [`Limit`] finds the size that keeps the way out busy and its queue short. Credits are also paced,
//! because they come back in bursts, a slot at a time, and would leave in ever larger ones.
//!
//! Those who wait are served by self-clocked fair queueing. Each volume gets the same share of the
//! bytes, and one that needs less than its share hardly waits at all.

use std::collections::{BTreeMap, VecDeque};
use std::{mem, time::Duration};

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;

use super::{TICK, limit::Limit};
use crate::{LinkId, sequencer::Asker};

/// Rationing starts when links have been this slow for so many ticks in a row. A pause of the
/// process shows in one tick only.
const DELAY_MAX: Duration = Duration::from_millis(60);
const SLOW_TICKS: u32 = 2;
/// A full link lets a quick message through now and then, so its slowness is remembered this long.
const WARY_TICKS: u32 = 12;
/// Slowness that lasts this long, with little being sent, is taken for the links' own.
const BLAMELESS_TICKS: u32 = 60;
/// With less spent in a tick, it is not the commits that make links slow, but perhaps machines that
/// are busy with other work. Rationing would only add to the delay.
const SPENT_BYTES_MIN: f64 = (400 << 10) as f64;
/// It ends when links have been quick, and no start has had to wait, for this many ticks.
const CALM_TICKS: u32 = 5;
/// How long a credit is taken to be out until that has been measured, and the weight of one measure.
const FIRST_CYCLE: Duration = Duration::from_millis(150);
const CYCLE_WEIGHT: f64 = 1.0 / 16.0;
/// The pace is this much above one limit in each cycle, so that it is the limit that counts.
const PACE_FACTOR: f64 = 1.2;
/// Time in which nothing was dealt can be made up for, up to this much.
const BURST: Duration = Duration::from_millis(5);
/// A credit that is not given back in this time belongs to a slow client or a slow node.
const LAPSE: Duration = Duration::from_secs(1);
/// How long a start may wait among few others. Writers who each wait for their last answer slow
/// down by themselves, and refusing them would gain nothing.
const WAIT_AMONG_FEW: Duration = Duration::from_secs(2);
const FEW: usize = 128;
/// The same among more, as in a burst.
const WAIT_MAX: Duration = Duration::from_millis(800);
/// The same once starts are being refused, so that the backlog clears at once when the load falls.
const WAIT_OVERLOADED: Duration = Duration::from_millis(200);

/// A transaction that wants to start.
pub(crate) struct Start {
    pub asker: Asker,
    pub volume: VolumeName,
    pub bytes: usize,
}

#[derive(Default)]
pub(crate) struct Credits {
    /// The most bytes that may be out. `None` while the lane does not ration.
    limit: Option<Limit>,
    /// By link and question, with their bytes and when they were dealt.
    out: BTreeMap<(LinkId, u64), (usize, Duration)>,
    out_bytes: usize,
    /// A running mean of how long credits are out, by their bytes.
    cycle: Duration,
    /// When the pace allows the next one.
    next_at: Duration,
    waiting: FxHashMap<VolumeName, VecDeque<Start>>,
    /// Each volume that waits, by what `dealt_bytes` would be once its next start has had its share.
    order: BTreeMap<(u64, LinkId, u64), VolumeName>,
    /// The bytes that a volume would have been dealt, had it always waited.
    dealt_bytes: u64,
    /// Whether a start has had to wait in this tick.
    was_reached: bool,
    /// Set by a refusal, until nothing waits.
    is_refusing: bool,
    /// While it is set, nothing is dealt.
    is_suspended: bool,
    /// What the commits accepted in this tick cost, and a running mean over earlier ticks.
    spent_now: usize,
    spent_usually: f64,
    slow_ticks: u32,
    calm_ticks: u32,
    /// Counts down from when links were last slow.
    wary_ticks: u32,
}

impl Credits {
    pub fn is_rationing(&self) -> bool {
        self.limit.is_some()
    }

    /// Whether links have been slow of late, whatever the cause.
    pub fn links_were_slow(&self) -> bool {
        self.wary_ticks > 0
    }

    /// Whether links have long been slow although the lane sends little, as after a change of route.
    pub fn is_blameless(&self) -> bool {
        self.slow_ticks >= BLAMELESS_TICKS && self.limit.as_ref().is_none_or(Limit::is_at_minimum)
    }

    /// Notes what an accepted commit costs.
    pub fn spend(&mut self, bytes: usize) {
        self.spent_now += bytes;
    }

    pub fn ask(&mut self, start: Start) {
        let volume = start.volume.clone();
        let queue = self.waiting.entry(volume.clone()).or_default();
        queue.push_back(start);
        if queue.len() == 1 {
            self.line_up(volume);
        }
    }

    pub fn repay(&mut self, link: LinkId, number: u64, now: Duration) {
        if let Some((bytes, dealt_at)) = self.out.remove(&(link, number)) {
            let weight = (bytes as f64 / self.out_bytes as f64).min(CYCLE_WEIGHT);
            self.cycle = self.cycle.mul_f64(1.0 - weight) + (now - dealt_at).mul_f64(weight);
            self.out_bytes -= bytes;
        }
    }

    /// When a start may go on, unless it has to wait for credits to come back.
    pub fn due_at(&self) -> Option<Duration> {
        let has_room =
            self.limit.as_ref().is_none_or(|limit| (self.out_bytes as f64) < limit.bytes);
        (has_room && !self.is_suspended && !self.order.is_empty()).then_some(self.next_at)
    }

    /// The next start that may go on.
    pub fn poll(&mut self, now: Duration) -> Option<Start> {
        if self.due_at().is_none_or(|due_at| now < due_at) {
            self.is_refusing &= !self.order.is_empty();
            return None;
        }
        let ((dealt_bytes, ..), volume) = self.order.pop_first()?;
        let start = self.waiting.get_mut(&volume).and_then(VecDeque::pop_front);
        let start = start.expect("a volume is lined up while it has a start");
        self.dealt_bytes = dealt_bytes;
        self.was_reached |= now > start.asker.asked_at + BURST;
        self.line_up(volume);
        if let Some(limit) = &self.limit {
            let share = (start.bytes as f64 / limit.bytes / PACE_FACTOR).min(1.0);
            self.next_at = self.next_at.max(now.saturating_sub(BURST)) + self.cycle.mul_f64(share);
            self.out.insert((start.asker.link, start.asker.number), (start.bytes, now));
            self.out_bytes += start.bytes;
        }
        Some(start)
    }

    /// Ends a tick, and gives the starts that have waited too long. `delay` is that of most links,
    /// if any was heard. `is_backed_up` says that commits pile up on their way to the store.
    pub fn tick(
        &mut self,
        now: Duration,
        delay: Option<Duration>,
        is_backed_up: bool,
    ) -> Vec<Start> {
        self.spent_usually = self.spent_usually.midpoint(mem::take(&mut self.spent_now) as f64);
        self.is_suspended = is_backed_up;
        self.adjust_limit(now, delay);
        self.out.retain(|_, (_, dealt_at)| now < *dealt_at + LAPSE);
        self.out_bytes = self.out.values().map(|(bytes, _)| bytes).sum();
        self.take_late(now)
    }

    fn adjust_limit(&mut self, now: Duration, delay: Option<Duration>) {
        let is_late = delay.is_some_and(|delay| delay > DELAY_MAX);
        self.slow_ticks = if is_late { self.slow_ticks.saturating_add(1) } else { 0 };
        let is_slow = self.slow_ticks >= SLOW_TICKS;
        self.wary_ticks = if is_slow { WARY_TICKS } else { self.wary_ticks.saturating_sub(1) };
        let is_full = (is_slow && self.spent_usually >= SPENT_BYTES_MIN) || self.is_suspended;
        let was_reached = mem::take(&mut self.was_reached) || !self.order.is_empty();
        self.calm_ticks =
            if is_slow || is_full || was_reached { 0 } else { self.calm_ticks.saturating_add(1) };
        match (&mut self.limit, delay) {
            (None, _) if is_full => {
                let out_bytes = self.spent_usually * FIRST_CYCLE.div_duration_f64(TICK);
                (self.limit, self.cycle) = (Some(Limit::new(out_bytes, now)), FIRST_CYCLE);
            }
            _ if self.calm_ticks >= CALM_TICKS => self.limit = None,
            (Some(limit), Some(delay)) => {
                limit.adjust(now, delay, self.cycle, was_reached && !self.is_suspended);
            }
            _ => {}
        }
    }

    /// A refusal does not cost a volume its place.
    fn take_late(&mut self, now: Duration) -> Vec<Start> {
        let wait_max = match self.waiting.values().map(VecDeque::len).sum() {
            _ if self.is_refusing => WAIT_OVERLOADED,
            0..=FEW => WAIT_AMONG_FEW,
            _ => WAIT_MAX,
        };
        let mut late = Vec::new();
        self.order.retain(|_, volume| {
            let queue = self.waiting.get_mut(volume).expect("a volume that is lined up waits");
            let count = queue.partition_point(|start| start.asker.asked_at + wait_max <= now);
            late.extend(queue.drain(..count));
            !queue.is_empty()
        });
        self.waiting.retain(|_, queue| !queue.is_empty());
        self.is_refusing |= !late.is_empty();
        late
    }

    /// Gives a volume its place for its next start.
    fn line_up(&mut self, volume: VolumeName) {
        match self.waiting[&volume].front() {
            Some(Start { asker, bytes, .. }) => {
                self.order
                    .insert((self.dealt_bytes + *bytes as u64, asker.link, asker.number), volume);
            }
            None => drop(self.waiting.remove(&volume)),
        }
    }
}
