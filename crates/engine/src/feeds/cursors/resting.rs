//! Moves a very large feed's volumes between its cursors and its [quiet ones](crate::feeds::quiet).

use std::{collections::BTreeSet, future::pending};

use fencepost_core::{Result, Share};
use futures::future::{BoxFuture, FutureExt};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::Instant;

use super::{Cursors, Followed, Progress, Start};
use crate::deadline::in_time;
use crate::feeds::STARTS_AT_ONCE;
use crate::feeds::quiet::{Named, Quiet};

/// The volumes of a feed that are awake at most, beside those in trouble. It is half of what the
/// smallest node's feeds can hold.
const AWAKE_MAX: usize = 8192;
/// While there is room, a volume stays awake for so many ticks after its last commit, or 10 s.
const IDLE_TICKS_MAX: u32 = 40;

pub struct Resting {
    pub quiet: Quiet,
    waking: FuturesUnordered<BoxFuture<'static, Result<Start>>>,
    awake_max: usize,
    /// The volumes whose reader keeps them waiting for good, at the last tick. They hold up no others.
    in_trouble: usize,
}

pub enum Step {
    /// A sequencer has answered, with new volumes or without.
    Heard(bool),
    Woken(Start),
}

impl Resting {
    /// Never ends for a feed without resting volumes. It is safe to cancel.
    pub async fn next(this: &mut Option<Self>) -> Result<Step> {
        let Some(Self { quiet, waking, .. }) = this else { return pending().await };
        tokio::select! {
            biased;
            heard = quiet.hear() => heard.map(Step::Heard),
            Some(start) = waking.next() => start.map(Step::Woken),
        }
    }

    /// See [`Quiet::is_level`].
    pub fn is_level(&self, is_recent: impl Fn(Instant) -> bool) -> bool {
        self.waking.is_empty() && self.quiet.is_level(is_recent)
    }
}

impl Cursors {
    /// See [`Quiet::start`].
    pub(super) async fn let_rest(
        &mut self,
        volumes: (&str, Share),
        from_head: bool,
        named: Vec<Named>,
    ) -> Result<Vec<Named>> {
        let (quiet, others) = Quiet::start(self.feeds.clone(), volumes, from_head, named).await?;
        let awake_max = self.feeds.quiet_past().map_or(AWAKE_MAX, |it| it.clamp(1, AWAKE_MAX));
        // Volumes outside the prefix never rest.
        let outside = others.iter().filter(|(it, _)| !it.as_str().starts_with(volumes.0)).count();
        let (waking, awake_max) = (FuturesUnordered::new(), awake_max + outside);
        // A table would keep a replica for each of its rows.
        (self.resting, self.table) =
            (Some(Resting { quiet, waking, awake_max, in_trouble: 0 }), None);
        Ok(others)
    }

    /// Starts as many of the volumes that are due as there is room for.
    pub(super) fn wake_due(&mut self) -> Result<()> {
        let Some(resting) = self.resting.as_mut().filter(|it| it.quiet.has_due()) else {
            return Ok(());
        };
        let room = (resting.awake_max + resting.in_trouble).saturating_sub(self.names.len());
        let count = room.min(STARTS_AT_ONCE - resting.waking.len());
        let due = Vec::from_iter(std::iter::from_fn(|| resting.quiet.wake()).take(count));
        if !due.is_empty() {
            for start in self.starts(due, BTreeSet::new())? {
                // On a task of its own, or a pause of the feed would use up its time.
                let host = self.feeds.env.host.clone();
                let start = async move { host.run(in_time(start)).await }.boxed();
                self.resting.as_mut().expect("it has just been used").waking.push(start);
            }
        }
        Ok(())
    }

    pub(super) fn take_step(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Heard(true) => self.cover()?,
            Step::Heard(false) => {}
            Step::Woken(start) => self.watch(start),
        }
        Ok(())
    }

    /// Asks for news, and lets volumes rest that have long been level. Call it at each tick.
    pub(super) fn tend_resting(&mut self) {
        let is_crowded = self.is_crowded();
        let Some(resting) = &mut self.resting else { return };
        resting.quiet.ask();
        resting.in_trouble = 0;
        let mut idle = Vec::new();
        for (number, Followed { idle_ticks, brake, .. }) in &mut self.volumes {
            resting.in_trouble += usize::from(brake.upgrade().is_some_and(|it| it.is_light()));
            *idle_ticks = idle_ticks.saturating_add(1);
            if *idle_ticks > if is_crowded { 1 } else { IDLE_TICKS_MAX } {
                idle.push(number);
            }
        }
        idle.retain(|number| self.is_current(*number));
        idle.into_iter().for_each(|number| self.rest(number));
    }

    /// Lets a volume rest if others wait for its place. One that is not level queues again, behind them.
    pub(super) fn make_way(&mut self, number: usize) {
        if self.is_crowded() && self.resting.as_ref().is_some_and(|it| it.quiet.has_due()) {
            self.rest(number);
        }
    }

    fn is_crowded(&self) -> bool {
        let is_past = |it: &Resting| self.names.len() > it.awake_max * 3 / 4 + it.in_trouble;
        self.resting.as_ref().is_some_and(is_past)
    }

    /// Does nothing while some of its commits are on their way to the reader.
    fn rest(&mut self, number: usize) {
        let Followed { replica, cursor, progress, brake, .. } = &self.volumes[number];
        if *progress == Progress::Watching
            && brake.strong_count() == 0
            && !self.prefetches.contains_key(&number)
            && let is_level = self.is_current(number)
            && self
                .resting
                .as_mut()
                .is_some_and(|it| it.quiet.rest(&replica.volume, *cursor, is_level))
        {
            let Followed { replica, is_deleted, .. } = self.volumes.remove(number);
            replica.unwatch(&self.alerts);
            self.deleted -= usize::from(is_deleted);
            self.names.remove(&replica.volume);
            self.feeds.held.remove([&replica.volume].into_iter());
        }
    }
}
