//! Becoming a lane's sequencer: walk the log, fence it, claim the manifest.

use std::{ops::RangeInclusive, pin::pin, time::Duration};

use fencepost_bucket::{RequestKind, Store};
use fencepost_core::{Lane, Result, Shard, VolumeCommit};
use fencepost_history::History;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::overlap::{REACH, holders};
use crate::walk::{STRIDE, Walk};
use crate::{Content, Epoch, Fence, FenceKind, Manifest, Position, Save, Slot};
use crate::{LogBucket, LogSetting, Watermark, audit::Audit, slot_store::Failures};

/// A rival's time to claim the lane is counted in reads, so that it is longer on a slow store.
const RIVAL_GRACE_READS: u32 = 6;
const RIVAL_GRACE_GAP: Duration = Duration::from_millis(40);
/// How far past the end of the log more fences go. Whatever a live sequencer's pace, one is just
/// ahead, and it stops when it meets any.
const LEAD_SLOTS: [u64; 3] = [16, 32, 96];
/// How far past the last slot that a skim found the reads go that are sent with the first fences.
const READS_AHEAD: u64 = 16;
/// How long a lane waits for a shard's listing. After that, only the shard does.
const LISTING_PATIENCE: Duration = Duration::from_secs(6);

/// A lane whose manifest names our epoch.
pub struct Taken {
    /// The manifest as claimed.
    pub manifest: Manifest,
    /// The commits above the floor, in order, each with its slot.
    pub commits: Vec<(Position, VolumeCommit)>,
    /// Where each epoch above the floor ended, the one that we fenced last.
    pub fences: Vec<Position>,
    /// The uptime before which every earlier lease began, unless the last one was given up.
    pub leases_began_before: Option<Duration>,
}

/// One attempt to take a lane.
pub struct Takeover {
    store: Store,
    walk: Walk,
    /// The epoch that the manifest named at the start.
    deposing: Epoch,
    /// That manifest's counter. An older one that is put back meanwhile has had no check.
    counter: u64,
    nonce: u64,
    /// The first slot that this attempt has tried to fence.
    fenced_from: Option<Position>,
    /// The shards that the audit could not check. The claim puts them in doubt.
    unchecked: Vec<Shard>,
    /// Whether the audit has just read the log, and found no commit in it.
    is_quiet: bool,
    /// Where new epochs go. It is read beside all else.
    setting: watch::Receiver<Option<LogSetting>>,
}

impl Takeover {
    /// Starts from a manifest that was just read.
    pub async fn begin(store: &Store, manifest: Manifest) -> Result<Self> {
        Self::new(store, manifest).with_stored_manifest().await
    }

    /// The same, for a manifest that no running sequencer has vouched for. If the bucket holds
    /// anything later than that leads to, it fails with the damage, and has written nothing.
    pub async fn audited(store: &Store, history: &History, manifest: Manifest) -> Result<Self> {
        let audit = Audit::begin(store, history).await?;
        let folders = audit.list(&manifest, Some(LISTING_PATIENCE)).await?;
        let mut this = Self::new(store, manifest.clone());
        if manifest.is_stored() {
            this.read_log().await?;
            this.is_quiet = this.walk.commits().next().is_none();
        }
        this.unchecked.extend(audit.check(&manifest, &folders, &this.walk).await?.into_keys());
        audit.pass_unread_by(&manifest, &folders).await?;
        this.with_stored_manifest().await
    }

    fn new(store: &Store, manifest: Manifest) -> Self {
        // Nonce 0 belongs to epoch 0.
        let (deposing, nonce) = (manifest.epoch, store.host().random().max(1));
        let ((read, setting), own) = (watch::channel(None), store.clone());
        if store.reaches_elsewhere() {
            let load =
                async move { drop(LogSetting::load(&own).await.map(|it| read.send(Some(it)))) };
            store.host().detach(load);
        }
        Self {
            store: store.clone(),
            setting,
            counter: manifest.counter,
            walk: Walk::new(store, manifest, Some(nonce)),
            deposing,
            nonce,
            fenced_from: None,
            unchecked: Vec::new(),
            is_quiet: false,
        }
    }

    async fn with_stored_manifest(mut self) -> Result<Self> {
        if !self.walk.manifest.is_stored()
            && let Save::Lost(first) = self.walk.manifest.save(&self.store).await?
        {
            self.walk = Walk::new(&self.store, *first, Some(self.nonce));
        }
        Ok(self)
    }

    /// What a fence must name to hand the lane to this attempt.
    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    /// Reads the log as far as it goes now.
    pub async fn read_log(&mut self) -> Result<()> {
        self.walk.skim().await?;
        self.catch_up().await
    }

    async fn catch_up(&mut self) -> Result<()> {
        self.walk.advance(|_| false).await
    }

    /// Follows the log until its sequencer fences it for us, and says whether it did in time.
    pub async fn await_fence(&mut self, patience: Duration) -> Result<bool> {
        let deadline = Instant::now() + patience;
        while !self.is_fenced() && Instant::now() < deadline {
            sleep(Duration::from_millis(2)).await;
            self.catch_up().await?;
        }
        Ok(self.is_fenced())
    }

    /// Fences the log, unless that is done, and claims it for `address`. `None` if another has it.
    pub async fn finish(self, address: &str) -> Result<Option<Taken>> {
        self.claim(Some(address)).await
    }

    /// The same for nobody, so that any node may take the lane at once. A lane without shards has
    /// nothing to compact, so its floor also passes the whole log.
    pub async fn vacate(self) -> Result<()> {
        let store = self.store.clone();
        let Some(Taken { manifest, .. }) = self.claim(None).await? else { return Ok(()) };
        if manifest.floor.epoch == manifest.epoch {
            Watermark { acted_on: manifest.counter, adopted: 0 }
                .raise(&store, manifest.lane)
                .await?;
        }
        Ok(())
    }

    async fn claim(mut self, address: Option<&str>) -> Result<Option<Taken>> {
        if self.walk.next.epoch == self.deposing && self.deposing.number > 0 {
            // A skim makes a hundred reads, and a lone node that starts takes every lane at once.
            if !self.is_quiet {
                self.walk.skim().await?;
            }
            self.fence_past_skim().await?;
        }
        loop {
            if !self.fence().await? {
                return Ok(None);
            }
            let fenced_at = self.store.host().uptime();
            let epoch = self.walk.next.epoch;
            let mut manifest = self.walk.manifest.clone();
            if manifest.epoch.number >= epoch.number || manifest.counter < self.counter {
                return Ok(None);
            }
            if let Some(ending) = self.walk.ending.take() {
                let more = ending.secure(&self.store, self.lane()).await?;
                if !more.is_empty() {
                    self.walk.reopen(ending, more)?;
                    continue;
                }
            }
            assert!(self.walk.is_unbroken(), "a claim accounts for every batch from the floor on");
            self.write_claim(&mut manifest, address).await?;
            // The write succeeds only if the floor is where the walk began, so no slot that it
            // read was collected. It also ends the old sequencer's right to write the manifest.
            match manifest.save(&self.store).await? {
                Save::Won => return Ok(Some(self.taken(manifest, fenced_at))),
                Save::Lost(newer) => {
                    // If the floor has passed our fence, that fell in a collected slot, and the
                    // lane has had a working sequencer since we decided to take it.
                    if !self.walk.rebase(*newer) {
                        return Ok(None);
                    }
                }
            }
        }
    }

    /// Adds the new epoch to a copy of the walk's manifest.
    async fn write_claim(&mut self, manifest: &mut Manifest, address: Option<&str>) -> Result<()> {
        // An epoch without a sequencer stays empty, and must not depend on buckets that may go.
        let buckets = if address.is_some() { self.next_buckets().await } else { Vec::new() };
        self.walk.fences().for_each(|(at, fence)| manifest.layout.close(at, fence.successor));
        manifest.layout.open(self.walk.next.epoch, buckets);
        (manifest.epoch, manifest.inbox) = (self.walk.next.epoch, 0);
        (manifest.sequencer, manifest.standby) = (address.map(Into::into), None);
        self.unchecked.iter().for_each(|shard| manifest.put_in_doubt(*shard));
        if address.is_none() && manifest.held().next().is_none() {
            let mut commits = self.walk.commits();
            commits
                .try_for_each(|(slot, (volume, _))| manifest.check_carries(volume.shard(), slot))?;
            manifest.raise_floor(0, self.walk.fences().map(|(end, _)| end));
        }
        Ok(())
    }

    /// Those of the setting. If that is late or was not read, the lane stays where it was for now.
    async fn next_buckets(&mut self) -> Vec<LogBucket> {
        let patience = self.store.usual_time(RequestKind::Get);
        drop(timeout(patience, self.setting.wait_for(Option::is_some)).await);
        match &*self.setting.borrow() {
            Some(setting) => setting.buckets.clone(),
            None => self.walk.manifest.layout.buckets(self.walk.manifest.epoch).to_vec(),
        }
    }

    /// After a skim, the log of a dead sequencer ends within one stride. Fencing all of that while
    /// the skipped slots are read saves the lane's writers a round trip.
    async fn fence_past_skim(&mut self) -> Result<()> {
        let is_uncontested = self.walk.next.epoch == self.deposing
            && self.walk.manifest.epoch == self.deposing
            && !self.walk.sees_a_fence();
        if !is_uncontested {
            return Ok(());
        }
        let first = self.deposing.slot(self.walk.frontier());
        let reads = self.walk.likeliest(first.ahead(READS_AHEAD).slot);
        self.put_fences(first.slot..=first.ahead(STRIDE - 1 + REACH).slot, reads).await
    }

    /// Makes the walk end in a fence of ours. False if a rival has claimed the lane meanwhile, or its
    /// sequencer has shown that it works.
    async fn fence(&mut self) -> Result<bool> {
        let mut graced = None;
        loop {
            self.catch_up().await?;
            if self.is_fenced() {
                return Ok(true);
            }
            if self.walk.manifest.epoch != self.deposing || self.is_outrun() {
                return Ok(false);
            }
            let end = self.walk.next;
            if end.epoch != self.deposing && graced.replace(end.epoch) != Some(end.epoch) {
                if self.rival_claims().await? {
                    return Ok(false);
                }
                // If the walk has started again, the rival's fence fell in a collected slot.
                graced = graced.filter(|epoch| *epoch == self.walk.next.epoch);
                continue;
            }
            let reach = if end.epoch.number == 0 { 0 } else { REACH };
            self.put_fences(holders(end.slot, reach), self.walk.likeliest(0)).await?;
        }
    }

    /// Tries to fence a run of slots in each bucket while it reads others, and walks on with what it
    /// finds. It returns once that ends the epoch, or a majority has answered for the whole run.
    async fn put_fences(&mut self, run: RangeInclusive<u64>, reads: Vec<Vec<u64>>) -> Result<()> {
        let (slots, lane, epoch) = (&self.walk.slots.clone(), self.lane(), self.walk.next.epoch);
        self.fenced_from.get_or_insert(epoch.slot(*run.start()));
        let was_writing =
            self.walk.commits().next().is_some() || self.walk.next.slot < *run.start();
        let leads = if was_writing { &LEAD_SLOTS[..] } else { &[] };
        let leads = Vec::from_iter(leads.iter().map(|lead| run.start().saturating_add(*lead)));
        let kind = if epoch.number == 0 { FenceKind::Single } else { FenceKind::Run };
        let content = Content::Fence(Fence { successor: self.nonce, kind });
        let (mut puts, mut open) = (FuturesUnordered::new(), vec![0; slots.members().len()]);
        for (bucket, member) in slots.members().iter().enumerate() {
            for slot in
                run.clone().chain(leads.clone()).filter(|it| !self.walk.has_seen(bucket, *it))
            {
                let fence = Slot { position: epoch.slot(slot), content: content.clone() };
                let put = member.write(|store| async move { fence.contest(&store, lane).await });
                puts.push(put.map(move |found| (bucket, found)));
                open[bucket] += 1;
            }
        }
        let mut failures = Failures::new(slots, lane);
        let mut note = |(bucket, found): (usize, Result<Slot>), open: &mut [u32]| match found {
            Ok(slot) => {
                open[bucket] -= 1;
                Ok(Some((bucket, slot)))
            }
            Err(error) => failures.note(bucket, error).map(|()| None),
        };
        // Every read comes first, since any of them may show that a slot has been removed.
        let mut found = Vec::new();
        let (_, read) = {
            let mut reads = pin!(self.walk.fetch(reads, Duration::ZERO));
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = puts.next() => found.extend(note(answer, &mut open)?),
                    read = &mut reads => break read?,
                }
            }
        };
        self.walk.learn(read.into_iter().chain(found))?;
        while !self.is_fenced()
            && open.iter().filter(|puts| **puts == 0).count() < slots.majority()
            && let Some(answer) = puts.next().await
        {
            self.walk.learn(note(answer, &mut open)?)?;
        }
        Ok(())
    }

    /// Gives a rival whose fence came first the time to claim the lane.
    async fn rival_claims(&mut self) -> Result<bool> {
        for _ in 0..RIVAL_GRACE_READS {
            sleep(RIVAL_GRACE_GAP).await;
            self.walk.rebase(Manifest::load(&self.store, self.lane()).await?);
            if self.walk.manifest.epoch != self.deposing {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the sequencer has compacted past the slots that we tried to fence.
    fn is_outrun(&self) -> bool {
        let floor = self.walk.manifest.floor;
        self.fenced_from.is_some_and(|from| from.epoch == floor.epoch && from.slot < floor.slot)
    }

    fn is_fenced(&self) -> bool {
        self.walk.next.epoch.nonce == self.nonce
    }

    fn lane(&self) -> Lane {
        self.walk.manifest.lane
    }

    fn taken(&self, manifest: Manifest, fenced_at: Duration) -> Taken {
        let last = self.walk.fences().next_back();
        let released = last.is_some_and(|(_, last)| last.kind == FenceKind::HandOver);
        Taken {
            manifest,
            commits: self.walk.commits().map(|(slot, commit)| (slot, commit.clone())).collect(),
            fences: self.walk.fences().map(|(position, _)| position).collect(),
            leases_began_before: (!released).then_some(fenced_at),
        }
    }
}
