//! A lane's sequencer. Its caller feeds it requests and the store's answers, and carries out what
//! the `poll_` methods return.

mod commits;
mod credit;
mod deferred;
mod fan_out;
mod flow;
mod grants;
mod locates;
mod memory;
mod meter;
mod reads;
mod scans;
mod shards;

use std::collections::{BTreeMap, BTreeSet};
use std::{num::NonZeroU32, sync::Arc, time::Duration};

use fencepost_core::{
    Error, Head, PageSet, Proposal, Result, Shard, Tenure, Timestamp, VolumeName,
};
use fencepost_wire::segments::ShardHistory;

use crate::CommitWaits;
use crate::FanOut;
use crate::effort::Effort;
use crate::flow::{admission::Admission, outflow::Outflow, shaper::Shaper};
use crate::freshness::{Freshness, Serial};
use crate::load::{LaneCounts, ShardCounts};
use crate::news::News;
use crate::nodes::Nodes;
use crate::pipeline::{Pipeline, Probe, Put};
use crate::volumes::Volumes;
use crate::{Answer, LinkId, Question, Reply, Request, scan::Scan, turns::Waiter, volume::Volume};
use deferred::{Deferred, Held};
use fan_out::Relaying;
use locates::Locates;
pub use memory::BacklogLimit;
pub use scans::ScanStep;
use scans::Scans;
pub use shards::Cut;

/// Who asked a question, and when it arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub link: LinkId,
    pub number: u64,
    pub asked_at: Duration,
    pub serial: Serial,
}

/// A proposal on its way to a verdict.
#[derive(Debug)]
pub(crate) struct Submission {
    pub asker: Asker,
    pub proposal: Arc<Proposal>,
    pub only_copy: bool,
    pub place: Option<u32>,
    pub peek: Option<Head>,
    pub scan: Scan,
    /// Whether it gives way to other writers' turns. Cleared when it has waited for them.
    pub yields: bool,
}

/// A shard that the lane carries.
struct Carried {
    tenure: Tenure,
    history: Arc<ShardHistory>,
    volumes: Volumes,
    /// Cleared for good when the shard or the lane starts to move.
    open: bool,
    /// Set while it grants no locks, as it is about to close.
    is_closing: bool,
    /// If set, the heads are unknown and this is the answer to everything.
    damage: Option<Error>,
    /// The nonces of this tenure's uploads that may have been deleted.
    fenced_uploads: BTreeSet<u64>,
    counts: ShardCounts,
    news: News,
}

/// Why a shard takes no questions.
enum Refusal {
    NotHere,
    Damaged(Error),
}

/// Gives commits their LSNs, and decides when each answer may be sent.
#[derive(Default)]
pub struct Sequencer {
    now: Duration,
    time_of_day: Timestamp,
    /// Until then an earlier sequencer may hold a lease, and nothing is answered.
    speaks_at: Duration,
    pipeline: Pipeline,
    freshness: Freshness,
    shards: BTreeMap<Shard, Carried>,
    addresses: BTreeMap<LinkId, String>,
    nodes: Nodes,
    /// The links that get their own commits back as [`Reply::Stamped`].
    takes_stamps: BTreeSet<LinkId>,
    fan_out: FanOut,
    relaying: BTreeMap<LinkId, Relaying>,
    /// The volumes that have turns held or waited for.
    contended: BTreeSet<VolumeName>,
    /// No turn lapses before this.
    lapse_at: Option<Duration>,
    /// Answers by the number of slots that must be durable first.
    awaiting_slots: BTreeMap<u64, Vec<Held>>,
    /// Each with when it began to wait for that.
    awaiting_proof: Vec<(Held, Duration)>,
    uncompacted_bytes: usize,
    /// Compacted since the last cut.
    kept_bytes: usize,
    /// Its caller may change this at any time.
    pub backlog_limit: BacklogLimit,
    /// The same. While it is set, no commit makes a volume under a new name.
    pub is_full_of_volumes: bool,
    counts: LaneCounts,
    volumes_made: Vec<VolumeName>,
    replies: Vec<(LinkId, Reply)>,
    scans: Scans,
    effort: Effort,
    locates: Locates,
    admission: Admission,
    shaper: Shaper,
    /// The links whose next packet is to bring the terms.
    untold: BTreeSet<LinkId>,
    outflows: BTreeMap<LinkId, Outflow>,
    /// Links that are owed something, and may have credit for it.
    links_with_room: BTreeSet<LinkId>,
    /// When each link that has replies waiting is to be sent them.
    packets_due: BTreeSet<(Duration, LinkId)>,
    window_bytes_min: Option<usize>,
}

impl Sequencer {
    /// Holds back all replies until `at`, when the leases of earlier sequencers are out.
    pub fn keep_silent_until(&mut self, at: Duration) {
        self.speaks_at = at;
    }

    /// Sets the clocks. Call it after a request has arrived and before handling it: the freshness
    /// of an answer is judged by this time.
    pub fn set_time(&mut self, now: Duration, time_of_day: Timestamp) {
        // An earlier sequencer may still answer for the times before its lease is out.
        let silence_us = self.speaks_at.saturating_sub(now).as_micros() as u64;
        (self.now, self.time_of_day) = (now, Timestamp(time_of_day.0 + silence_us));
        if self.lapse_at.is_some_and(|lapse_at| lapse_at <= now) {
            self.lapse_turns();
        }
    }

    /// Takes one request from a node.
    pub fn handle(&mut self, link: LinkId, request: Request) {
        self.route_replies();
        self.handle_counted(request, |this, request| this.dispatch(link, request));
    }

    fn dispatch(&mut self, link: LinkId, request: Request) {
        let (now, serial) = (self.now, self.freshness.arrive());
        let asker = |number| Asker { link, number, asked_at: now, serial };
        match request {
            Request::Ask(number, question) => {
                if let Some(question) = self.unless_parked(asker(number), question) {
                    self.handle_question(asker(number), question);
                }
            }
            Request::Follow(name, have) => self.handle_follow(asker(0), name, have),
            Request::Unfollow(name) => {
                if let Some(volume) = self.volume_mut(&name) {
                    volume.unfollow(link);
                }
                self.outflows.entry(link).and_modify(|it| it.backlogs.set_cursor(&name, None));
            }
            Request::Complain(name) => {
                if let Some(volume) = self.volume_mut(&name) {
                    volume.followers.shun_relay_of(link, now);
                }
            }
            Request::Widen(name, turn, more, run) => {
                if let Some(volume) = self.volume_mut(&name) {
                    volume.turns.widen(turn, &more, run);
                }
            }
            Request::Renew(name, turn) => {
                if let Some(volume) = self.volume_mut(&name) {
                    volume.turns.renew(turn, now);
                }
            }
            Request::Release(name, turn) => {
                if let Some(volume) = self.volume_mut(&name) {
                    volume.turns.release(turn);
                    self.serve_queue(&name);
                }
            }
            Request::Prove => self.defer(asker(0), 0, Deferred::Proof),
            Request::Received(receipt) => self.receive(link, receipt),
            Request::Offered(starts) => {
                starts.into_iter().for_each(|(name, count)| self.offer(name, count));
            }
            Request::WantRows(name) => self.want_rows(&name),
        }
    }

    /// Forgets a node whose link has closed.
    pub fn link_closed(&mut self, link: LinkId) {
        self.addresses.remove(&link);
        self.nodes.remove(link);
        self.relaying.remove(&link);
        self.takes_stamps.remove(&link);
        self.outflows.remove(&link);
        self.untold.remove(&link);
        self.scans.forget_link(link);
        self.freshness.forget_link(link);
        for volume in self.shards.values_mut().flat_map(|shard| shard.volumes.awake.values_mut()) {
            volume.unfollow(link);
            volume.turns.forget_link(link);
        }
        self.lapse_turns();
    }

    /// The next slot to create.
    pub fn poll_put(&mut self) -> Option<Put> {
        let put = self.pipeline.poll_put(self.now, self.freshness.arrived)?;
        self.counts.slots += 1;
        self.counts.batches += put.batches.len();
        Some(put)
    }

    /// The next read that renews the lease.
    pub fn poll_probe(&mut self) -> Option<Probe> {
        self.pipeline.poll_probe(self.now, self.freshness.arrived)
    }

    /// When there will be something to poll for, if nothing else happens.
    pub fn due_at(&self) -> Option<Duration> {
        [self.pipeline.due_at(), self.freshness.due_at(), self.replies_due_at(), self.lapse_at]
            .into_iter()
            .flatten()
            .min()
    }

    /// The slot is in the bucket with our bytes.
    pub fn slot_stored(&mut self, slot: u64) {
        self.pipeline.slot_stored(slot);
        while let Some(batch) = self.pipeline.pop_durable(self.now) {
            batch.commits().iter().for_each(|commit| self.publish_counted(commit));
        }
        self.release_deferred();
    }

    /// The waits of the commits that have become durable since the last call.
    pub fn take_waits(&mut self) -> CommitWaits {
        std::mem::take(&mut self.pipeline.waits)
    }

    /// A slot's put took this long.
    pub fn put_took(&mut self, took: Duration) {
        self.pipeline.group_commit.put_took(took);
    }

    /// How long a slot's put usually takes.
    pub fn put_time(&self) -> Duration {
        self.pipeline.group_commit.put_time()
    }

    /// Starts at most this many slots in a second, apart from full ones and those for a late put.
    pub fn set_put_budget(&mut self, puts_per_s: NonZeroU32) {
        self.pipeline.group_commit.puts_per_s_max = puts_per_s;
    }

    /// Sets when a put counts as late, so that a slot is started just to carry its batch. With
    /// `None`, no slot is started without a commit.
    pub fn set_late_after(&mut self, late_after: Option<Duration>) {
        // Copies would only lengthen a queue on this node's own link.
        let queued = self.admission.delay() * 3;
        self.pipeline.late_after = late_after.map(|late_after| late_after + queued);
    }

    /// The probed slot was missing.
    pub fn probe_found_nothing(&mut self, probe: Probe) {
        self.pipeline.probe_found_nothing(probe);
        self.release_deferred();
    }

    /// The first slot that has not been started. If it exists, it is somebody's fence.
    pub fn next_slot(&self) -> u64 {
        self.pipeline.next_slot()
    }

    /// How many slots must be durable for every commit so far to be.
    pub fn slots_needed(&self) -> u64 {
        self.pipeline.slots_needed()
    }

    /// How many slots are durable.
    pub fn slots_durable(&self) -> u64 {
        self.pipeline.durable()
    }

    /// When the latest request that showed the store working was sent.
    pub fn proven_at(&self) -> Option<Duration> {
        self.pipeline.proven_at()
    }

    /// The volumes that have had their first commit acknowledged here since the last call.
    pub fn take_volumes_made(&mut self) -> Vec<VolumeName> {
        std::mem::take(&mut self.volumes_made)
    }

    fn handle_question(&mut self, asker: Asker, question: Question) {
        let tenure = match self.open_shard(question.shard()) {
            Ok(shard) => shard.tenure,
            Err(refusal) => return self.refuse(asker, refusal),
        };
        match question {
            Question::Commit { proposal, only_copy, place, peek } => {
                let scan = Scan::new(&proposal);
                self.propose(Submission {
                    asker,
                    proposal,
                    only_copy,
                    place,
                    peek,
                    scan,
                    yields: true,
                });
            }
            Question::Confirm(proposal) => self.confirm(asker, &proposal),
            Question::Turn(name, pages, terms) => {
                self.enqueue(&name, pages, Waiter::Node { asker, terms, is_inside: false });
            }
            Question::ReservedTurn(name, terms) => {
                self.enqueue(&name, PageSet::all(), Waiter::Node { asker, terms, is_inside: true });
            }
            Question::Reserve(name, id) => {
                self.enqueue(&name, PageSet::all(), Waiter::Reserver(asker, id));
            }
            Question::Keep(name, id) => {
                // Or the node's own turns would wait for its reservation.
                if self.volume_mut(&name).is_some_and(|it| it.turns.relink(id, asker.link)) {
                    self.serve_queue(&name);
                }
                self.keep(asker, &name, id);
            }
            Question::Lease(name, id, grace) if self.lease_left().is_zero() => {
                self.defer(asker, 0, Deferred::Lease(name, id, grace));
            }
            Question::Lease(name, id, grace) => {
                let lease = self.lease(asker.link, &name, id, grace);
                self.answer(asker, Ok(lease));
            }
            Question::Peek(name, wanted) => self.peek(asker, &name, wanted),
            Question::Queued(name, after, tip) => {
                let queued = self.queued(&name, after, tip, self.answer_bytes(asker.link));
                self.answer(asker, Ok(queued));
            }
            Question::Activity(name) => self.answer(asker, Ok(self.activity(&name))),
            Question::Tenure(_) => self.answer(asker, Ok(Answer::Tenure(tenure))),
            Question::Writers(name) => {
                let writers = self.writers(&name, asker.link);
                self.answer(asker, Ok(writers));
            }
            Question::Homes { volume, seats, only_in, late_percent } => {
                let seats = if only_in.is_none_or(|only| only == tenure) { seats } else { 0 };
                let homes = self.homes(&volume, asker.link, seats, late_percent);
                self.answer(asker, Ok(homes));
            }
            Question::Recall { volume, id, tenure, until } => {
                let recalled = self.recall(&volume, id, tenure, until);
                self.answer(asker, Ok(recalled));
            }
            Question::Locate(locate) if !locate.fresh => self.handle_locate(asker, locate),
            Question::Locate(locate) => self.defer(asker, 0, Deferred::Locate(locate)),
            Question::Pull(locate) => self.answer(asker, Ok(self.locate(asker.link, &locate))),
            Question::Head(name) => self.defer(asker, 0, Deferred::Head(name)),
            Question::HeadPast(name, time) => {
                let volume = self.shards[&name.shard()].volumes.awake.get(&name);
                let is_due = |volume: &&Volume| {
                    volume.recent.state_at(volume.durable.next()).is_some_and(|it| it.time <= time)
                };
                let slots = volume.filter(is_due).map_or(0, |volume| volume.slots_needed);
                self.defer(asker, slots, Deferred::Head(name));
            }
            Question::Heads(_, names) => {
                let head = |name| self.head(&name).map(|head| (name, head));
                let listed = names.into_iter().filter_map(head).collect();
                self.defer(asker, 0, Deferred::Fixed(Ok(Answer::Listed(listed))));
            }
            Question::News { shard, prefix, after } => {
                let news = self.news(shard, &prefix, after);
                self.defer(asker, 0, Deferred::Fixed(Ok(news)));
            }
            Question::List { shard, prefix, after, limit, deleted } => {
                let listed = self.list(shard, &prefix, &after, limit, deleted);
                self.defer(asker, 0, Deferred::Fixed(Ok(Answer::Listed(listed))));
            }
        }
    }

    fn open_shard(&mut self, shard: Shard) -> Result<&mut Carried, Refusal> {
        match self.shards.get_mut(&shard).filter(|shard| shard.open) {
            None => Err(Refusal::NotHere),
            Some(Carried { damage: Some(damage), .. }) => Err(Refusal::Damaged(damage.clone())),
            Some(shard) => Ok(shard),
        }
    }

    fn refuse(&mut self, asker: Asker, refusal: Refusal) {
        match refusal {
            Refusal::NotHere => self.answer(asker, Ok(Answer::NotHere)),
            // To a deposed sequencer, what its successor has collected looks like damage.
            Refusal::Damaged(damage) => self.defer(asker, 0, Deferred::Fixed(Err(damage))),
        }
    }

    fn volume_mut(&mut self, name: &VolumeName) -> Option<&mut Volume> {
        self.shards.get_mut(&name.shard())?.volumes.get_mut(name)
    }

    fn answer(&mut self, asker: Asker, answer: Result<Answer>) {
        self.replies.push((asker.link, Reply::Answer(asker.number, answer)));
    }
}

impl Carried {
    fn volume(&mut self, name: &VolumeName) -> &mut Volume {
        self.volumes.open(name)
    }
}
