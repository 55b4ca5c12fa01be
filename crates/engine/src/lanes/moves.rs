//! Planned moves of shards between lanes.
//!
//! A moving shard's volumes wait for five round trips to the bucket. The giver needs three: for the
//! last slot, the last segments and its manifest. The receiver needs two, to read that manifest and
//! to write its own. All else is done before the shard closes, or beside those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fencepost_core::{Lane, Shard};
use fencepost_log::{Claim, Manifest, give_notice};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::compactor::{Compactor, Flushed};
use super::doubts::close_if_in_doubt;
use super::{Departure, flush::Flush, flush::Reached, start::Arrival};
use crate::transport::{Call, Order, call};

/// How long a giver tries to tell a receiver what is coming.
const FORETELL_PATIENCE: Duration = Duration::from_secs(2);
/// How long a node that is stopping waits for the segments of a lane that no other node takes.
const LAST_FLUSH_PATIENCE: Duration = Duration::from_secs(2);
/// With this much to compact, a giver does so once before it closes shards, to leave a short tail.
const TAIL_BYTES_MAX: usize = 4 << 20;

impl Compactor {
    pub(super) async fn obey(&mut self, order: Order) -> Result<(), Departure> {
        match order {
            Order::Give { moves, homes } => return self.give(moves, &homes).await,
            Order::HandOver(successor) => return self.hand_over(successor).await,
            order => self.obey_or_postpone(order),
        }
        Ok(())
    }

    /// For a lane from which shards are about to leave. It postpones orders that would make more leave.
    pub(super) fn obey_or_postpone(&mut self, order: Order) {
        match order {
            Order::Give { .. } | Order::HandOver(_) => self.postponed.push_back(order),
            Order::Expect { from, shards } => self.transfers.expect(from, shards),
            Order::Adopt { from, shard, moves } => {
                if self.manifest.may_adopt(shard, moves) {
                    self.transfers.load(from, &self.manifest);
                }
            }
            Order::Spare(shard, nonce) => self.note_upload(shard, nonce),
        }
    }

    /// Passes the lane on if it carries anything, and else marks it as free for any node.
    pub(super) async fn retire(&mut self) -> Departure {
        let shards = Vec::from_iter(Shard::all());
        if let Some(standby) = self.lane.with(|core| core.roster.standby().cloned())
            && self.manifest.held().next().is_some()
        {
            if let Err(reason) = self.hand_over(standby).await {
                return reason;
            }
            if let Err(reason) = self.unlock(&shards).await {
                return reason;
            }
        }
        let slots = self.close(&shards, None).await;
        self.lane.drained(slots).await;
        let flushed = match self.flush_last().await {
            Ok(reached) => reached,
            Err(reason) => return reason,
        };
        self.manifest.sequencer = None;
        self.save(flushed).await.err().unwrap_or(Departure::Retired)
    }

    /// Nothing shows that the newest slots of a log have been removed, but a manifest lists its
    /// segments. So a lane that is left alone keeps no commits only in slots, if that is quickly done.
    async fn flush_last(&mut self) -> Result<BTreeMap<Shard, Reached>, Departure> {
        let deadline = Instant::now() + LAST_FLUSH_PATIENCE;
        if let Some(flush) = &self.flush {
            flush.hurry();
            match timeout_at(deadline, Flush::written(&mut self.flush)).await {
                Ok(written) => self.save_flush(written).await?,
                Err(_) => return Ok(BTreeMap::new()),
            }
        }
        if self.lane.with(|core| core.sequencer.uncompacted_bytes()) == 0 {
            return Ok(BTreeMap::new());
        }
        self.start_flush().hurry();
        Ok(match timeout_at(deadline, Flush::written(&mut self.flush)).await {
            Ok(written) => self.list_flush(written).await.reached,
            Err(_) => BTreeMap::new(),
        })
    }

    /// Once the manifest write is sent it may land, so the shards never open again in this tenure.
    async fn give(
        &mut self,
        moves: Vec<(Shard, Lane)>,
        homes: &BTreeMap<Lane, String>,
    ) -> Result<(), Departure> {
        let here = self.lane.lane;
        let is_possible =
            |(shard, to): &(Shard, Lane)| *to != here && self.holding(*shard).is_some();
        let moves: BTreeMap<_, _> = moves.into_iter().filter(is_possible).collect();
        let empties_first = here == Lane::FIRST && moves.len() == self.manifest.held().count();
        if moves.is_empty() || empties_first {
            return Ok(());
        }
        self.shorten_tail().await?;
        if !self.give_notices(&moves).await {
            return Ok(());
        }
        let (shards, noticed_at) = (Vec::from_iter(moves.keys().copied()), self.manifest.counter);
        self.unlock(&shards).await?;
        self.end_flush().await?;
        if self.manifest.counter != noticed_at && !self.give_notices(&moves).await {
            self.set_closing(&shards, false);
            return Ok(());
        }
        let slots = self.close(&shards, None).await;
        self.lane.drained(slots).await;
        self.start_flush().hurry();
        let written = Flush::written(&mut self.flush).await;
        let Flushed { reached, failure } = self.list_flush(written).await;
        if let Some(error) = failure {
            return Err(error.into());
        }
        for (shard, to) in &moves {
            let claim = self.manifest.shards.get_mut(shard).expect("only held shards are given");
            (claim.moves, claim.lane) = (claim.moves + 1, *to);
            self.jobs.end_merge(*shard);
            self.sweeps.remove(shard);
            self.damaged.remove(shard);
        }
        homes.iter().for_each(|(to, home)| self.foretell(*to, home.clone(), &moves));
        self.save(reached).await?;
        self.lane.env.host.detach(self.lane.raise_watermark(false));
        self.lane.with(|core| {
            moves.keys().for_each(|shard| core.sequencer.give_up(*shard));
            self.lane.announce(core);
        });
        tracing::info!(lane = %here, shards = moves.len(), "gave shards to other lanes");
        Ok(())
    }

    /// Says whether they are stored. They hold only for the next write of the manifest.
    async fn give_notices(&self, moves: &BTreeMap<Shard, Lane>) -> bool {
        let receivers = BTreeSet::from_iter(moves.values().copied()).into_iter();
        let notices = receivers.map(|to| give_notice(&self.lane.env.store, &self.manifest, to));
        let warn =
            |error: &_| tracing::warn!(lane = %self.lane.lane, "its shards stay for now: {error}");
        try_join_all(notices).await.inspect_err(warn).is_ok()
    }

    /// Ends the flush that is under way, or else makes one if there is much to compact. On a full
    /// link each put waits in the same queue, so they all go at once.
    async fn shorten_tail(&mut self) -> Result<(), Departure> {
        let tail_bytes = self.lane.with(|core| core.sequencer.uncompacted_bytes());
        if self.flush.is_none() && tail_bytes > TAIL_BYTES_MAX {
            self.start_flush();
        }
        self.end_flush().await
    }

    async fn end_flush(&mut self) -> Result<(), Departure> {
        let Some(flush) = &self.flush else { return Ok(()) };
        flush.hurry();
        let written = Flush::written(&mut self.flush).await;
        self.save_flush(written).await
    }

    /// Tells a receiver what the manifest is about to give it, so that it can load the heads meanwhile.
    fn foretell(&self, to: Lane, home: String, moves: &BTreeMap<Shard, Lane>) {
        let transfers =
            self.manifest.claimed_for(to).filter(|(shard, ..)| moves.contains_key(shard));
        let shards =
            transfers.map(|(shard, moves, history)| (shard, moves, history.clone())).collect();
        let (env, order) = (self.lane.env.clone(), Order::Expect { from: self.lane.lane, shards });
        self.lane.spawn(async move {
            drop(
                timeout(
                    FORETELL_PATIENCE,
                    call::<()>(&*env.network, &home, Call::Order(to, order)),
                )
                .await,
            );
        });
    }

    pub(super) async fn adopt(&mut self, mut arrivals: Vec<Arrival>) -> Result<(), Departure> {
        let here = self.lane.lane;
        arrivals.retain(|arrival| self.manifest.may_adopt(arrival.shard, arrival.moves));
        if arrivals.is_empty() {
            return Ok(());
        }
        for Arrival { shard, moves, history, .. } in &arrivals {
            let claim = Claim { moves: *moves, lane: here, history: Some(history.clone()) };
            self.manifest.shards.insert(*shard, claim);
        }
        self.save(BTreeMap::new()).await?;
        self.lane.env.host.detach(self.lane.raise_watermark(true));
        tracing::info!(lane = %here, shards = arrivals.len(), "adopted shards");
        let inherited = Vec::from_iter(arrivals.iter().filter_map(Arrival::reach));
        self.lane.with(|core| {
            arrivals.into_iter().for_each(|new| {
                new.join(&mut core.sequencer, self.lane.epoch.number, &mut self.damaged)
            });
            close_if_in_doubt(&mut core.sequencer, &inherited, &self.manifest);
            self.lane.announce(core);
        });
        self.inherit(inherited);
        Ok(())
    }

    /// Drops the segments of transfers that their receivers now list. The claims stay for ever: they
    /// lead nodes to the shard, and keep an old transfer from being adopted again.
    pub(super) async fn forget_adopted_transfers(&mut self) {
        let here = self.lane.lane;
        let is_transfer = |claim: &&Claim| claim.lane != here && claim.history.is_some();
        let Some(to) = self.manifest.shards.values().find(is_transfer).map(|claim| claim.lane)
        else {
            return;
        };
        let Ok(receiver) = Manifest::load(&self.lane.env.store, to).await else { return };
        for (shard, claim) in &mut self.manifest.shards {
            if claim.lane == to && !receiver.may_adopt(*shard, claim.moves) {
                claim.history = None;
            }
        }
    }

    /// Stops answering for shards, and returns how many slots hold their last commits. If that ends a
    /// lock, it waits out its lease, as the shards' next sequencer will not.
    pub(super) async fn close(&mut self, shards: &[Shard], leaving_for: Option<String>) -> u64 {
        let (leased_for, slots) = self.lane.with(|core| {
            let leased_for = core.sequencer.leased_for(shards);
            shards.iter().for_each(|shard| core.sequencer.close(*shard));
            core.leaving_for = leaving_for;
            self.lane.announce(core);
            (leased_for, core.sequencer.slots_needed())
        });
        if !leased_for.is_zero() {
            sleep(leased_for).await;
        }
        slots
    }
}
