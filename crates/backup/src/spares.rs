//! Second copies of the objects that a take-over adds to a backup.
//!
//! A sweep may have sent a delete for any object that the newest generation lacks, and that can land at
//! any time. Another copy of the cluster may need just that object. So a take-over also stores it as
//! `spares/KEY/N`, where N is the generation that it is about to make. No earlier sweep deletes that.

use std::collections::{BTreeMap, HashSet};
use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, Object, Pace, Progress, Store, TransferId, Version,
};
use fencepost_core::Result;
use fencepost_history::Part;

use crate::forks::{Entries, unless_damaged};
use crate::{copier, shard::Ends};

const FOLDER: &str = "spares/";

/// Stores spares of what `shards` need and `earlier` does not, for the generation with this number.
pub async fn store(
    ends: &Ends,
    (shards, earlier): (&Entries, &Entries),
    number: u64,
) -> Result<()> {
    let reads = shards.iter().map(|(shard, entry)| async move {
        let old = earlier.get(shard).map(|it| it.history.clone()).unwrap_or_default();
        let old = unless_damaged(ends.backup.needed_parts(&old, |_| false).await)?;
        let old = HashSet::<_>::from_iter(old.iter().flatten().map(Part::key));
        let new = ends.backup.needed_parts(&entry.history, |key| old.contains(key)).await?;
        Result::<_>::Ok(Vec::from_iter(new.into_iter().filter(|part| !old.contains(&part.key()))))
    });
    let parts = futures::future::try_join_all(Vec::from_iter(reads)).await?.concat();
    let copy = |part: Part| {
        let (backup, key) = (ends.target.clone(), part.key());
        let copy = async move {
            let bytes = copier::read(&backup, &key, part.size_bytes()).await?;
            backup.create(&format!("{FOLDER}{key}/{number}"), copier::sealed(&key, &bytes)).await?;
            Ok(bytes.len())
        };
        (part.size_bytes(), copy)
    };
    ends.copier.run(parts.into_iter().map(copy).collect()).await
}

/// Those that were stored for generations up to `newest`, and whose objects are not `needed`.
pub async fn needless(
    backup: &Store,
    newest: u64,
    needed: &HashSet<String>,
) -> Result<Vec<String>> {
    let is_needless = |spare: &String| {
        parse(spare).is_some_and(|(key, number)| number <= newest && !needed.contains(key))
    };
    Ok(backup.list(FOLDER).await?.into_iter().map(|it| it.key).filter(is_needless).collect())
}

/// The size of each object under `shards/` that can be read, if only from a spare.
pub async fn readable(backup: &Store) -> Result<BTreeMap<String, u64>> {
    let (spares, own) = futures::try_join!(backup.list(FOLDER), backup.list("shards/"))?;
    let spared = spares.iter().filter_map(|it| Some((parse(&it.key)?.0.into(), it.size_bytes)));
    Ok(spared.chain(own.into_iter().map(|it| (it.key, it.size_bytes))).collect())
}

/// The same backup, in which a read of a missing object gets its spare.
pub fn standing_in(backup: &Store) -> Store {
    backup.through(|bucket| Arc::new(WithSpares(bucket)))
}

fn parse(spare: &str) -> Option<(&str, u64)> {
    let (key, number) = spare.strip_prefix(FOLDER)?.rsplit_once('/')?;
    Part::is_key(key).then_some((key, number.parse().ok()?))
}

struct WithSpares(Arc<dyn Bucket>);

#[async_trait]
impl Bucket for WithSpares {
    async fn get(&self, key: &str, at: Option<Range<u64>>) -> Result<Option<Object>, BucketError> {
        let found = self.0.get(key, at.clone()).await?;
        if found.is_some() || !Part::is_key(key) {
            return Ok(found);
        }
        let spares = self.0.list(&format!("{FOLDER}{key}/")).await?;
        match spares.iter().filter_map(|it| Some((parse(&it.key)?.1, &it.key))).max() {
            Some((_, newest)) => self.0.get(newest, at).await,
            None => Ok(None),
        }
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        pace: Pace,
    ) -> Result<Version, BucketError> {
        self.0.put_paced(key, bytes, condition, pace).await
    }

    async fn keeps_damaged(&self, key: &str, bytes: Bytes) -> Result<bool, BucketError> {
        self.0.keeps_damaged(key, bytes).await
    }

    fn progress(&self, transfer: TransferId) -> Option<Progress> {
        self.0.progress(transfer)
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}
