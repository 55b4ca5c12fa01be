//! What a running lane looks at by the clock: its turns, its links, its health and its inbox.

use std::{mem, sync::Arc, time::Duration};

use fencepost_bucket::{RequestCounts, RequestKind, Store};
use fencepost_core::Error;
use fencepost_log::SlotStore;
use fencepost_sequencer::{LinkId, flow::TICK};
use tokio::time::{Instant, sleep, timeout};

use super::{Departure, Running};
use crate::transport::{Call, FromLane, Pipe, Testimony, call, mailbox};

/// A sequencer that the store has not answered for this many ticks lets another node try.
const STALL_TICKS: u32 = 10;
/// The same in usual request times, for a slow store.
const STALL_REQUESTS: u32 = 5;
/// The same in ticks, when a successor would do no better: the store throttles, or it answers most
/// other puts.
const STALL_TICKS_EXCUSED: u32 = 50;
/// Answers in the first ticks of a stall may be to requests from before it, and prove nothing.
const SETTLING_TICKS: u32 = 2;
/// For how many ticks most nodes must be out of reach before the lane moves to them.
const MISPLACED_TICKS: u32 = 30;
/// The new volumes of one tick that are named to every node. Past it, those who care list them.
const MADE_NAMES_MAX: usize = 32;
const DIAL_BACK_PATIENCE: Duration = Duration::from_secs(2);
const WARNING_GAP: Duration = Duration::from_secs(30);
const INBOX_POLL_GAP: Duration = Duration::from_millis(110);

/// Tells a broken path to the store from a store that is slow or throttles.
#[derive(Default)]
struct Stall {
    /// When the lane last knew itself unfenced, and for how many ticks that has not changed.
    proof: Option<Duration>,
    ticks: u32,
    /// The puts that had been sent and answered as the stall began.
    before: (u64, u64),
}

impl Stall {
    /// Counts one tick, and says whether the lane should go to another node.
    fn tick(&mut self, proof: Option<Duration>, slack: Duration, slots: &SlotStore) -> bool {
        self.ticks = if mem::replace(&mut self.proof, proof) == proof { self.ticks + 1 } else { 0 };
        let add = |sum: (u64, u64), it: RequestCounts| (sum.0 + it.puts, sum.1 + it.puts_answered);
        let (puts, answered) = slots.stores().map(Store::counts).fold((0, 0), add);
        if self.ticks <= SETTLING_TICKS {
            self.before = (puts, answered);
        }
        let answers_most_puts = (answered - self.before.1) * 2 > puts - self.before.0;
        let is_excused = answers_most_puts || slots.stores().any(Store::is_throttled);
        // A quiet lane puts too seldom to learn that the store has become slow, but it keeps reading.
        let usual = slots.usual_time(RequestKind::Put).max(slots.usual_time(RequestKind::Get));
        let least = TICK * if is_excused { STALL_TICKS_EXCUSED } else { STALL_TICKS };
        TICK * self.ticks >= least.max(usual * STALL_REQUESTS) + slack
    }
}

impl Running {
    /// Lapses turns, drops silent links, reports, and leaves a lane that another node would run
    /// better.
    pub(super) async fn watch(self: Arc<Self>) {
        let mut measured_at = self.env.host.uptime();
        let (mut stall, mut misplaced, mut warned_at) = (Stall::default(), 0, None);
        let mut condemned = Vec::new();
        loop {
            self.log_condemned(&mut condemned);
            sleep(TICK).await;
            let (proof, is_rationing, better_home) = self.with(|core| {
                core.sequencer.tick();
                core.roster.silent(core.now).into_iter().for_each(|link| core.close_link(link));
                let is_rationing = core.sequencer.is_rationing();
                core.roster.choose_timekeepers(core.now);
                let has_new_standby = core.roster.choose_standby(core.now);
                let has_new_load = core.now >= measured_at + self.env.config.tuning.plan_gap;
                if has_new_load {
                    let since = mem::replace(&mut measured_at, core.now);
                    core.load = core.sequencer.measure(core.now - since);
                }
                if has_new_standby || has_new_load {
                    core.roster.circulate(self.report(core));
                }
                let made = core.sequencer.take_volumes_made();
                if !made.is_empty() {
                    let names = (made.len() <= MADE_NAMES_MAX).then_some(made);
                    core.roster.broadcast(&FromLane::Made(names));
                }
                (core.sequencer.proven_at(), is_rationing, core.roster.better_home(core.now))
            });
            for (link, address) in self.with(|core| core.roster.take_due_dials(core.now)) {
                self.spawn(self.clone().dial_back(link, address));
            }
            if is_rationing && warned_at.is_none_or(|at: Instant| at.elapsed() > WARNING_GAP) {
                warned_at = Some(Instant::now());
                tracing::warn!(lane = %self.lane, "the lane is offered more than it can carry, and rations; look at this node's link and processor, and set `fencepost lanes --hub-bandwidth` if links are thin");
            }
            if self.is_congested() {
                self.slots.stores().chain([&self.env.store]).for_each(Store::note_full_link);
            }
            // A full link would be as full at a successor, which would also have to read the log.
            // Receipts cannot show one that lets nothing through, but the standby's silence does.
            if self.with(|core| core.roster.is_standby_silent(core.now)) {
                stall.ticks = 0;
            }
            let slack = self.env.detector.slack_of(self.lane);
            if stall.tick(proof, slack, &self.slots) && !self.is_congested() {
                return self.end(Departure::Stalled);
            }
            misplaced = if better_home.is_some() { misplaced + 1 } else { 0 };
            if misplaced >= MISPLACED_TICKS {
                self.with(|core| core.leaving_for = better_home);
                return self.end(Departure::Misplaced);
            }
        }
    }

    async fn dial_back(self: Arc<Self>, link: LinkId, address: String) {
        let patience = DIAL_BACK_PATIENCE + self.env.detector.own_slack();
        let word = timeout(
            patience,
            call::<Testimony>(&*self.env.network, &address, Call::Testify(self.lane)),
        );
        let has_answered = matches!(word.await, Ok(Some(_)));
        self.with(|core| core.roster.dialled(link, has_answered, core.now));
    }

    pub(super) async fn poll_inbox(self: Arc<Self>) {
        let mut entry = 0;
        loop {
            let pause = sleep(INBOX_POLL_GAP);
            let (store, mailboxes) = (&self.env.store, &self.env.mailboxes);
            match mailbox::answer(store, mailboxes, self.lane, self.epoch, entry).await {
                Ok(Some((hello, connection))) => {
                    tracing::warn!(lane = %self.lane, node = hello.from, "a node reaches this one only through the bucket");
                    self.attach(hello, Pipe::over(connection));
                }
                // It may be a knock of `fencepost_log::drain_lanes`.
                Err(Error::Damaged { .. }) => {
                    self.drained(self.with(|core| core.sequencer.slots_needed())).await;
                }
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
