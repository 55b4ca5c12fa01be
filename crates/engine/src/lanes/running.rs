//! A lane that this node sequences: its state, and its links to nodes.

use std::sync::{Arc, Weak, atomic::AtomicBool};
use std::time::Duration;

use fencepost_core::Lane;
use fencepost_log::{Epoch, Manifest, Revision, SlotStore};
use fencepost_sequencer::{Hub, LinkId, Load, Request, Sequencer, Serial};
use fencepost_wire::encoding::Added;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::CancellationToken;

use super::{Departure, roster::Roster};
use crate::env::Env;
use crate::transport::{
    FromLane, Hello, Inbox, Order, Path, Pipe, Placement, Report, Time, ToLane, Versions,
};
use crate::waiting::wait_for;

/// All of a lane that changes. It is reached through [`Running::with`].
#[derive(Default)]
pub struct Core {
    pub sequencer: Sequencer,
    pub roster: Roster,
    pub claims: Vec<Placement>,
    /// That of the stored manifest.
    pub revision: Revision,
    /// Set once the lease is given up, to the node that the lane is going to.
    pub leaving_for: Option<String>,
    /// The next inbox entry to read.
    pub inbox: u64,
    pub now: Duration,
    pub load: Load,
    /// When the timer task will next look, if it is not woken.
    pub timer_at: Option<Duration>,
}

pub struct Running {
    pub env: Arc<Env>,
    pub lane: Lane,
    pub epoch: Epoch,
    /// Where the epoch's slots go.
    pub(super) slots: SlotStore,
    /// Until this uptime an earlier sequencer may hold a lease, and nothing is answered.
    pub speaks_at: Duration,
    /// Set once it has had to wait long for open transactions before giving shards up.
    pub has_slow_holders: AtomicBool,
    pub(super) core: Mutex<Core>,
    orders: UnboundedSender<Order>,
    pub(super) timer: Notify,
    pub(super) stored: Notify,
    ended: CancellationToken,
}

impl Running {
    pub fn start(
        env: Arc<Env>,
        manifest: &Manifest,
        mut sequencer: Sequencer,
        speaks_at: Duration,
    ) -> (Arc<Self>, UnboundedReceiver<Order>) {
        sequencer.keep_silent_until(speaks_at);
        env.twins.begins(manifest.lane, manifest.epoch.number);
        let (orders, order_queue) = unbounded_channel();
        let roster = Roster::in_zone(env.config.zone.clone());
        let this = Arc::new(Self {
            slots: manifest.slots(&env.store, manifest.epoch),
            env,
            lane: manifest.lane,
            epoch: manifest.epoch,
            speaks_at,
            has_slow_holders: false.into(),
            core: Mutex::new(Core {
                sequencer,
                roster,
                claims: manifest.placements(),
                revision: manifest.revision(),
                ..Core::default()
            }),
            orders,
            timer: Notify::new(),
            stored: Notify::new(),
            ended: CancellationToken::new(),
        });
        this.spawn_on_loop(this.clone().keep_time());
        this.spawn_on_loop(this.clone().watch());
        this.spawn(this.clone().watch_roots());
        this.spawn(this.clone().poll_inbox());
        if this.env.store.reaches_elsewhere() {
            this.spawn(this.clone().follow_log_setting());
            this.spawn(this.clone().watch_log_buckets());
        }
        (this, order_queue)
    }

    /// Runs a task for as long as the lane runs here.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.ended.clone().run_until_cancelled_owned(task);
        self.env.host.detach(async move { task.await.unwrap_or_default() });
    }

    /// The same on the loop, for a task that wakes many links. Each would cost a system call from
    /// another thread.
    pub(super) fn spawn_on_loop(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.ended.clone().run_until_cancelled_owned(task);
        self.env.host.spawn_on_loop(Box::pin(async move { task.await.unwrap_or_default() }));
    }

    pub fn attach(self: &Arc<Self>, hello: Hello, pipe: Pipe<FromLane, ToLane>) {
        // A tunnel's node may share a version with each end, while the ends share none. A goodbye
        // would tell the other end that the lane is free.
        if let Err(why) = Versions::SPOKEN.agree(hello.versions) {
            return tracing::warn!(node = hello.from, "a link is refused, as this node {why}");
        }
        let path = hello.path;
        self.env.check_for_twin(hello.path, &hello.from);
        self.with(|core| {
            if self.has_ended() {
                return self.env.spawn_link(path, pipe.close_with(FromLane::Goodbye(None)));
            }
            let address = matches!(path, Path::Local | Path::Direct).then(|| hello.from.clone());
            let zone = hello.zone.0.clone();
            let link = core.roster.add(hello, pipe.outbox, core.now, self.env.host.random());
            core.sequencer.link_opened(link, address);
            core.sequencer.set_zone(link, zone);
            if path != Path::Local {
                core.sequencer.send_stamps(link);
            }
            core.roster.send(link, FromLane::Report(self.report(core)));
            self.env.spawn_link(path, Self::serve(Arc::downgrade(self), link, pipe.inbox));
        });
    }

    /// Reads and writes one link. It may take long over its goodbye, so it does not keep the lane's
    /// commits in memory.
    async fn serve(lane: Weak<Self>, link: LinkId, mut inbox: Inbox<FromLane, ToLane>) {
        let mut batch = Vec::new();
        while let Some(frames) = inbox.next(&mut batch).await {
            let messages = batch.drain(..);
            if let Some(lane) = lane.upgrade() {
                lane.with(|core| {
                    core.sequencer.frames_arrived(frames);
                    messages.for_each(|message| lane.handle(core, link, message));
                });
            }
        }
        lane.upgrade().inspect(|lane| lane.with(|core| core.close_link(link)));
    }

    /// Passes an order to the lane's compactor.
    pub fn order(&self, order: Order) {
        drop(self.orders.send(order));
    }

    /// Tells every linked node the lane's state, at once.
    pub fn announce(&self, core: &mut Core) {
        core.roster.broadcast(&FromLane::Report(self.report(core)));
    }

    /// Whether the node's link is full, so that work in the background should give way.
    pub fn is_congested(&self) -> bool {
        self.core.lock().sequencer.is_congested()
    }

    /// The nodes on which a lane could run well.
    pub fn candidates(self: &Arc<Self>) -> Vec<Hub> {
        self.with(|core| core.roster.candidates(core.now))
    }

    /// Waits until this many slots are durable.
    pub async fn drained(&self, slots: u64) {
        let is_drained = || (self.core.lock().sequencer.slots_durable() >= slots).then_some(());
        wait_for(&self.stored, is_drained).await;
    }

    /// Stops for good. Nodes settle their unanswered commits with the next sequencer.
    pub fn end(&self, reason: Departure) {
        let mut core = self.core.lock();
        if !self.has_ended() {
            self.ended.cancel();
            if matches!(reason, Departure::Fenced) {
                self.env.twins.note_fenced(self.lane, self.epoch);
            }
            let successor = core.leaving_for.as_ref().or(core.roster.standby()).cloned();
            tracing::info!(lane = %self.lane, ?successor, "left the lane: {reason}");
            std::mem::take(&mut core.roster).broadcast(&FromLane::Goodbye(successor));
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }

    fn handle(&self, core: &mut Core, link: LinkId, message: ToLane) {
        match message {
            _ if !core.roster.has(link) => {}
            ToLane::Request(Request::Prove) if core.leaving_for.is_some() => {}
            ToLane::Request(request) => core.sequencer.handle(link, request),
            ToLane::Presence(presence) => {
                core.roster.heard(link, presence, core.now);
                core.sequencer.set_has_lanes(link, presence.lanes > 0);
                core.sequencer.set_late_percent(link, presence.late_percent);
            }
            ToLane::Ping => {
                if let Some(pong) = core.sequencer.ping(link) {
                    core.roster.send(link, FromLane::Reply(pong));
                }
            }
            ToLane::Members => core.roster.send(link, FromLane::Members(core.roster.members())),
            ToLane::Order(order) => self.order(order),
            ToLane::Time(Time { machine: same @ Some(_), .. })
                if same == self.env.config.machine => {}
            ToLane::Time(Time { elapsed, round, .. }) => {
                core.roster.note_second_clock(link, core.now);
                core.sequencer.read_clock(link, elapsed, round.map(Serial));
            }
            #[cfg(feature = "next-release")]
            ToLane::Novelty => core.roster.send(link, FromLane::Novelty),
        }
    }

    pub(super) fn report(&self, core: &Core) -> Arc<Report> {
        let (deputies, witnesses) = core.roster.watchers(core.now);
        Arc::new(Report {
            versions: Versions::SPOKEN,
            epoch: self.epoch,
            counter: core.revision.counter,
            sequencer: self.env.config.address.clone(),
            standby: core.roster.standby().cloned(),
            deputies,
            witnesses,
            members: core.roster.len(),
            members_digest: core.roster.members_digest(),
            serving: core.sequencer.open_shards().collect(),
            claims: core.claims.clone(),
            load: core.load.clone(),
            is_rationing: core.sequencer.is_rationing(),
            damaged: Added(core.sequencer.damaged_shards().collect()),
            fullest: Added(core.sequencer.fullest()),
        })
    }
}

impl Core {
    pub fn close_link(&mut self, link: LinkId) {
        self.roster.remove(link);
        self.sequencer.link_closed(link);
    }
}
