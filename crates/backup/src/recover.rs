//! Makes an empty prefix a cluster, from one generation.
//!
//! The prefix first gets a *marker* that names the generation, so that a recovery which was killed
//! is known from a prefix in use, and goes on from the same backup. The identity comes last, and no node
//! starts on data without it. Changing the marker decides which generation is finished. Only then
//! are the objects of others deleted, since a delete may land late, and generations share objects.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::{Condition, Race, Store, Version, envelope::Stored};
use fencepost_consumers::mark_copied;
use fencepost_core::{Error, Lane, Result, Timestamp};
use fencepost_history::{History, Part};
use fencepost_log::Manifest;
use fencepost_node::access::merge_revoked;
use fencepost_wire::encoding::Added;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};

use crate::copier::{self, Copier, SEAL_BYTES};
use crate::forks::{check_parents, unless_damaged};
use crate::settings::{IDENTITY, REVOKED, Settings};
use crate::{Progress, choice::choose, generation::Generation, shard::of_backup};

/// In this folder it counts as data, so no node sets the prefix up meanwhile.
pub const MARKER: &str = "shards/recovering";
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
    /// The lasting ones of the newest generation.
    settings: Settings,
}

#[derive(Serialize, Deserialize)]
struct Marker {
    cluster: u128,
    time: Option<Timestamp>,
    generation: u64,
    stage: Stage,
    nonce: u64,
    /// The generation's nonce. Another backup of the cluster has the same numbers.
    generation_nonce: Added<Option<u64>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    Copying,
    /// All under `shards/` is there.
    Finishing,
    /// The backup was damaged, and any other recovery may take the prefix.
    Abandoned,
}

impl Stored for Marker {
    const KIND: [u8; 4] = *b"FPBR";
}

impl Source {
    /// Chooses the newest generation, or the one for `time`. Only in the second case does it pass
    /// over damaged generations, and `warn` is told of each.
    pub async fn open(
        backup: Store,
        time: Option<Timestamp>,
        progress: Arc<Progress>,
        warn: impl Fn(&Error),
    ) -> Result<Self> {
        let (chosen, settings) = choose(&backup, time, &warn).await?;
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
    pub async fn recover(mut self, store: &Store) -> Result<Recovery> {
        let (mut marker, version) = match store.load::<Marker>(MARKER).await? {
            Some(found) => self.resume(store, found).await?,
            None => self.begin(store).await?,
        };
        if marker.stage == Stage::Copying {
            match self.copy(store).await {
                Err(damage @ Error::Damaged { .. }) => {
                    marker.enter(store, version, Stage::Abandoned).await?;
                    return Err(self.explained(marker.generation, damage).await);
                }
                copied => copied?,
            }
            if !marker.enter(store, version, Stage::Finishing).await? {
                let why = "another recovery has taken the store over, or found the backup damaged";
                return Err(Error::Unavailable(why.into()));
            }
        }
        if store.get(IDENTITY).await?.is_none() {
            self.tidy(store).await?;
            self.finish(store).await?;
        }
        let identity = store.get(IDENTITY).await?.map(|object| object.bytes);
        if identity.as_ref() != self.settings.0.get(IDENTITY) {
            return Err(in_use(IDENTITY));
        }
        store.delete(&[MARKER.into()]).await?;
        Ok(self.recovery())
    }

    async fn begin(&self, store: &Store) -> Result<(Marker, Version)> {
        // An empty object is some tool's marker of a folder.
        let is_foreign = |it: &fencepost_bucket::Listed| it.size_bytes > 0 && it.key != MARKER;
        if let Some(object) = store.list("").await?.into_iter().find(is_foreign) {
            return Err(in_use(&object.key));
        }
        self.mark(store, Condition::Absent).await
    }

    /// Takes up a recovery that was cut short. If the backup has gone on since, so does the recovery,
    /// since a key stands for the same object in every generation.
    async fn resume(
        &mut self,
        store: &Store,
        (marker, version): (Marker, Version),
    ) -> Result<(Marker, Version)> {
        let names = |it: &Generation| marker.generation_nonce.0 == Some(it.nonce);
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
            || (marker.generation_nonce.0.is_some()
                && namesake.as_ref().is_some_and(|it| !names(it)));
        let refusal = if is_another && !is_abandoned {
            "a recovery from another backup or to another time has begun in the store; run that \
             one again, or recover to a new prefix"
        } else if marker.stage == Stage::Finishing {
            if let Some(begun) = namesake.filter(names)
                && self.is_as_good(&begun).await?
            {
                self.chosen = begun;
                return Ok((marker, version));
            }
            "the store has most of a recovery of another generation, and this backup may have \
             newer commits; recover to a new prefix"
        } else {
            return self.mark(store, Condition::Is(version)).await;
        };
        Err(Error::Invalid(refusal.into()))
    }

    /// Whether it has the chosen generation's heads and settings.
    async fn is_as_good(&self, other: &Generation) -> Result<bool> {
        let history = History::new(self.backup.clone(), CACHE_BYTES, None);
        let [own, others] = [&self.chosen, other].map(|generation| {
            try_join_all(Vec::from_iter(
                generation.shards.values().map(|it| history.catalog(&it.history)),
            ))
        });
        Ok(other.settings == self.chosen.settings && own.await? == others.await?)
    }

    /// Stores a marker that names the chosen generation, if that has its objects.
    async fn mark(&self, store: &Store, condition: Condition) -> Result<(Marker, Version)> {
        if let Err(error) = self.objects().await {
            return Err(self.explained(self.chosen.number, error).await);
        }
        let marker = Marker {
            cluster: self.chosen.cluster,
            time: self.time,
            generation: self.chosen.number,
            stage: Stage::Copying,
            nonce: store.host().random(),
            generation_nonce: Added(Some(self.chosen.nonce)),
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
            futures::try_join!(self.parts(&history), self.backup.list("shards/"))?;
        check_parents(&history, &self.chosen).await?;
        let sized = |key: String| match listed.binary_search_by(|object| object.key.cmp(&key)) {
            Ok(at) => Ok((key, (listed[at].size_bytes as usize).saturating_sub(SEAL_BYTES))),
            Err(_) => Err(Error::damaged(key, "it is missing")),
        };
        let objects = parts.iter().map(|part| sized(part.key()));
        let mut objects = Vec::from_iter(objects.collect::<Result<BTreeMap<_, _>>>()?);
        objects.sort_by_key(|(_, size_bytes)| *size_bytes);
        Ok(objects.into_iter())
    }

    async fn copy(&self, store: &Store) -> Result<()> {
        check_unused(store).await?;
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

    /// Deletes what earlier tries have copied for other generations.
    async fn tidy(&self, store: &Store) -> Result<()> {
        // The store has all of the generation by now, while the backup may have dropped it.
        let history = History::new(store.clone(), CACHE_BYTES, None);
        let (needed, there) = futures::try_join!(self.parts(&history), store.list("shards/"))?;
        // No node had written anything before the listing.
        check_unused(store).await?;
        let needed = HashSet::<_>::from_iter(needed.iter().map(Part::key));
        let keys = there.into_iter().map(|object| object.key);
        store
            .delete(&Vec::from_iter(keys.filter(|key| Part::is_key(key) && !needed.contains(key))))
            .await
    }

    /// Nothing here replaces an object, since nodes may run once another recovery has finished.
    async fn finish(&self, store: &Store) -> Result<()> {
        let Settings(mut objects) = self.chosen.settings.clone().with_lasting(&self.settings);
        let shards = self.chosen.shards.iter();
        let manifest =
            Manifest::recovered(shards.map(|(n, it)| (*n, it.moves, it.history.clone())));
        objects.insert(Manifest::key(Lane::FIRST), manifest.seal());
        let identity = objects.remove(IDENTITY).ok_or_else(|| {
            of_backup(Error::damaged(Generation::key(self.chosen.number), "it has no identity"))
        })?;
        let puts = Vec::from_iter(objects.into_iter().map(|(key, bytes)| add(store, key, bytes)));
        stream::iter(puts).buffer_unordered(4 * AT_ONCE).try_collect::<()>().await?;
        self.pin_forks(store).await?;
        mark_copied(store).await?;
        store.create(IDENTITY, identity).await.map(drop)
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

impl Marker {
    /// Says whether the marker is then at that stage, by this call or by another.
    async fn enter(&mut self, store: &Store, version: Version, stage: Stage) -> Result<bool> {
        // Another recovery may have ended, and MinIO takes `If-Match` on a key that is gone.
        check_unused(store).await?;
        self.stage = stage;
        Ok(matches!(store.put(MARKER, self.seal(), Condition::Is(version)).await?, Race::Won(_)))
    }
}

/// Tokens may have been revoked since an earlier try stored the list.
async fn add(store: &Store, key: String, mut bytes: Bytes) -> Result<()> {
    let mut condition = Condition::Absent;
    while let Race::Lost(found) = store.put(&key, bytes.clone(), condition).await?
        && key == REVOKED
    {
        (bytes, condition) = (merge_revoked(&bytes, found.bytes)?, Condition::Is(found.version));
    }
    Ok(())
}

/// A node that started at the same moment as the recovery may have missed the marker.
async fn check_unused(store: &Store) -> Result<()> {
    store.get(IDENTITY).await?.map_or(Ok(()), |_| Err(in_use(IDENTITY)))
}

fn in_use(key: &str) -> Error {
    Error::Invalid(format!(
        "the store's prefix is in use, as it has {key:?}; recover to an empty one"
    ))
}
