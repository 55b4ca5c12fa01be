//! The rounds of a backup.

use std::collections::{BTreeMap, HashSet};
use std::{mem, sync::Arc, time::Duration};

use fencepost_bucket::{Identity, Store, prove_conditions};
use fencepost_core::{Error, Result, Shard, Timestamp};
use fencepost_history::{History, Part};
use fencepost_log::{Depth, ShardState, read_shards};
use futures::future::{join_all, try_join};
use tokio::time::{Instant, sleep, sleep_until};

use crate::forks::{Entries, too_far_ahead};
use crate::generation::{Entry, Generation};
use crate::settings::{AFTER_LOGS, BEFORE_LOGS, IDENTITY, Versions, another_cluster};
use crate::shard::{Ends, Heads, of_backup};
use crate::{Progress, copier::Copier, recover, sweep::Sweep};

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

/// Copies one cluster to one backup. It only reads the cluster's bucket.
pub struct Backup {
    source: Store,
    ends: Ends,
    keep: Duration,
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
    /// Refuses a target that holds a cluster, or the backup of another one.
    ///
    /// A generation is kept until `keep` after the next was made. `warn` is told of the faults
    /// that do not end the backup.
    pub async fn open(
        (source, target): (Store, Store),
        keep: Duration,
        progress: Arc<Progress>,
        warn: impl Fn(&Error) + Send + Sync + 'static,
    ) -> Result<Self> {
        let (lanes, keys) = try_join(
            target.list("lanes/"),
            try_join(target.get(IDENTITY), target.get(recover::MARKER)),
        )
        .await?;
        if !lanes.is_empty() || keys != (None, None) {
            let why = "the target holds a cluster; a backup needs a prefix of its own";
            return Err(Error::Invalid(why.into()));
        }
        let ends = Ends {
            source: History::new(source.clone(), SOURCE_CACHE_BYTES, None),
            backup: History::new(target.clone(), BACKUP_CACHE_BYTES, None),
            target,
            copier: Copier::new(progress.clone()),
            warn: Arc::new(warn),
            held: Arc::default(),
        };
        let mut backup = Self { source, ends, keep, progress, draft: None, faults: Vec::new() };
        backup.draft = Some(backup.newest().await?);
        prove_conditions(&backup.ends.target).await?;
        Ok(backup)
    }

    /// Saves every commit that was acknowledged before the call, and deletes what has expired.
    /// If it fails for some shards, the others may be saved all the same.
    pub async fn once(mut self) -> Result<()> {
        let first = self.draft.as_ref().map_or(0, |draft| draft.generation.number);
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
                // Another backup was faster. For its second generation, it read the source after our start.
                let draft = self.newest().await?;
                if draft.generation.number >= first + 2 && draft.generation.is_complete {
                    return Ok(());
                }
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
                sweep_at = began + SWEEP_GAP_MAX.min(self.keep / SWEEPS_PER_KEEP);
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
        let (numbers, identity) =
            try_join(Generation::numbers(target), Identity::find(&self.source)).await?;
        let emptied = || Error::Invalid("the cluster's prefix is empty".into());
        let (cluster, number) =
            (identity.ok_or_else(emptied)?.id, numbers.last().map_or(0, |n| *n));
        if let Some(draft) = self.draft.take_if(|draft| draft.generation.number == number) {
            if draft.generation.cluster == cluster {
                return Ok(draft);
            }
            self.draft = Some(draft);
            return Err(another_cluster());
        }
        let mut draft = Draft::default();
        draft.generation.cluster = cluster;
        for &number in numbers.iter().rev() {
            match Generation::load(target, number).await {
                Err(damage @ Error::Damaged { .. }) => {
                    (self.ends.warn)(&of_backup(damage));
                    draft.is_changed = true;
                }
                loaded => {
                    draft.generation = loaded?;
                    self.progress.reach(number, draft.generation.as_of().min(host.now()));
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
        let (source, cluster) = (&self.source, draft.generation.cluster);
        let (mut settings, mut versions) =
            (draft.generation.settings.clone(), draft.versions.clone());
        faults.extend(settings.update(source, (BEFORE_LOGS, cluster), &mut versions).await?);
        let began = source.host().now();
        // A damaged lane must not keep a revocation out of the backup.
        let shards = read_shards(source, &self.ends.source, depth).await;
        let shards = shards.map_err(|fault| faults.push(fault)).unwrap_or_default();
        faults.extend(settings.update(source, (AFTER_LOGS, cluster), &mut versions).await?);
        if !settings.0.contains_key(IDENTITY) {
            return Err(Error::damaged(IDENTITY, "it was lost during the backup"));
        }
        let earlier = draft.generation.shards.clone();
        faults.extend(self.copy_shards(draft, shards, depth, began).await);
        faults.extend(self.wait_for_parents(draft, earlier).await);
        for (shard, _) in draft.generation.shards.iter().filter(|(_, entry)| entry.as_of != began) {
            settings.keep_expiry(*shard, &draft.generation.settings, &mut versions);
        }
        draft.is_changed |= settings != draft.generation.settings;
        (draft.generation.settings, draft.versions) = (settings, versions);
        Ok(listed)
    }

    async fn copy_shards(
        &self,
        draft: &mut Draft,
        shards: BTreeMap<Shard, Result<ShardState>>,
        depth: Depth,
        as_of: Timestamp,
    ) -> Vec<Error> {
        let (entries, mut copies, mut faults) = (&mut draft.generation.shards, vec![], vec![]);
        for (shard, state) in shards {
            let Ok(state) = state.map_err(|fault| faults.push(fault)) else { continue };
            let is_idle = depth == Depth::Quick && state.logged.is_empty();
            match entries.get_mut(&shard) {
                Some(entry) if is_idle && entry.history == state.history => entry.as_of = as_of,
                entry => {
                    let earlier = entry.map(|entry| entry.history.clone()).unwrap_or_default();
                    let (earlier, moves) =
                        ((earlier, draft.heads.get(&shard).cloned()), state.moves);
                    let copy = self.ends.clone().copy_shard(shard, state, earlier);
                    copies.push(async move { (shard, moves, self.source.host().run(copy).await) });
                }
            }
        }
        for (shard, moves, copied) in join_all(copies).await {
            let Ok((history, heads)) = copied.map_err(|fault| faults.push(fault)) else { continue };
            let history = Arc::new(history);
            let earlier = entries.insert(shard, Entry { as_of, moves, history: history.clone() });
            draft.is_changed |= earlier.is_none_or(|earlier| earlier.history != history);
            draft.heads.insert(shard, heads);
        }
        faults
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
        let (ends, keep) = (self.ends.clone(), self.keep);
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
