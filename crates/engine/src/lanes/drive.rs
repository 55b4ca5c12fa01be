//! Carries out what a lane's sequencer decides: replies, puts, and what shows it to be in charge.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_bucket::RequestKind;
use fencepost_log::{Content, PackedBatch, Sender, Slot};
use fencepost_sequencer::{LEASE, Probe, Put, Reply, Sequencer, Serial};
use tokio::time::{Instant, timeout};

use super::{Departure, Running, running::Core};
use crate::transport::FromLane;

/// How long the timer sleeps when nothing is due.
const TIMER_IDLE: Duration = Duration::from_millis(100);

impl Running {
    /// Changes the lane's state, then starts the I/O and sends the replies that follow from it.
    pub fn with<T>(self: &Arc<Self>, change: impl FnOnce(&mut Core) -> T) -> T {
        let core = &mut *self.core.lock();
        let outcome = self.step(core, change);
        let due_at = core.sequencer.due_at();
        if due_at.is_some_and(|due_at| core.timer_at.is_none_or(|timer_at| due_at < timer_at)) {
            core.timer_at = due_at;
            self.timer.notify_one();
        }
        outcome
    }

    /// Looks at the sequencer whenever a put, a probe or a reply falls due.
    pub(super) async fn keep_time(self: Arc<Self>) {
        loop {
            let wait = {
                let core = &mut *self.core.lock();
                self.step(core, |_| ());
                core.timer_at = core.sequencer.due_at();
                core.timer_at.map_or(TIMER_IDLE, |at| at.saturating_sub(core.now))
            };
            drop(timeout(wait, self.timer.notified()).await);
        }
    }

    fn step<T>(self: &Arc<Self>, core: &mut Core, change: impl FnOnce(&mut Core) -> T) -> T {
        core.now = self.env.host.uptime();
        core.sequencer.set_time(core.now, self.env.store.date(core.now));
        let outcome = change(core);
        // A sequencer that hands the lane over has promised to start no further slot.
        let late_after = || self.slots.usual_time(RequestKind::Put);
        core.sequencer.set_late_after(core.leaving_for.is_none().then(late_after));
        for (link, reply) in core.sequencer.poll_replies() {
            if let Reply::Diverged(volume) = &reply {
                self.spawn(self.clone().report_loss(volume.clone(), core.now));
            }
            core.roster.send(link, FromLane::Reply(reply));
        }
        if let Some(put) = core.sequencer.poll_put() {
            self.spawn(self.clone().put(put));
        }
        if let Some(probe) = core.sequencer.poll_probe() {
            self.spawn(self.clone().probe(probe));
        }
        if let Some(Serial(round)) = core.sequencer.poll_clock_round() {
            core.roster.ask_for_time(round);
        }
        if let Some(read) = core.sequencer.poll_manifest_read() {
            self.spawn(self.clone().read_manifest(read));
        }
        while let Some(step) = core.sequencer.poll_scan() {
            self.spawn(self.clone().scan(step));
        }
        outcome
    }

    async fn put(self: Arc<Self>, Put { slot, durable, batches }: Put) {
        let batches = batches.into_iter().map(|batch| PackedBatch::of(&batch)).collect();
        let (position, content) = (self.epoch.slot(slot), Content::Commits { durable, batches });
        // A later slot may make this one's batch durable first.
        let sender = Request::new(&self, move |sequencer| sequencer.slots_durable() <= slot);
        let began = Instant::now();
        match self.slots.create(&Slot { position, content }, self.lane, sender.clone()).await {
            Ok(true) => {
                let took = began.elapsed();
                self.clone().spawn_on_loop(async move {
                    self.with(|core| {
                        core.sequencer.put_took(took);
                        core.sequencer.slot_stored(slot);
                        self.env.commit_waits.lock().absorb(core.sequencer.take_waits());
                    });
                    self.stored.notify_waiters();
                });
            }
            Ok(false) => self.end(Departure::Fenced),
            Err(error) if sender.is_wanted() => self.end(error.into()),
            Err(_) => {}
        }
    }

    /// A successor speaks only once the manifest names its epoch.
    async fn read_manifest(self: Arc<Self>, read: Serial) {
        let known = self.core.lock().revision.clone();
        let found = known.renewed(&self.env.store, self.lane).await;
        let is_ours = found.is_ok_and(|found| found.is_some_and(|it| it.epoch == self.epoch));
        self.clone().spawn_on_loop(async move {
            self.with(|core| core.sequencer.manifest_read(read, is_ours));
        });
    }

    async fn probe(self: Arc<Self>, probe: Probe) {
        // A later probe or slot may bring the proof first.
        let proof = self.core.lock().sequencer.proven_at();
        let sender = Request::new(&self, move |sequencer| sequencer.proven_at() == proof);
        match self.slots.lacks(self.epoch.slot(probe.slot), self.lane, sender).await {
            Ok(true) => self.clone().spawn_on_loop(async move {
                self.with(|core| core.sequencer.probe_found_nothing(probe));
            }),
            Ok(false) if self.with(|core| is_a_successors(core, probe.slot)) => {
                self.end(Departure::Fenced);
            }
            Ok(false) | Err(_) => {}
        }
    }
}

/// Whether a slot that a probe has found can only be a successor's fence. The sequencer may have started
/// that slot since, and then its put will tell. Or it may have fenced it itself, to hand the lane over.
fn is_a_successors(core: &Core, slot: u64) -> bool {
    slot >= core.sequencer.next_slot() && core.leaving_for.is_none()
}

/// A put or a probe. It can outlive its lane in the slowest bucket, so it does not keep that alive.
#[derive(Clone)]
struct Request<F> {
    lane: Weak<Running>,
    is_wanted: F,
}

impl<F: Fn(&Sequencer) -> bool> Request<F> {
    fn new(lane: &Arc<Running>, is_wanted: F) -> Self {
        Self { lane: Arc::downgrade(lane), is_wanted }
    }
}

impl<F: Fn(&Sequencer) -> bool + Clone + Send + Sync + 'static> Sender for Request<F> {
    fn is_wanted(&self) -> bool {
        self.lane.upgrade().is_some_and(|lane| (self.is_wanted)(&lane.core.lock().sequencer))
    }

    fn is_leased(&self) -> bool {
        self.lane.upgrade().is_some_and(|lane| {
            let proven_at = lane.core.lock().sequencer.proven_at();
            proven_at.is_some_and(|at| lane.env.host.uptime() < at + LEASE)
        })
    }
}
