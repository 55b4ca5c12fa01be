//! What a running lane looks at by the clock: its turns, its links, its health and its inbox.

use std::{mem, sync::Arc, time::Duration};

use fencepost_core::Error;
use tokio::time::sleep;

use super::{Departure, Running};
use crate::transport::{Pipe, mailbox};

/// How often turns, links and the store's health are looked at.
const TICK: Duration = Duration::from_millis(100);
/// A sequencer that the store has not answered for this many ticks lets another node try.
const STALL_TICKS: u32 = 10;
/// The same in usual put times, for a slow store.
const STALL_PUTS: u32 = 5;
/// The same in ticks, when nodes wait for it too. Its own link is full then, and a successor would
/// get the same load and a backlog.
const STALL_TICKS_STRAINED: u32 = 50;
/// For how many ticks most nodes must be out of reach before the lane moves to them.
const MISPLACED_TICKS: u32 = 30;
const INBOX_POLL_GAP: Duration = Duration::from_millis(110);

impl Running {
    /// Lapses turns, drops silent links, reports, and leaves a lane that another node would run
    /// better.
    pub(super) async fn watch(self: Arc<Self>) {
        let mut measured_at = self.env.host.uptime();
        let (mut last_proof, mut volumes_announced) = (None, 0);
        let (mut stalled, mut misplaced) = (0, 0);
        loop {
            sleep(TICK).await;
            let (proof, is_strained, better_home) = self.with(|core| {
                core.sequencer.lapse_turns();
                core.valve.look(core.roster.usual_wait(core.now));
                core.roster.silent(core.now).into_iter().for_each(|link| core.close_link(link));
                let is_strained = core.roster.keeps_waiting();
                let has_new_standby = core.roster.choose_standby(core.now);
                let has_new_load = core.now >= measured_at + self.env.config.tuning.plan_gap;
                if has_new_load {
                    let since = mem::replace(&mut measured_at, core.now);
                    core.load = core.sequencer.measure(core.now - since);
                    core.load.is_strained = is_strained;
                }
                let volumes_made = core.sequencer.volumes_made();
                if has_new_standby || has_new_load || volumes_made != volumes_announced {
                    volumes_announced = volumes_made;
                    self.announce(core);
                }
                (core.sequencer.proven_at(), is_strained, core.roster.better_home(core.now))
            });
            stalled = if proof == last_proof { stalled + 1 } else { 0 };
            last_proof = proof;
            if stalled >= STALL_TICKS
                && TICK * stalled >= self.env.store.usual_put_time() * STALL_PUTS
                && (stalled >= STALL_TICKS_STRAINED || !is_strained)
            {
                return self.end(Departure::Stalled);
            }
            misplaced = if better_home.is_some() { misplaced + 1 } else { 0 };
            if misplaced >= MISPLACED_TICKS {
                self.with(|core| core.leaving_for = better_home);
                return self.end(Departure::Misplaced);
            }
        }
    }

    pub(super) async fn poll_inbox(self: Arc<Self>) {
        let mut entry = 0;
        loop {
            let pause = sleep(INBOX_POLL_GAP);
            match mailbox::answer(&self.env, self.lane, self.epoch, entry).await {
                Ok(Some((hello, connection))) => {
                    tracing::warn!(lane = %self.lane, node = hello.from, "a node reaches this one only through the bucket");
                    self.attach(hello, Pipe::over(&self.env.host, connection));
                }
                Err(Error::Damaged { .. }) => {}
                Ok(None) | Err(_) => {
                    pause.await;
                    continue;
                }
            }
            entry += 1;
            self.with(|core| core.inbox = entry);
        }
    }
}
