//! Picks the number of lanes from the cluster's load.
//!
//! Each move pauses some shards, and each lane costs puts. So no lane is added before the load needs
//! it, lanes come in few large steps, and they go only after minutes.

use std::{collections::VecDeque, time::Duration};

/// Lanes are short once the load passes them by this factor, and by so much more.
const GROW_AT: f64 = 1.1;
const GROW_MARGIN: f64 = 0.15;
/// They must be so in this many looks in a row.
const SHORT_LOOKS: u32 = 2;
/// A load rises when it has grown by this factor in two looks.
const RISING_AT: f64 = 1.05;
/// A load is far higher than another from this factor on. A rising one doubles its lanes, up to that.
const FAR_HIGHER: f64 = 1.5;
/// Lanes are dropped when no more than this share of them was wanted for all of the shrink delay.
const SHRINK_AT: f64 = 0.8;
/// Once lanes have carried a load calmly for so many looks, only a far higher one moves shards at once.
/// Any other change must be called for in so many looks: moves add work, and a fault or the backlog
/// after it is over by then.
const ESTABLISHED_LOOKS: u32 = 10;
const ESTABLISHED_PATIENCE: u32 = 40;
/// That load fades by this factor in each look, so that the evening's says nothing of the morning's.
const CALM_LOAD_KEPT: f64 = 0.995;

#[derive(Default)]
pub(super) struct LaneCount {
    /// The lanes that were needed at the last three looks since a change, the newest first.
    recent: VecDeque<f64>,
    short_looks: u32,
    /// What the lanes carried at the last look.
    carried: f64,
    /// The highest recent load that the lanes have carried calmly, and in how many looks since the
    /// last move they have carried one like it.
    calm_load: f64,
    calm_looks: u32,
    /// Since when far fewer lanes would have done, and the most that were wanted in that time.
    surplus: Option<(Duration, usize)>,
}

impl LaneCount {
    /// For lanes that an earlier planner has fitted to the load. Its end was probably a fault, whose
    /// backlog is yet to come.
    pub fn inherited(count: usize) -> Self {
        Self { calm_load: count as f64, calm_looks: ESTABLISHED_LOOKS, ..Self::default() }
    }

    /// Takes one look at `count` lanes. `needed` is more than `carried` if they refuse commits.
    pub fn look(&mut self, count: usize, carried: f64, needed: f64) {
        self.recent.truncate(2);
        self.recent.push_front(needed);
        self.short_looks = if is_short(needed, count) { self.short_looks + 1 } else { 0 };
        self.calm_load *= CALM_LOAD_KEPT;
        if carried.min(std::mem::replace(&mut self.carried, carried)) > self.calm_load * FAR_HIGHER
        {
            self.calm_looks = 0;
        }
        if self.short_looks == 0 && !self.is_rising() {
            self.calm_load = self.calm_load.max(carried);
            self.calm_looks = self.calm_looks.saturating_add(1);
        }
    }

    /// How many lanes there should be, if that is more than `count`.
    pub fn growth(&self, count: usize, hubs: usize) -> Option<usize> {
        if self.short_looks < self.patience(SHORT_LOOKS) {
            return None;
        }
        // The lower of two looks, as one may have met a burst.
        let load = self.recent.front()?.min(*self.recent.get(1)?);
        let ahead = (load * FAR_HIGHER).min(hubs.min(2 * count) as f64);
        Some(lanes_for(if self.is_rising() { load.max(ahead) } else { load }))
    }

    /// How many lanes are enough, once far fewer than `count` have been for all of `delay`.
    pub fn shrinkage(
        &mut self,
        now: Duration,
        delay: Duration,
        count: usize,
        needed: usize,
    ) -> Option<usize> {
        let (since, most) = self.surplus.unwrap_or((now, 0));
        let most = most.max(needed);
        self.surplus = (most as f64 <= count as f64 * SHRINK_AT).then_some((since, most));
        self.surplus.filter(|_| now >= since + delay).map(|_| most)
    }

    /// A change holds commits back, and their burst would look like a rise. Lanes that are short keep
    /// their last look, or a change that keeps failing would never let them grow.
    pub fn forget_trend(&mut self) {
        self.recent.truncate(usize::from(self.short_looks > 0));
    }

    pub fn shards_moved(&mut self, is_count_kept: bool) {
        *self = Self { surplus: self.surplus.filter(|_| is_count_kept), ..Self::default() };
    }

    /// In how many looks a small change must be called for.
    pub fn patience(&self, usual: u32) -> u32 {
        if self.calm_looks >= ESTABLISHED_LOOKS { ESTABLISHED_PATIENCE } else { usual }
    }

    pub fn is_rising(&self) -> bool {
        self.recent.get(2).is_some_and(|before| self.recent[0] > before * RISING_AT)
    }
}

pub(super) fn is_short(load: f64, lanes: usize) -> bool {
    load > lanes as f64 * GROW_AT + GROW_MARGIN
}

pub(super) fn lanes_for(load: f64) -> usize {
    (load - GROW_MARGIN).ceil() as usize
}
