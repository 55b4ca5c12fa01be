//! Brings one shard's objects in the backup up to date.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use fencepost_bucket::{Condition, Race, Store};
use fencepost_core::{Error, Head, Result, Shard, VolumeName};
use fencepost_history::{History, Part, ShardHistory};
use fencepost_log::ShardState;
use futures::future::try_join;
use parking_lot::Mutex;

use crate::copier::{Copier, sealed, unsealed};

pub type Heads = BTreeMap<VolumeName, Head>;

/// The two buckets of a backup.
#[derive(Clone)]
pub struct Ends {
    pub source: History,
    pub backup: History,
    pub target: Store,
    pub copier: Copier,
    /// Is told of the faults that the backup goes on after.
    pub warn: Arc<dyn Fn(&Error) + Send + Sync>,
    /// The keys under `shards/` that the backup is known to have.
    pub held: Arc<Mutex<HashSet<String>>>,
}

/// What became of a shard in a round.
pub enum Copied {
    /// Its new history, with its heads.
    Whole(ShardHistory, Heads),
    /// The source lacks this state, which the backup has.
    Lacks(VolumeName, Head),
}

impl Ends {
    /// Copies what the backup lacks of a shard. The backup has the `earlier` history, whose heads may
    /// be known. See [`History::first_lost`] for `is_wary`. With `taken_over_in`, no tail gets the key of
    /// another copy's.
    pub async fn copy_shard(
        self,
        (shard, taken_over_in): (Shard, u64),
        ShardState { moves, history, logged }: ShardState,
        (earlier, earlier_heads): (Arc<ShardHistory>, Option<Heads>),
        is_wary: bool,
    ) -> Result<Copied> {
        let parts = self.lacking(self.source.needed_parts(&history, |_| false).await?);
        // All that depends on young objects comes first, as a merge may soon delete them.
        let (young, mut old): (Vec<_>, Vec<_>) = parts.into_iter().partition(Part::is_young);
        let (_, tail) = try_join(self.copy(young), self.source.tail(&history, logged)).await?;
        let earlier_heads = match earlier_heads {
            Some(heads) => heads,
            None => self.heads_of(&earlier).await?,
        };
        let lost = self.source.first_lost((&earlier, &earlier_heads), (&history, &tail), is_wary);
        if let Some((volume, head)) = lost.await? {
            return Ok(Copied::Lacks(volume, head));
        }
        self.source.measure_uploads(&history, &mut old).await?;
        let heads = tail.heads();
        let (history, tail) =
            self.source.seal_tail((shard, moves, taken_over_in), &history, tail).await?;
        if let Some(tail) = tail {
            old.extend(self.lacking(tail.uploads));
            if !self.held.lock().contains(&tail.part.key()) {
                let store = self.clone().store(tail.part, tail.bytes);
                self.copier.run(vec![(tail.part.size_bytes(), store)]).await?;
            }
        }
        self.copy(old).await?;
        Ok(Copied::Whole(history, heads))
    }

    /// A history that cannot be recovered must not stand in the way of one that can.
    async fn heads_of(&self, saved: &ShardHistory) -> Result<Heads> {
        match self.backup.catalog(saved).await {
            Err(damage @ Error::Damaged { .. }) => {
                (self.warn)(&of_backup(damage));
                Ok(Heads::new())
            }
            catalog => Ok(catalog?.into_iter().collect()),
        }
    }

    fn lacking(&self, mut parts: Vec<Part>) -> Vec<Part> {
        parts.retain(|part| !self.held.lock().contains(&part.key()));
        parts
    }

    async fn copy(&self, parts: Vec<Part>) -> Result<()> {
        let copy = |part: Part| {
            let ends = self.clone();
            let copy = async move {
                let bytes = ends.source.read_part(part).await?;
                ends.store(part, bytes).await
            };
            (part.size_bytes(), copy)
        };
        self.copier.run(parts.into_iter().map(copy).collect()).await
    }

    /// An object that is there already stays, unless it is damaged.
    async fn store(self, part: Part, bytes: Bytes) -> Result<usize> {
        let (key, mut condition) = (part.key(), Condition::Absent);
        let stored = sealed(&key, &bytes);
        while let Race::Lost(found) = self.target.put(&key, stored.clone(), condition).await? {
            if unsealed(&key, found.bytes).is_ok() {
                return Err(Error::damaged(key, "it has changed since it was backed up"));
            }
            condition = Condition::Is(found.version);
        }
        self.held.lock().insert(key);
        Ok(bytes.len())
    }
}

/// Says which of the two buckets is damaged. `verify` could not help, so the error does not name it.
pub fn of_backup(error: Error) -> Error {
    match error {
        Error::Damaged { object, reason } => {
            Error::Invalid(format!("the backup's object {object} is damaged: {reason}"))
        }
        error => error,
    }
}
