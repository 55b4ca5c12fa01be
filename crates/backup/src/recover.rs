//! Makes an empty prefix a cluster, from one generation.
//!
//! The prefix first gets a *marker* that names the generation, so that a recovery which was killed
//! is known from a prefix in use, and goes on from the same backup. The identity comes last, and no node
//! starts on data without it. Only then are the objects of other generations deleted, since a delete
//! may land late, and generations share objects.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use fencepost_bucket::{Condition, Race, Store, Version, envelope::Stored};
use fencepost_consumers::mark_copied;
use fencepost_core::{Error, Lane, Result, Timestamp};
use fencepost_history::{History, NOT_RECOVERED, Part};
use fencepost_log::Manifest;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use crate::copier::{self, Copier, SEAL_BYTES};
use crate::forks::{check_parents, orphans, unless_damaged};
use crate::marker::{MARKER, Marker, Stage, Traces, Writer, check_unused, in_use, overtaken};
use crate::settings::{IDENTITY, Settings};
use crate::{Progress, choice::choose, generation::Generation, shard::of_backup, spares};

const CACHE_BYTES: usize = 64 << 20;
const AT_ONCE: usize = 16;

/// The generation that a recovery takes.
#[derive(Clone, Copy, Debug)]
pub struct Recovery {
    /// Its number.
    pub generation: u64,
    /// It has every commit that was acknowledged before this time.
    pub as_of: Timestamp,
}

/// A backup to recover from.
pub struct Source {
    backup: Store,
    time: Option<Timestamp>,
    copier: Copier,
    chosen: Generation,
    /// Its settings, with the lasting ones of the newest generation.
    settings: Settings,
}

impl Source {
    /// Chooses the newest generation, or the one for `time`. Only in the second case does it pass
    /// over damaged generations. `warn` is told of each, and of each fork that cannot be read.
    pub async fn open(
        backup: Store,
        time: Option<Timestamp>,
        progress: Arc<Progress>,
        warn: impl Fn(&Error),
    ) -> Result<Self> {
        let backup = spares::standing_in(&backup);
        let (mut chosen, newest) = choose(&backup, time, &warn).await?;
        let settings = std::mem::take(&mut chosen.settings).for_recovery(&newest);
        if !chosen.is_complete {
            let history = History::new(backup.clone(), CACHE_BYTES, None);
            // Whatever keeps this from reading the generation fails the recovery itself.
            orphans(&history, &chosen.shards).await.iter().flatten().for_each(warn);
        }
        Ok(Self { backup, time, copier: Copier::new(progress), chosen, settings })
    }

    /// Reads all that a recovery would, and writes nothing.
    pub async fn check(self) -> Result<Recovery> {
        let read = |(key, size_bytes): (String, usize)| {
            let backup = self.backup.clone();
            (size_bytes, async move { Ok(copier::read(&backup, &key, size_bytes).await?.len()) })
        };
        let checked = async { self.copier.run(self.objects().await?.map(read).collect()).await };
        match checked.await {
            Ok(()) => Ok(self.recovery()),
            Err(error) => Err(self.explained(self.chosen.number, error).await),
        }
    }

    /// Recovers to `store`, which must be empty, or hold what the same recovery has left.
    pub async fn recover(self, store: &Store) -> Result<Recovery> {
        let (marker, version) = match store.load::<Marker>(MARKER).await? {
            Some(found) => self.resume(store, found).await?,
            None => self.begin(store).await?,
        };
        match check_unused(store).await {
            Ok(_) => self.fill(store, marker, version).await?,
            Err(Error::Invalid(_)) if marker.stage == Stage::Finishing => {
                self.check_finished(store).await?
            }
            Err(error) => return Err(error),
        }
        store.delete(&[MARKER.into()]).await?;
        Ok(self.recovery())
    }

    async fn fill(&self, store: &Store, mut marker: Marker, version: Version) -> Result<()> {
        let writer = marker.writer(store).await?;
        if marker.stage == Stage::Copying {
            match self.copy(store).await {
                Err(damage @ Error::Damaged { .. }) => {
                    marker.enter(store, version, Stage::Abandoned).await?;
                    return Err(self.explained(marker.generation, damage).await);
                }
                copied => copied?,
            }
            if !marker.enter(store, version, Stage::Finishing).await? {
                return Err(overtaken());
            }
        }
        let Traces { parts, replaces, .. } = marker.traces;
        let strays = self.strays(store, parts).await?;
        // Neither a node nor a later recovery had written anything before the listing.
        writer.check().await?;
        let list = String::from_iter(strays.iter().map(|key| format!("{key}\n")));
        if replaces || !strays.is_empty() {
            writer.put(NOT_RECOVERED.into(), list.clone().into()).await?;
        }
        self.finish(store, writer, &strays).await?;
        // A later recovery stores the same identity, but its own list before that.
        if !strays.is_empty()
            && store.get(NOT_RECOVERED).await?.is_some_and(|found| found.bytes == list)
        {
            store.delete(&Vec::from_iter(strays)).await?;
        }
        Ok(())
    }

    async fn check_finished(&self, store: &Store) -> Result<()> {
        let identity = store.get(IDENTITY).await?.map(|object| object.bytes);
        let is_ours = identity.as_ref() == self.settings.0.get(IDENTITY);
        is_ours.then_some(()).ok_or_else(|| in_use(IDENTITY))
    }

    async fn begin(&self, store: &Store) -> Result<(Marker, Version)> {
        // An empty object is some tool's marker of a folder.
        let is_foreign = |it: &fencepost_bucket::Listed| it.size_bytes > 0 && it.key != MARKER;
        if let Some(object) = store.list("").await?.into_iter().find(is_foreign) {
            return Err(in_use(&object.key));
        }
        self.mark(store, Condition::Absent, Traces::default()).await
    }

    /// Takes up a recovery that was cut short. If the backup has gone on since, so does the recovery,
    /// since a key stands for the same object in every generation.
    async fn resume(
        &self,
        store: &Store,
        (marker, version): (Marker, Version),
    ) -> Result<(Marker, Version)> {
        let names = |it: &Generation| marker.generation_nonce == Some(it.nonce);
        let is_abandoned = marker.stage == Stage::Abandoned;
        if !is_abandoned && marker.time == self.time && names(&self.chosen) {
            return Ok((marker, version));
        }
        check_unused(store).await?;
        let listed = Generation::list(&self.backup).await?;
        let namesake = match listed.iter().find(|it| it.number == marker.generation) {
            Some(listing) => unless_damaged(listing.load(&self.backup).await)?,
            None => None,
        };
        let is_another = (marker.cluster, marker.time) != (self.chosen.cluster, self.time)
            || (marker.generation_nonce.is_some()
                && namesake.as_ref().is_some_and(|it| !names(it)));
        let mut traces = marker.traces;
        traces.replaces |= marker.stage == Stage::Finishing;
        // A setting that an earlier try has stored, or may yet, can be replaced but not deleted.
        let is_later = self.chosen.number >= marker.generation
            && !traces.settings.is_empty()
            && traces.settings.is_subset(&self.settings.keys());
        let refusal = if is_another && !is_abandoned {
            "a recovery from another backup or to another time has begun in the store; run that \
             one again, or recover to a new prefix"
        } else if traces.replaces && (is_another || !is_later) {
            "the store has settings of another generation, which this one cannot replace; recover \
             to a new prefix"
        } else {
            return self.mark(store, Condition::Is(version), traces).await;
        };
        Err(Error::Invalid(refusal.into()))
    }

    /// Stores a marker that names the chosen generation, if that has its objects.
    async fn mark(
        &self,
        store: &Store,
        condition: Condition,
        mut traces: Traces,
    ) -> Result<(Marker, Version)> {
        match self.objects().await {
            Ok(objects) => traces.parts.extend(objects.map(|(key, _)| key)),
            Err(error) => return Err(self.explained(self.chosen.number, error).await),
        }
        let marker = Marker {
            cluster: self.chosen.cluster,
            time: self.time,
            generation: self.chosen.number,
            stage: Stage::Copying,
            nonce: store.host().random(),
            generation_nonce: Some(self.chosen.nonce),
            traces: Traces { settings: self.settings.keys(), ..traces },
        };
        match store.put(MARKER, marker.seal(), condition).await? {
            Race::Won(version) => Ok((marker, version)),
            Race::Lost(_) => {
                Err(Error::Unavailable("another recovery has just begun there".into()))
            }
        }
    }

    /// An object that has expired with its generation is no damage.
    async fn explained(&self, generation: u64, error: Error) -> Error {
        let is_gone = async || self.backup.modified(&Generation::key(generation)).await == Ok(None);
        if matches!(error, Error::Damaged { .. }) && is_gone().await {
            return Error::Unavailable(format!(
                "generation {generation} has expired meanwhile; stop `fencepost backup` for the \
                 time, and run this again"
            ));
        }
        of_backup(error)
    }

    async fn parts(&self, history: &History) -> Result<Vec<Part>> {
        let reads =
            self.chosen.shards.values().map(|it| history.needed_parts(&it.history, |_| false));
        Ok(try_join_all(Vec::from_iter(reads)).await?.concat())
    }

    /// The objects under `shards/` that the generation needs, with their sizes. Small ones come
    /// first: merges soon replace them, so a backup that goes on deletes them with the generation.
    async fn objects(&self) -> Result<impl Iterator<Item = (String, usize)>> {
        let history = History::new(self.backup.clone(), CACHE_BYTES, None);
        let (parts, listed) =
            futures::try_join!(self.parts(&history), spares::readable(&self.backup))?;
        check_parents(&history, &self.chosen).await?;
        let sized = |key: String| match listed.get(&key) {
            Some(size_bytes) => Ok((key, (*size_bytes as usize).saturating_sub(SEAL_BYTES))),
            None => Err(Error::damaged(key, "it is missing")),
        };
        let objects = parts.iter().map(|part| sized(part.key()));
        let mut objects = Vec::from_iter(objects.collect::<Result<BTreeMap<_, _>>>()?);
        objects.sort_by_key(|(_, size_bytes)| *size_bytes);
        Ok(objects.into_iter())
    }

    async fn copy(&self, store: &Store) -> Result<()> {
        let (objects, there) = futures::try_join!(self.objects(), store.list("shards/"))?;
        let there = HashSet::<_>::from_iter(there.into_iter().map(|object| object.key));
        let copy = |(key, size_bytes): (String, usize)| {
            let (backup, store) = (self.backup.clone(), store.clone());
            let copy = async move {
                let bytes = copier::read(&backup, &key, size_bytes).await?;
                store.create(&key, bytes).await.map(|_| size_bytes)
            };
            (size_bytes, copy)
        };
        self.copier.run(objects.filter(|(key, _)| !there.contains(key)).map(copy).collect()).await
    }

    /// What tries of other generations have copied, or may yet.
    async fn strays(&self, store: &Store, mut keys: BTreeSet<String>) -> Result<BTreeSet<String>> {
        // The store has all of the generation by now, while the backup may have dropped it.
        let history = History::new(store.clone(), CACHE_BYTES, None);
        let (needed, there) = futures::try_join!(self.parts(&history), store.list("shards/"))?;
        keys.extend(there.into_iter().map(|object| object.key).filter(|key| Part::is_key(key)));
        needed.iter().for_each(|part| _ = keys.remove(&part.key()));
        Ok(keys)
    }

    async fn finish(
        &self,
        store: &Store,
        writer: Writer<'_>,
        strays: &BTreeSet<String>,
    ) -> Result<()> {
        let (Settings(mut objects), mut shards) =
            (self.settings.clone(), self.chosen.shards.clone());
        // Nodes delete no object of a later tenure than their own.
        for stray in strays.iter().filter_map(|key| Part::parse(key)) {
            shards.entry(stray.shard).and_modify(|it| it.moves = it.moves.max(stray.tenure.moves));
        }
        let manifest =
            Manifest::recovered(shards.into_iter().map(|(n, it)| (n, it.moves, it.history)));
        objects.insert(Manifest::key(Lane::FIRST), manifest.seal());
        let identity = objects.remove(IDENTITY).ok_or_else(|| {
            of_backup(Error::damaged(Generation::key(self.chosen.number), "it has no identity"))
        })?;
        let puts = Vec::from_iter(objects.into_iter().map(|(key, bytes)| writer.put(key, bytes)));
        stream::iter(puts).buffer_unordered(4 * AT_ONCE).try_collect::<()>().await?;
        self.pin_forks(store).await?;
        mark_copied(store).await?;
        writer.open(identity).await?;
        self.check_finished(store).await
    }

    /// The source's pins were of another moment than its shards, so the forks themselves decide.
    async fn pin_forks(&self, store: &Store) -> Result<()> {
        let history = History::new(store.clone(), CACHE_BYTES, None);
        let reads = self.chosen.shards.values().map(|entry| history.forks(&entry.history));
        let forks = try_join_all(Vec::from_iter(reads)).await?;
        let puts = Vec::from_iter(forks.iter().flatten().map(|(pin, _)| history.pin(pin)));
        stream::iter(puts).buffer_unordered(4 * AT_ONCE).try_collect().await
    }

    fn recovery(&self) -> Recovery {
        Recovery { generation: self.chosen.number, as_of: self.chosen.as_of() }
    }
}
