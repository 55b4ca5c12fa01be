//! Decides whether a lane rations, and how its capacity is shared while it does.
//!
//! Load is counted in the bytes that commits make the sequencer send. [`Limit`] finds the rate that
//! keeps the way out busy and its queue short. Nodes count the starts that they are offered, and send
//! the counts along with other messages.
//!
//! Each volume keeps the same share of what it is offered, with two exceptions. The light volumes
//! together get half of the capacity if they need it. And no heavy one counts as wanting more than
//! that half or than all of them, so a flood gains nothing by its size.

use std::collections::{BTreeMap, VecDeque};
use std::{mem, sync::Arc, time::Duration};

use fencepost_core::VolumeName;
use rustc_hash::FxHashMap;

use super::limit::{Limit, RATE_MIN};
use super::queue::Queue;
use super::{TICK, Terms};

/// Links are slow when they have had this delay for so many ticks in a row. A pause of the process
/// shows in one tick only.
const DELAY_MAX: Duration = Duration::from_millis(60);
const SLOW_TICKS: u32 = 2;
/// Rationing starts at this delay. Busy machines seldom reach it, and a full link passes it at once.
const DELAY_FULL: Duration = Duration::from_millis(120);
/// A full link lets a quick message through now and then, so its slowness is remembered this long.
const WARY_TICKS: u32 = 12;
/// Slowness that lasts this long, with little being sent, is taken for the links' own.
const BLAMELESS_TICKS: u32 = 60;
/// It ends when links have been quick, and no start has had to wait, for this many ticks.
const CALM_TICKS: u32 = 5;
/// The weight of the latest tick in the links' own delay.
const OWN_DELAY_WEIGHT: f64 = 0.02;
/// The ticks whose delays are kept.
const DELAYS_KEPT: usize = 20;
/// A volume is heavy for a while after it has made this share of the offered load.
const HEAVY_SHARE: f64 = 1.0 / 16.0;
const HEAVY_FOR: Duration = Duration::from_secs(3);
const HEAVY_MAX: usize = 32;
/// While a queue drains, the limit is below what the link carries. So light volumes may go on at up to
/// this multiple of it, and heavy ones at this share of that.
const RESERVED_FACTOR_MAX: f64 = 3.0;
const HEAVY_KEEP: f64 = 0.3;
/// A volume that costs fewer bytes a second is forgotten.
const RATE_IDLE: f64 = 1000.0;
/// The weight of the latest tick in a [`Rate`].
const WEIGHT: f64 = 0.25;

/// A running mean of bytes a second.
#[derive(Default)]
struct Rate {
    bytes_now: f64,
    mean: f64,
}

impl Rate {
    fn tick(&mut self, elapsed: Duration) -> f64 {
        let latest = mem::take(&mut self.bytes_now) / elapsed.max(TICK).as_secs_f64();
        self.mean += (latest - self.mean) * WEIGHT;
        self.mean
    }
}

#[derive(Default)]
pub(crate) struct Admission {
    /// `None` while the lane does not ration.
    limit: Option<Limit>,
    /// What accepted commits cost, and what each volume's starts would.
    spent: Rate,
    offered: FxHashMap<VolumeName, Rate>,
    light: Queue,
    /// Each with the time until which it counts as heavy.
    heavy: BTreeMap<VolumeName, (Queue, Duration)>,
    terms: Arc<Terms>,
    ticked_at: Duration,
    delay: Duration,
    /// A running mean of that while the link is not full, as busy machines have some delay anyway.
    own_delay: Duration,
    /// The last ticks' delays, oldest first.
    delays: VecDeque<Duration>,
    slow_ticks: u32,
    calm_ticks: u32,
    /// Counts down from when links were last slow.
    wary_ticks: u32,
}

impl Admission {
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

    /// How long most links delay their messages.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// How much of that is more than usual.
    pub fn queue(&self) -> Duration {
        self.delay.saturating_sub(self.own_delay)
    }

    /// The terms, and how old they are.
    pub fn terms(&self, now: Duration) -> (Arc<Terms>, Duration) {
        (self.terms.clone(), now - self.ticked_at)
    }

    pub fn longest_wait(&self) -> Duration {
        let heavy = self.heavy.values().map(|(queue, _)| queue.gate.wait);
        heavy.fold(self.light.gate.wait, Duration::max)
    }

    /// Notes what an accepted commit costs.
    pub fn spend(&mut self, bytes: usize) {
        self.spent.bytes_now += bytes as f64;
    }

    /// Notes what some starts would cost.
    pub fn offer(&mut self, volume: VolumeName, bytes: f64) {
        self.offered.entry(volume).or_default().bytes_now += bytes;
    }

    /// Ends a tick. `delay` is that of most links, if any was heard. `is_backed_up` says that commits
    /// pile up on their way to the store.
    pub fn tick(&mut self, now: Duration, delay: Option<Duration>, is_backed_up: bool) {
        let elapsed = now - mem::replace(&mut self.ticked_at, now);
        self.delay = delay.unwrap_or_default();
        let spent = self.spent.tick(elapsed);
        self.offered.retain(|_, rate| rate.tick(elapsed) >= RATE_IDLE);
        self.light.advance(elapsed);
        self.heavy.values_mut().for_each(|(queue, _)| queue.advance(elapsed));
        self.adjust_limit(now, delay, spent, is_backed_up);
        self.accept_lasting_delay(now);
        match self.limit.as_ref().map(Limit::rate) {
            Some(rate) => {
                self.find_heavy(now);
                if is_backed_up {
                    self.share_out(0.0, 0.0);
                } else {
                    self.share_out(
                        rate,
                        RATE_MIN.max(rate.max(spent) / 2.0).min(rate * RESERVED_FACTOR_MAX),
                    );
                }
            }
            None => (self.light, self.heavy) = Default::default(),
        }
        let heavy = self.heavy.iter().map(|(name, (queue, _))| (name.clone(), queue.gate));
        self.terms = Arc::new(Terms { heavy: heavy.collect(), light: self.light.gate });
    }

    fn adjust_limit(
        &mut self,
        now: Duration,
        delay: Option<Duration>,
        spent: f64,
        is_backed_up: bool,
    ) {
        let is_late = delay.is_some_and(|delay| delay > DELAY_MAX);
        self.slow_ticks = if is_late { self.slow_ticks.saturating_add(1) } else { 0 };
        let is_slow = self.slow_ticks >= SLOW_TICKS;
        self.wary_ticks = if is_slow { WARY_TICKS } else { self.wary_ticks.saturating_sub(1) };
        let is_full = (is_slow && self.delay > DELAY_FULL && spent >= RATE_MIN) || is_backed_up;
        let was_reached = !self.longest_wait().is_zero();
        self.calm_ticks =
            if is_slow || is_full || was_reached { 0 } else { self.calm_ticks.saturating_add(1) };
        if !is_late && !self.is_rationing() && !self.links_were_slow() {
            self.own_delay = self.own_delay.mul_f64(1.0 - OWN_DELAY_WEIGHT)
                + self.delay.mul_f64(OWN_DELAY_WEIGHT);
        }
        let queue = self.queue();
        match (&mut self.limit, delay) {
            (None, _) if is_full => {
                self.limit = Some(Limit::new(self.all_offered(), queue, now));
            }
            _ if self.calm_ticks >= CALM_TICKS => self.limit = None,
            (Some(limit), Some(_)) => limit.adjust(now, queue, was_reached && !is_backed_up),
            _ => {}
        }
    }

    /// Takes a delay that no cut ends for the links' own. Nodes that are short of CPU answer late
    /// whatever they are sent, and the limit would fall to its least and stay there.
    fn accept_lasting_delay(&mut self, now: Duration) {
        self.delays.push_back(self.delay);
        self.delays.drain(..self.delays.len().saturating_sub(DELAYS_KEPT));
        let Some(limit) = self.limit.as_mut().filter(|it| it.cuts_in_vain(now)) else { return };
        let mut delays = Vec::from_iter(self.delays.iter().copied());
        let median = *delays.select_nth_unstable(self.delays.len() / 2).1;
        // A longer one may be the queue of a link that carries still less.
        if median <= DELAY_FULL {
            self.own_delay = median;
            limit.begin_run(now);
        }
    }

    fn all_offered(&self) -> f64 {
        self.offered.values().map(|rate| rate.mean).sum()
    }

    fn find_heavy(&mut self, now: Duration) {
        let least = HEAVY_SHARE * self.all_offered();
        let found = self.offered.iter().filter(|(_, rate)| rate.mean > least);
        for name in Vec::from_iter(found.map(|(name, _)| name.clone())) {
            if self.heavy.len() < HEAVY_MAX || self.heavy.contains_key(&name) {
                self.heavy.entry(name).or_insert((self.light, now)).1 = now + HEAVY_FOR;
            }
        }
        self.heavy.retain(|_, (_, until)| now < *until);
    }

    /// Gives the light volumes what is `reserved` for them, if they need it, or else the same share
    /// of what they are offered as the others. What one queue does not need goes to the rest.
    fn share_out(&mut self, capacity: f64, reserved: f64) {
        let light = self.offered.iter().filter(|(name, _)| !self.heavy.contains_key(*name));
        let offered = light.map(|(_, rate)| rate.mean).sum::<f64>().max(RATE_IDLE);
        // Retries multiply what all are offered, so the bound on one volume must grow with the others.
        let weight_max = offered.max(capacity / 2.0);
        let mut heavy = Vec::from_iter(self.heavy.iter_mut().map(|(name, (queue, _))| {
            let offered = self.offered.get(name).map_or(RATE_IDLE, |rate| rate.mean);
            Bid { weight: offered.min(weight_max), offered, queue }
        }));
        heavy.sort_by(|a, b| a.need().total_cmp(&b.need()));
        let mut weight_left = heavy.iter().map(|bid| bid.weight).sum::<f64>();
        let wanted = heavy.iter().map(|bid| bid.need() * bid.weight).sum::<f64>();
        let in_proportion = capacity * offered / (offered + weight_left);
        let allowed = reserved.max(in_proportion).max(capacity - wanted);
        let rate = self.light.wanted().min(allowed / offered);
        self.light.admit(rate);
        let mut left = (capacity - rate * offered).max(reserved * HEAVY_KEEP);
        for Bid { weight, offered, queue } in heavy {
            let rate = queue.wanted().min(left * weight / weight_left / offered);
            queue.admit(rate);
            (left, weight_left) = ((left - rate * offered).max(0.0), weight_left - weight);
        }
    }
}

/// One queue's bid for the capacity.
struct Bid<'a> {
    queue: &'a mut Queue,
    offered: f64,
    weight: f64,
}

impl Bid<'_> {
    /// What it could use, for each unit of its weight.
    fn need(&self) -> f64 {
        self.offered * self.queue.wanted() / self.weight
    }
}
