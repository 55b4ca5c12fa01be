//! The one writer of a running lane's manifest: it compacts slots into segments and collects them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{convert::Infallible, mem, sync::Arc, time::Duration};

use fencepost_core::{Error, Lane, Result, Shard, Tenure};
use fencepost_history::Edit;
use fencepost_log::{Manifest, Position, Save, SlotStore, collect_from_log_buckets};
use fencepost_sequencer::Cut;
use fencepost_wire::segments::{Change, Segment};
use futures::future::try_join_all;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::flush::{Flush, Reached, Written};
use super::hand_over::Offers;
use super::jobs::{Done, Holding, Jobs};
use super::leftovers::sweep_lanes;
use super::pacers::Pacers;
use super::segment_errors::SegmentErrors;
use super::sweeps::Sweeps;
use super::{Departure, Retention, Running, start::DamagedShards, transfers::Transfers};
use crate::transport::{FromLane, Order};

const TICK: Duration = Duration::from_millis(100);
/// Some stores allow one write a second to a key. Only moves and takeovers write sooner.
const SAVE_GAP: Duration = Duration::from_secs(1);
/// A lane compacts early once the slots above the floor would take this long to read one by one, as a
/// successor has to read them. That is 600 slots on a store that takes 50 ms.
const FLUSH_SLOTS_TIME: Duration = Duration::from_secs(30);
/// A lane that cannot write its manifest for this long leaves, if that keeps it from selling.
const SAVE_PATIENCE: Duration = Duration::from_secs(20);
/// A lane that has had no shard for this long stops.
const VACANT_MAX: Duration = Duration::from_secs(15);

/// What a flush has added to the manifest, which is not saved yet.
pub(super) struct Flushed {
    pub reached: BTreeMap<Shard, Reached>,
    /// Why some commits were left out. The floor has not risen then.
    pub failure: Option<Error>,
}

pub struct Compactor {
    pub(super) lane: Arc<Running>,
    pub(super) retention: Arc<Retention>,
    pub(super) jobs: Jobs,
    pub(super) sweeps: BTreeMap<Shard, Sweeps>,
    pub(super) transfers: Transfers,
    pub(super) segment_errors: SegmentErrors,
    pub(super) flush: Option<Flush>,
    pub(super) offers: Offers,
    pub(super) orders: UnboundedReceiver<Order>,
    /// Those that came while it waited for open transactions, and could not be obeyed then.
    pub(super) postponed: VecDeque<Order>,
    pacers: Arc<Pacers>,
    /// The manifest as it will next be written. If a write is lost or given up, the lane ends.
    pub(super) manifest: Manifest,
    /// The fences above the floor.
    pub(super) fences: Vec<Position>,
    /// The floor passes their commits only once those are in quarantine.
    pub(super) damaged: DamagedShards,
    /// Keys that the next write of the manifest frees.
    garbage: Vec<String>,
    /// The epochs on log buckets that it frees, each with its end and its successor's nonce.
    passed: Vec<(SlotStore, Position, u64)>,
    /// The shards whose histories that write changes, and those of them that retention has trimmed.
    pub(super) edited: BTreeSet<Shard>,
    trimmed: BTreeSet<Shard>,
    unsaved: bool,
    saved_at: Instant,
    flushed_at: Instant,
}

impl Compactor {
    pub(super) fn new(
        lane: Arc<Running>,
        retention: Arc<Retention>,
        manifest: Manifest,
        fences: Vec<Position>,
        damaged: DamagedShards,
        orders: UnboundedReceiver<Order>,
    ) -> Self {
        let pacers = Arc::new(Pacers::new(lane.env.config.tuning.flush_gap));
        Self {
            jobs: Jobs::new(lane.clone(), retention.clone(), pacers.clone()),
            retention,
            sweeps: BTreeMap::new(),
            pacers,
            transfers: Transfers::new(lane.clone()),
            segment_errors: SegmentErrors::new(),
            flush: None,
            offers: Offers::default(),
            orders,
            postponed: VecDeque::new(),
            lane,
            manifest,
            fences,
            damaged,
            garbage: Vec::new(),
            passed: Vec::new(),
            edited: BTreeSet::new(),
            trimmed: BTreeSet::new(),
            unsaved: false,
            saved_at: Instant::now(),
            flushed_at: Instant::now(),
        }
    }

    pub async fn run(mut self) {
        // Whoever we pass a shard or the lane to does not wait for our predecessor's lease.
        sleep(self.lane.speaks_at.saturating_sub(self.lane.env.host.uptime())).await;
        let (lane, pacers) = (self.lane.clone(), self.pacers.clone());
        if lane.lane == Lane::FIRST {
            lane.spawn(sweep_lanes(lane.env.clone()));
        }
        let reason = tokio::select! {
            biased;
            Err(reason) = self.serve() => reason,
            never = lane.keep_within_memory() => match never {},
            never = pacers.give_way(&lane) => match never {},
        };
        self.lane.end(reason);
    }

    async fn serve(&mut self) -> Result<Infallible, Departure> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut occupied_at, mut retained_at) = (Instant::now(), Instant::now());
        loop {
            while let Some(order) = self.postponed.pop_front() {
                self.obey(order).await?;
            }
            tokio::select! {
                biased;
                Some(ready) = self.offers.first_ready() => self.leave_for(ready).await?,
                Some(order) = self.orders.recv() => self.obey(order).await?,
                arrivals = self.transfers.arrivals() => self.adopt(arrivals).await?,
                written = Flush::written(&mut self.flush) => self.save_flush(written).await?,
                Some(done) = self.jobs.next_done() => self.note(done),
                _ = ticks.tick() => {
                    if self.manifest.held().next().is_some() {
                        occupied_at = Instant::now();
                    }
                    if self.lane.env.is_stopping() || occupied_at.elapsed() > VACANT_MAX {
                        return Err(self.retire().await);
                    }
                    if retained_at.elapsed() > self.lane.env.config.tuning.retention_gap {
                        retained_at = Instant::now();
                        self.retention.erasing().into_iter().for_each(|it| self.sweep_soon(it));
                        Shard::all().for_each(|shard| self.start_merge(shard));
                    }
                    self.start_due_sweeps();
                    self.pass_on_if_ailing().await?;
                    self.tend().await?;
                }
            }
        }
    }

    /// Compacts or saves, if it is time.
    pub(super) async fn tend(&mut self) -> Result<(), Departure> {
        let tuning = &self.lane.env.config.tuning;
        let is_awaited = self.lane.with(|core| core.sequencer.is_compaction_awaited());
        self.flush.iter().filter(|_| is_awaited).for_each(Flush::hurry);
        let inherited = !self.fences.is_empty();
        let is_early = self.saved_at.elapsed() < SAVE_GAP.min(tuning.flush_gap);
        if self.flush.is_some()
            || (is_early && !(inherited && is_awaited && !self.segment_errors.is_failing))
        {
            return Ok(());
        }
        let (waiting_bytes, inbox) =
            self.lane.with(|core| (core.sequencer.uncompacted_bytes(), core.inbox));
        let gap =
            tuning.flush_gap.max(tuning.flush_gap_per_shard * self.manifest.held().count() as u32);
        if waiting_bytes == 0 && !inherited {
            self.flushed_at = Instant::now();
        }
        let (slots, put_time) =
            self.lane.with(|core| (core.sequencer.slots_durable(), core.sequencer.put_time()));
        // A slot with no commit of its own may carry copies of earlier ones.
        let has_idle_slots = (waiting_bytes == 0 && slots > self.first_uncompacted_slot())
            && self.saved_at.elapsed() > tuning.retention_gap;
        if is_awaited
            || has_idle_slots
            || waiting_bytes > self.lane.backlog_limit().flush_bytes()
            || put_time * (slots - self.first_uncompacted_slot()) as u32 > FLUSH_SLOTS_TIME
            || self.flushed_at.elapsed() >= if inherited { tuning.flush_gap } else { gap }
        {
            self.forget_adopted_transfers().await;
            self.start_flush();
            Ok(())
        } else if self.unsaved || inbox != self.manifest.inbox {
            self.save(BTreeMap::new()).await
        } else {
            Ok(())
        }
    }

    /// What is to be compacted. The sequencer forgets what has been.
    fn cut(&self) -> Cut {
        let mut cut = self.lane.with(|core| core.sequencer.cut());
        let forgotten = mem::take(&mut cut.forgotten);
        self.lane.env.host.offload(Box::new(move || drop(forgotten)));
        cut
    }

    /// Starts to write every durable commit into segments. The last flush must have been saved.
    pub(super) fn start_flush(&mut self) -> &Flush {
        // Lanes that start together must drift apart, or all compress at once and commits wait.
        let stagger = self.lane.env.host.jitter(self.lane.env.config.tuning.flush_gap / 2);
        self.flushed_at = Instant::now() + stagger;
        let (cut, held) = (self.cut(), self.manifest.held().map(|(shard, ..)| shard).collect());
        let holding = |shard| self.holding(shard).expect("a carried shard is in the manifest");
        let shards = cut.shards.into_iter().map(|(shard, runs)| (holding(shard), runs)).collect();
        self.flush.insert(Flush::start(&self.lane, (cut.slots, held), shards, self.pacers.clone()))
    }

    pub(super) async fn save_flush(&mut self, written: Written) -> Result<(), Departure> {
        let waiting_bytes = self.lane.with(|core| core.sequencer.uncompacted_bytes());
        let flushed = self.list_flush(written).await;
        self.save(flushed.reached).await?;
        // No later flush would do better. A takeover puts the commit in quarantine.
        if let Some(damage @ Error::Damaged { .. }) = flushed.failure {
            return Err(damage.into());
        }
        if waiting_bytes > self.lane.backlog_limit().kept_bytes() {
            self.cut();
        }
        Ok(())
    }

    /// Adds a flush's segments to the manifest, and raises the floor. A save must follow.
    pub(super) async fn list_flush(&mut self, written: Written) -> Flushed {
        let (mut reached, mut failure) = (BTreeMap::new(), None);
        for flushed in written.segments {
            match flushed {
                Ok((shard, edit, upto)) => {
                    self.apply(shard, &edit);
                    reached.insert(shard, upto);
                }
                Err(error) => failure = Some(error),
            }
        }
        if failure.is_none() {
            failure = self.update_quarantines(&written.held).await.err();
        }
        match &failure {
            Some(error) => {
                let lane = self.lane.lane;
                self.lane.log_as_owner(error.clone(), move |error| {
                    tracing::warn!(%lane, "compaction will be tried again: {error}");
                });
            }
            None => self.raise_floor(written.slots),
        }
        self.segment_errors.is_failing = failure.is_some();
        tracing::debug!(lane = %self.lane.lane, shards = reached.len(), "flushed");
        Flushed { reached, failure }
    }

    /// Adds to the quarantine of each damaged shard, and ends those of the others, whose commits
    /// have just been flushed. The floor must rise in the same write of the manifest, or a
    /// successor would replay commits from both the quarantine and the log.
    /// A shard that has arrived since the flush began is not among `flushed`, and keeps its own.
    async fn update_quarantines(&mut self, flushed: &BTreeSet<Shard>) -> Result<()> {
        let history = &self.lane.env.history;
        let mut edits = Vec::new();
        for held in flushed.iter().filter_map(|shard| self.holding(*shard)) {
            let unrecovered = self.damaged.get(&held.shard);
            if unrecovered.map_or(held.history.has_quarantine(), |commits| !commits.is_empty()) {
                edits.push(async move {
                    let edit = match unrecovered {
                        Some(commits) => {
                            history.quarantine(held.shard, held.tenure, commits).await?
                        }
                        None => held.history.end_quarantine(),
                    };
                    Result::Ok((held.shard, edit))
                });
            }
        }
        for (shard, edit) in try_join_all(edits).await? {
            self.apply(shard, &edit);
        }
        self.damaged.values_mut().for_each(Vec::clear);
        Ok(())
    }

    /// The first slot of this sequencer's own that lies above the floor.
    fn first_uncompacted_slot(&self) -> u64 {
        let floor = self.manifest.floor;
        if floor.epoch == self.lane.epoch { floor.slot } else { 0 }
    }

    fn raise_floor(&mut self, slots: u64) {
        let (lane, epoch, first) = (self.lane.lane, self.lane.epoch, self.first_uncompacted_slot());
        self.garbage.extend((first..slots).map(|slot| epoch.slot(slot).key(lane)));
        let Manifest { layout, .. } = &self.manifest;
        let on_log_buckets = self.fences.iter().filter_map(|end| {
            let successor = layout.end(end.epoch)?.successor;
            Some((self.manifest.slots(&self.lane.env.store, end.epoch), *end, successor))
        });
        self.passed.extend(on_log_buckets);
        self.manifest.raise_floor(slots, self.fences.drain(..));
    }

    /// Writes the manifest, and only then acts on what it says.
    pub(super) async fn save(
        &mut self,
        reached: BTreeMap<Shard, Reached>,
    ) -> Result<(), Departure> {
        let (standby, inbox) = self.lane.with(|core| (core.roster.standby().cloned(), core.inbox));
        (self.manifest.standby, self.manifest.inbox) = (standby, inbox);
        self.write_manifest().await?;
        (self.unsaved, self.saved_at) = (false, Instant::now());
        self.lane.with(|core| {
            (core.claims, core.revision) = (self.manifest.placements(), self.manifest.revision());
            for (shard, claim) in &self.manifest.shards {
                if let Some(history) = claim.history.clone() {
                    let upto = reached.get(shard).map_or(&[][..], Vec::as_slice);
                    core.sequencer.compacted(*shard, history, upto);
                }
            }
        });
        if !self.garbage.is_empty() || !self.manifest.ended.is_empty() {
            self.lane.env.host.detach(self.lane.raise_watermark(false));
        }
        self.jobs.delete(mem::take(&mut self.garbage));
        self.jobs.collect_epochs(&self.manifest.ended);
        for (slots, end, successor) in self.passed.drain(..) {
            let lane = self.lane.lane;
            let collect =
                async move { collect_from_log_buckets(&slots, lane, end, successor).await };
            self.lane.env.host.detach(collect);
        }
        self.edited.clear();
        for shard in mem::take(&mut self.trimmed) {
            drop(self.lane.with(|core| core.sequencer.forget_compacted(shard)));
            let news = FromLane::Trimmed(shard);
            self.lane.with(|core| core.roster.broadcast(&news));
            self.sweep_soon(shard);
        }
        self.start_due_sweeps();
        reached.into_keys().for_each(|shard| self.start_merge(shard));
        Ok(())
    }

    /// While the manifest's key hangs no other node could claim the lane, and slots do not need it. So
    /// the lane goes on selling. A write that was sent may land, so only the same bytes may follow it.
    async fn write_manifest(&mut self) -> Result<(), Departure> {
        let (lane, began) = (self.lane.clone(), Instant::now());
        let mut answer = self.manifest.save(&lane.env.store).await;
        loop {
            match answer {
                Ok(Save::Won) => return Ok(()),
                Ok(Save::Lost(_)) => return Err(Departure::Claimed),
                Err(error) if !error.is_transient() || self.gives_up_saving(began) => {
                    return Err(error.into());
                }
                Err(error) => {
                    tracing::warn!(lane = %lane.lane, "the manifest will be sent again: {error}")
                }
            }
            sleep(SAVE_GAP).await;
            answer = self.manifest.save_again(&lane.env.store).await;
        }
    }

    /// The fault may be this node's alone, so another gets its chance once commits suffer.
    fn gives_up_saving(&self, began: Instant) -> bool {
        let is_selling = self.lane.with(|core| {
            // The stored manifest has the shards that are leaving, and this one those that are coming.
            let stored = core.claims.iter().filter(|claim| claim.lane == self.lane.lane);
            let next = self.manifest.held().map(|(shard, ..)| shard);
            let open = Vec::from_iter(core.sequencer.open_shards());
            stored.map(|claim| claim.shard).chain(next).all(|shard| open.contains(&shard))
                && core.sequencer.uncompacted_bytes() < core.sequencer.backlog_limit.urgent_bytes()
        });
        self.lane.env.is_stopping() || (!is_selling && began.elapsed() > SAVE_PATIENCE)
    }

    /// A merge deletes its inputs, which the right manifest may list if this one is stale.
    pub(super) fn start_merge(&mut self, shard: Shard) {
        if let Some(holding) = self.holding(shard).filter(|held| !held.history.is_in_doubt()) {
            self.jobs.merge(holding);
        }
    }

    fn note(&mut self, done: Done) {
        match done {
            // This can wait for a write that is needed anyway.
            Done::Collected(fence) => self.manifest.ended.retain(|ended| *ended != fence),
            Done::Swept(swept) => self.end_sweep(swept),
            Done::Settled(shard, tenure, verdict) => self.settle(shard, tenure, verdict),
            // The shard has left since, and may even have come back.
            Done::Merge(shard, tenure, _)
                if self.holding(shard).is_none_or(|held| held.tenure != tenure) => {}
            Done::Merge(shard, _, merged) => {
                self.jobs.end_merge(shard);
                match merged {
                    Ok(None) => {}
                    Ok(Some(edit)) => {
                        tracing::debug!(%shard, "merged");
                        self.apply(shard, &edit);
                        // Under load the next flush saves it, at no extra cost.
                        self.unsaved |=
                            self.lane.with(|core| core.sequencer.uncompacted_bytes() == 0);
                        self.start_merge(shard);
                    }
                    Err(error) => self.lane.log_as_owner(error, move |error| match error {
                        Error::Damaged { .. } => tracing::error!(%shard, "cannot merge: {error}"),
                        _ => tracing::warn!(%shard, "a merge will be tried again: {error}"),
                    }),
                }
            }
        }
    }

    /// Edits a shard's history if it is still here, and has that saved soon.
    pub(super) fn amend(&mut self, shard: Shard, edit: &Edit) {
        if self.holding(shard).is_some() {
            self.apply(shard, edit);
            self.unsaved = true;
        }
    }

    fn apply(&mut self, shard: Shard, edit: &Edit) {
        self.edited.insert(shard);
        if let Change::Replace(_, Segment { trim: Some(_), .. }) = edit.change {
            self.trimmed.insert(shard);
        }
        let claim = self.manifest.shards.get_mut(&shard).and_then(|claim| claim.history.as_mut());
        self.garbage.extend(Arc::make_mut(claim.expect("only held shards are edited")).apply(edit));
    }

    pub(super) fn holding(&self, shard: Shard) -> Option<Holding> {
        let claim =
            self.manifest.shards.get(&shard).filter(|claim| claim.lane == self.lane.lane)?;
        let tenure = Tenure { moves: claim.moves, epoch: self.lane.epoch.number };
        Some(Holding { shard, tenure, history: claim.history.clone()? })
    }
}
