//! The rounds of a backup.

use std::collections::{BTreeMap, HashSet};
use std::{mem, sync::Arc, time::Duration};

use fencepost_bucket::{Identity, Store, prove_conditions};
use fencepost_core::{Error, Result, Shard, Timestamp};
use fencepost_history::{History, Part};
use fencepost_log::{Depth, ShardState};
use futures::future::{join_all, try_join};
use tokio::time::{Instant, sleep, sleep_until};

use crate::forks::{Entries, orphans, too_far_ahead};
use crate::generation::{Entry, Generation};
use crate::keep::{self, KEEP_DEFAULT};
use crate::reading::{Reading, read_source};
use crate::settings::{IDENTITY, Settings, Versions, another_cluster};
use crate::shard::{Copied, Ends, Heads, of_backup};
use crate::{Progress, copier::Copier, marker::MARKER, origin::Origin, spares, sweep::Sweep};

const SOURCE_CACHE_BYTES: usize = 256 << 20;
const BACKUP_CACHE_BYTES: usize = 32 << 20;
/// The rounds in which a single backup must get every shard, if each fails in a new way.
const ROUNDS_MAX: usize = 32;
const RETRY_GAP: Duration = Duration::from_millis(500);
/// How often a backup that follows lists every shard's folder in the source.
const AUDIT_GAP: Duration = Duration::from_secs(60);
/// It sweeps this many times in the time that generations are kept, and at least each hour.
const SWEEPS_PER_KEEP: u32 = 4;
const SWEEP_GAP_MAX: Duration = Duration::from_secs(3600);

/// What the operator has asked of a backup.
pub struct Options {
    /// The cluster's bucket and prefix, in one spelling.
    pub place: String,
    /// A generation is kept for this long after the next was made. Without it, the backup decides.
    pub keep: Option<Duration>,
    /// Whether this copy of the cluster may replace another as the one that feeds the backup.
    pub takes_over: bool,
}

/// Copies one cluster to one backup. It only reads the cluster's bucket.
pub struct Backup {
    source: Store,
    ends: Ends,
    options: Options,
    progress: Arc<Progress>,

    /// The newest generation, with what has been copied since. `None` until it has been read.
    draft: Option<Draft>,
    /// The faults of the last round.
    faults: Vec<Error>,
}

#[derive(Default)]
struct Draft {
    generation: Generation,
    is_changed: bool,
    heads: BTreeMap<Shard, Heads>,
    versions: Versions,
}

/// What a round came to.
#[derive(Default)]
struct Round {
    /// Whether the backup now has all that the source had at the round's start.
    is_complete: bool,
    /// The faults that the round before had too. Others may be the work of running nodes.
    lasting: Vec<Error>,
    sweep: Option<Sweep>,
}

impl Backup {
    /// Refuses a target that holds a cluster, or the backup of another cluster or of another copy of
    /// this one. `warn` is told of the faults that do not end the backup.
    pub async fn open(
        (source, target): (Store, Store),
        options: Options,
        progress: Arc<Progress>,
        warn: impl Fn(&Error) + Send + Sync + 'static,
    ) -> Result<Self> {
        let (lanes, keys) =
            try_join(target.list("lanes/"), try_join(target.get(IDENTITY), target.get(MARKER)))
                .await?;
        if !lanes.is_empty() || keys != (None, None) {
            let why = "the target holds a cluster; a backup needs a prefix of its own";
            return Err(Error::Invalid(why.into()));
        }
        let target = spares::standing_in(&target);
        let ends = Ends {
            source: History::new(source.clone(), SOURCE_CACHE_BYTES, None),
            backup: History::new(target.clone(), BACKUP_CACHE_BYTES, None),
            target,
            copier: Copier::new(progress.clone()),
            warn: Arc::new(warn),
            held: Arc::default(),
        };
        let mut backup = Self { source, ends, options, progress, draft: None, faults: Vec::new() };
        let draft = backup.newest().await?;
        backup.origin(&draft.generation).await?;
        let target = &backup.ends.target;
        prove_conditions(target).await?;
        match backup.options.keep.or((draft.generation.number == 0).then_some(KEEP_DEFAULT)) {
            Some(keep) => keep::raise(target, keep).await?,
            None if keep::stored(target).await?.is_some() => {}
            None => (backup.ends.warn)(&Error::Invalid(
                "an earlier release made this backup and did not store its --keep, so none of its \
                 past expires; give --keep once"
                    .into(),
            )),
        }
        backup.draft = Some(draft);
        Ok(backup)
    }

    /// Saves every commit that was acknowledged before the call, and deletes what has expired.
    /// If it fails for some shards, the others may be saved all the same.
    pub async fn once(mut self) -> Result<()> {
        let mut outrun = None;
        for _ in 0..ROUNDS_MAX {
            let Round { is_complete, mut lasting, sweep } = self.round(Depth::Thorough, true).await;
            if let Some(last) = lasting.pop() {
                lasting.iter().for_each(|fault| (self.ends.warn)(fault));
                return Err(last);
            }
            if is_complete {
                self.sweep(sweep).await;
                return Ok(());
            }
            if self.faults.is_empty() {
                // Another backup was faster. For its second generation from now it reads the source
                // after this listing, so that one can stand for ours.
                let (listed, first) = match outrun.take() {
                    Some(known) => known,
                    None => {
                        (self.list_held().await?, Generation::last_number(&self.ends.target).await?)
                    }
                };
                let draft = self.newest().await?;
                let Generation { number: newest, is_complete, .. } = draft.generation;
                if newest >= first + 2 && is_complete && !self.options.takes_over {
                    self.sweep(Some(Sweep { listed, newest })).await;
                    return Ok(());
                }
                outrun = Some((listed, first));
                self.draft = Some(draft);
            }
            sleep(self.source.host().jitter(RETRY_GAP)).await;
        }
        let why = "the cluster changes its bucket faster than it can be copied; use a faster link";
        Err(Error::Unavailable(why.into()))
    }

    /// Starts a round each `gap`, for ever. A fault is reported once while it lasts.
    pub async fn follow(mut self, gap: Duration) -> std::convert::Infallible {
        let (mut audit_at, mut sweep_at) = (Instant::now(), Instant::now());
        let (mut sweeping, mut reported) = (tokio::spawn(async {}), Vec::new());
        loop {
            let began = Instant::now();
            let sweeps = began >= sweep_at && sweeping.is_finished();
            let audits = sweeps || began >= audit_at || !self.faults.is_empty();
            let depth = if audits { Depth::Thorough } else { Depth::Quick };
            let Round { is_complete, lasting, sweep } = self.round(depth, sweeps).await;
            if audits && is_complete {
                audit_at = began + AUDIT_GAP;
            }
            if sweep.is_some() {
                let keep = self.options.keep.unwrap_or(KEEP_DEFAULT);
                sweep_at = began + SWEEP_GAP_MAX.min(keep / SWEEPS_PER_KEEP);
                sweeping = tokio::spawn(self.sweep(sweep));
            }
            lasting.iter().filter(|it| !reported.contains(*it)).for_each(|it| (self.ends.warn)(it));
            self.progress.set_failing(!lasting.is_empty());
            let is_retry = !self.faults.is_empty() && lasting.is_empty();
            reported = lasting;
            sleep_until(began + if is_retry { RETRY_GAP.min(gap) } else { gap }).await;
        }
    }

    async fn round(&mut self, depth: Depth, sweeps: bool) -> Round {
        let mut faults = Vec::new();
        let mut round = self.try_round(depth, sweeps, &mut faults).await.unwrap_or_else(|fault| {
            faults.push(fault);
            Round::default()
        });
        faults.dedup();
        let earlier = mem::replace(&mut self.faults, faults.clone());
        round.lasting = faults.into_iter().filter(|fault| earlier.contains(fault)).collect();
        round
    }

    async fn try_round(
        &mut self,
        depth: Depth,
        sweeps: bool,
        faults: &mut Vec<Error>,
    ) -> Result<Round> {
        let mut draft = self.newest().await?;
        let listed = self.copy(&mut draft, depth, sweeps, faults).await;
        let draft = self.draft.insert(draft);
        let (listed, is_sound) = (listed?, faults.is_empty());
        if !draft.generation.has_every_shard() {
            return Ok(Round::default());
        }
        // A sweep needs a generation of its own, which stops any backup that read the source earlier.
        if draft.is_changed || (sweeps && is_sound) {
            draft.generation.is_complete = is_sound;
            let published = draft.generation.publish(&self.ends.target).await;
            if published != Ok(true) {
                self.draft = None;
                return published.map(|_| Round::default());
            }
            draft.is_changed = false;
        }
        let newest = draft.generation.number;
        self.progress.reach(newest, draft.generation.as_of());
        let sweep = listed.filter(|_| is_sound).map(|listed| Sweep { listed, newest });
        Ok(Round { is_complete: is_sound, lasting: Vec::new(), sweep })
    }

    /// Takes the draft if it still rests on the newest generation, and else starts one from that.
    async fn newest(&mut self) -> Result<Draft> {
        let (target, host) = (&self.ends.target, self.source.host());
        let (listed, identity) =
            try_join(Generation::list(target), Identity::find(&self.source)).await?;
        let emptied = || Error::Invalid("the cluster's prefix is empty".into());
        let (cluster, number) =
            (identity.ok_or_else(emptied)?.id, listed.last().map_or(0, |it| it.number));
        if let Some(draft) = self.draft.take_if(|draft| draft.generation.number == number) {
            if draft.generation.cluster == cluster {
                return Ok(draft);
            }
            self.draft = Some(draft);
            return Err(another_cluster());
        }
        let mut draft = Draft::default();
        draft.generation.cluster = cluster;
        for listing in listed.iter().rev() {
            match listing.load(target).await {
                Err(damage @ Error::Damaged { .. }) => {
                    (self.ends.warn)(&of_backup(damage));
                    draft.is_changed = true;
                }
                loaded => {
                    draft.generation = loaded?;
                    self.progress.reach(listing.number, draft.generation.as_of().min(host.now()));
                    break;
                }
            }
        }
        if draft.generation.cluster != cluster {
            return Err(another_cluster());
        }
        draft.generation.number = number;
        self.list_held().await?;
        Ok(draft)
    }

    /// Which copy the source is, and whether it is about to take the backup over from another.
    async fn origin(&self, newest: &Generation) -> Result<(Origin, bool)> {
        let origin = Origin::of(&self.source, &self.options.place).await?;
        match origin.check(newest.making.origin.as_ref()) {
            _ if newest.number == 0 => Ok((origin, false)),
            Err(refusal) if !self.options.takes_over => Err(refusal),
            checked => Ok((origin, checked.is_err())),
        }
    }

    /// Other keys are left out, so that no sweep deletes them. They may be a whole cluster's.
    async fn list_held(&self) -> Result<HashSet<String>> {
        let listed = self.ends.target.list("shards/").await?.into_iter();
        let keys = HashSet::from_iter(listed.map(|it| it.key).filter(|key| Part::is_key(key)));
        self.ends.held.lock().clone_from(&keys);
        Ok(keys)
    }

    /// Brings the draft up to date as far as it can. If it `sweeps`, it gives the objects that the
    /// backup had before the source was read.
    async fn copy(
        &self,
        draft: &mut Draft,
        depth: Depth,
        sweeps: bool,
        faults: &mut Vec<Error>,
    ) -> Result<Option<HashSet<String>>> {
        let listed = if sweeps { Some(self.list_held().await?) } else { None };
        let cluster = draft.generation.cluster;
        let (mut settings, mut versions) =
            (draft.generation.settings.clone(), draft.versions.clone());
        if self.options.takes_over && self.origin(&draft.generation).await?.1 {
            // What another copy lacks is not lost. A recovery to an earlier time may have undone it.
            (settings, versions) = (Settings::default().with_lasting(&settings), Versions::new());
        }
        let reading = read_source(
            (&self.source, &self.ends.source),
            &mut settings,
            &mut versions,
            (cluster, depth),
        )
        .await?;
        let Reading { as_of, began, shards, damage } = reading;
        faults.extend(damage);
        if !settings.0.contains_key(IDENTITY) {
            return Err(Error::damaged(IDENTITY, "it was lost during the backup"));
        }
        let (origin, takes_over) = self.origin(&draft.generation).await?;
        let (earlier, was_changed) = (draft.generation.shards.clone(), draft.is_changed);
        let is_wary = takes_over || draft.generation.making.is_ahead;
        let next = draft.generation.number + 1;
        let taken_over_in = if takes_over { next } else { draft.generation.taken_over_in };
        let manner = (depth, as_of, is_wary, taken_over_in);
        let lacks = self.copy_shards(draft, shards, manner, faults).await;
        let is_ahead = lacks || (is_wary && !faults.is_empty());
        if !is_ahead {
            faults.extend(self.wait_for_parents(draft, earlier.clone()).await);
        }
        if takes_over && faults.is_empty() {
            // A draft that is changed at its start does not show what the newest generation needs.
            let safe = if was_changed { &Entries::new() } else { &earlier };
            let stored = spares::store(&self.ends, (&draft.generation.shards, safe), next).await;
            faults.extend(stored.map_err(of_backup).err());
        }
        if is_ahead || (takes_over && !faults.is_empty()) {
            (draft.generation.shards, draft.is_changed) = (earlier, was_changed);
            draft.heads.clear();
            if takes_over {
                return Ok(None);
            }
            settings = draft.generation.settings.clone().with_lasting(&settings);
            versions.clone_from(&draft.versions);
        }
        if depth == Depth::Thorough && faults.is_empty() {
            let found = orphans(&self.ends.backup, &draft.generation.shards).await;
            faults.extend(found.unwrap_or_else(|fault| vec![fault]));
        }
        draft.generation.taken_over_in = taken_over_in;
        let making = &mut draft.generation.making;
        let origin = if is_ahead { making.origin.clone() } else { Some(origin) };
        draft.is_changed |= making.is_ahead != is_ahead || making.origin != origin;
        (making.began, making.origin, making.is_ahead) = (Some(began), origin, is_ahead);
        for (shard, _) in draft.generation.shards.iter().filter(|(_, entry)| entry.as_of != as_of) {
            settings.keep_expiry(*shard, &draft.generation.settings, &mut versions);
        }
        draft.is_changed |= settings != draft.generation.settings;
        (draft.generation.settings, draft.versions) = (settings, versions);
        Ok(listed)
    }

    /// Says whether the source lacks a commit that the backup has.
    async fn copy_shards(
        &self,
        draft: &mut Draft,
        shards: BTreeMap<Shard, Result<ShardState>>,
        (depth, as_of, is_wary, taken_over_in): (Depth, Timestamp, bool, u64),
        faults: &mut Vec<Error>,
    ) -> bool {
        let (entries, mut copies, mut lacks) = (&mut draft.generation.shards, vec![], false);
        for (shard, state) in shards {
            let Ok(state) = state.map_err(|fault| faults.push(fault)) else { continue };
            let is_idle = depth == Depth::Quick && state.logged.is_empty();
            match entries.get_mut(&shard) {
                Some(entry) if is_idle && entry.history == state.history => entry.as_of = as_of,
                entry => {
                    let earlier = entry.map(|entry| entry.history.clone()).unwrap_or_default();
                    let (earlier, moves) =
                        ((earlier, draft.heads.get(&shard).cloned()), state.moves);
                    let copy = self.ends.clone().copy_shard(
                        (shard, taken_over_in),
                        state,
                        earlier,
                        is_wary,
                    );
                    copies.push(async move { (shard, moves, self.source.host().run(copy).await) });
                }
            }
        }
        for (shard, moves, copied) in join_all(copies).await {
            let (history, heads) = match copied.map_err(|fault| faults.push(fault)) {
                Ok(Copied::Whole(history, heads)) => (history, heads),
                Ok(Copied::Lacks(volume, head)) => {
                    faults.push(Error::Invalid(format!(
                        "the cluster lacks LSN {} of {volume} as the backup has it, so it has lost \
                         commits or was put back; recover it, or back it up to a new prefix",
                        head.lsn
                    )));
                    lacks = true;
                    continue;
                }
                Err(()) => continue,
            };
            let history = Arc::new(history);
            let earlier = entries.insert(shard, Entry { as_of, moves, history: history.clone() });
            draft.is_changed |= earlier.is_none_or(|earlier| earlier.history != history);
            draft.heads.insert(shard, heads);
        }
        lacks
    }

    /// Takes shards back to their `earlier` entries until each fork has its parent's state.
    async fn wait_for_parents(&self, draft: &mut Draft, earlier: Entries) -> Vec<Error> {
        let (entries, heads, mut faults) = (&mut draft.generation.shards, &mut draft.heads, vec![]);
        loop {
            let ahead = match too_far_ahead(&self.ends.backup, (entries, &earlier), heads).await {
                Ok(ahead) if ahead.is_empty() => return faults,
                Ok(ahead) => ahead,
                Err(fault) => {
                    (*entries, *heads) = (earlier, BTreeMap::new());
                    return vec![fault];
                }
            };
            for (shard, fault) in ahead {
                entries.remove(&shard);
                entries.extend(earlier.get(&shard).map(|entry| (shard, entry.clone())));
                heads.remove(&shard);
                faults.push(fault);
            }
        }
    }

    fn sweep(&self, sweep: Option<Sweep>) -> impl Future<Output = ()> + use<> {
        let (ends, keep) = (self.ends.clone(), self.options.keep);
        async move {
            let Some(sweep) = sweep else { return };
            if let Err(fault) = sweep.run(&ends, keep).await {
                (ends.warn)(&Error::Unavailable(format!(
                    "what has expired stays for now: {fault}"
                )));
            }
        }
    }
}
