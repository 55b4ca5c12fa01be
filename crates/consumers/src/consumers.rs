//! Saving, loading and removing named consumers.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::sync::Arc;

use fencepost_bucket::{Store, envelope::Stored};
use fencepost_core::{Error, Lsn, Result, VolumeName, limits::REQUEST_TIME_MAX};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{sync::oneshot, time::timeout};

use crate::cell::Cell;
use crate::expiry::{self, Oldest};

/// Volumes in one consumer, whose object is written whole. A save past this is `too_large`.
pub const CURSORS_MAX: usize = 100_000;
const FOLDER: &str = "consumers/";
const PARALLEL_READS: usize = 32;

/// For each volume, the last LSN that a consumer has handled.
pub type Cursors = BTreeMap<VolumeName, Lsn>;

/// A consumer exists while it has a cursor.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// How often the name has been removed. It keeps a repeated removal off a successor.
    removals: u64,
    cursors: Cursors,
}

impl Stored for Record {
    const KIND: [u8; 4] = *b"FPCO";
}

impl Record {
    fn advance(&mut self, cursors: &Cursors) -> Result<()> {
        let added = cursors.keys().filter(|volume| !self.cursors.contains_key(*volume)).count();
        if self.cursors.len() + added > CURSORS_MAX {
            return Err(Error::TooLarge(format!(
                "a consumer has at most {CURSORS_MAX} volumes; share them among several consumers"
            )));
        }
        for (volume, &lsn) in cursors {
            let cursor = self.cursors.entry(volume.clone()).or_default();
            *cursor = lsn.max(*cursor);
        }
        Ok(())
    }
}

struct Save {
    cursors: Cursors,
    done: oneshot::Sender<Result<()>>,
}

/// The volumes in which every pass of retention sees a consumer's cursor, until its next removal.
#[derive(Default)]
struct Defended {
    removals: u64,
    volumes: BTreeSet<VolumeName>,
}

/// The named consumers of one store. Saves through one value and its clones share their writes.
#[derive(Clone)]
pub struct Consumers {
    store: Store,
    /// Saves by key. A key is here exactly while a task writes for it.
    waiting: Arc<Mutex<BTreeMap<String, Vec<Save>>>>,
    /// By key. It spares later saves a read for each shard.
    defended: Arc<Mutex<BTreeMap<String, Defended>>>,
}

impl Consumers {
    /// Sends no request.
    pub fn new(store: Store) -> Self {
        Self { store, waiting: Arc::default(), defended: Arc::default() }
    }

    /// Moves cursors forward, never back, and returns once they are in the bucket and retention
    /// cannot pass them. With [`Error::Expired`] they are stored, but it has passed one already.
    pub async fn save(&self, name: &str, cursors: Cursors) -> Result<()> {
        let key = key(name)?;
        let (done, saved) = oneshot::channel();
        let save = Save { cursors, done };
        match self.waiting.lock().entry(key.clone()) {
            Entry::Occupied(queue) => queue.into_mut().push(save),
            Entry::Vacant(queue) => {
                queue.insert(vec![save]);
                self.store.host().detach(self.clone().write_batches(key));
            }
        }
        in_time(async { saved.await.unwrap_or_else(|_| Err(too_slow())) }).await
    }

    /// A consumer's cursors, if it exists.
    pub async fn load(&self, name: &str) -> Result<Option<Cursors>> {
        let record: Record = Cell::read(&self.store, key(name)?).await?.into_value();
        Ok(Some(record.cursors).filter(|cursors| !cursors.is_empty()))
    }

    /// Every consumer, in name order.
    pub async fn list(&self) -> Result<Vec<(String, Cursors)>> {
        let loads = stream::iter(self.store.list(FOLDER).await?).map(|listed| async move {
            let name = listed.key.trim_start_matches(FOLDER).to_owned();
            Ok(self.load(&name).await?.map(|cursors| (name, cursors)))
        });
        let loaded: Result<Vec<_>> = loads.buffered(PARALLEL_READS).try_collect().await;
        Ok(loaded?.into_iter().flatten().collect())
    }

    /// Forgets a consumer, and tells whether there was one. A later save makes it anew.
    pub async fn remove(&self, name: &str) -> Result<bool> {
        in_time(async {
            let mut cell = Cell::<Record>::read(&self.store, key(name)?).await?;
            if cell.value().cursors.is_empty() {
                return Ok(false);
            }
            let removals = cell.value().removals;
            let remove = |record: &mut Record| {
                if record.removals == removals {
                    *record = Record { removals: removals + 1, cursors: Cursors::new() };
                }
                true
            };
            cell.update(remove).await
        })
        .await
    }

    async fn write_batches(self, key: String) {
        loop {
            let mut batch = self.take_waiting(&key);
            let verdicts = in_time(self.write_batch(&key, &mut batch)).await;
            for (index, save) in batch.into_iter().enumerate() {
                let verdict =
                    verdicts.as_ref().map_err(Error::clone).and_then(|v| v[index].clone());
                let _ = save.done.send(verdict);
            }
            let mut waiting = self.waiting.lock();
            if waiting[&key].is_empty() {
                waiting.remove(&key);
                return;
            }
        }
    }

    /// Saves that arrive before the write starts join the batch.
    async fn write_batch(&self, key: &str, batch: &mut Vec<Save>) -> Result<Vec<Result<()>>> {
        let merge = |record: &mut Record| {
            batch.extend(self.take_waiting(key));
            Vec::from_iter(batch.iter().map(|save| record.advance(&save.cursors)))
        };
        let mut cell = Cell::read(&self.store, key.into()).await?;
        let merged = cell.update(merge).await?;
        let lost = self.defend(key, cell.value(), batch).await?;
        let verdict = |(merged, save): (Result<()>, &Save)| {
            let oldest = save.cursors.keys().find_map(|volume| lost.get(volume));
            merged.and(oldest.map_or(Ok(()), |&oldest| Err(Error::Expired { oldest })))
        };
        Ok(merged.into_iter().zip(&*batch).map(verdict).collect())
    }

    /// Defends the batch's cursors, as `record` has them. Gives those that retention has passed.
    async fn defend(&self, key: &str, record: &Record, batch: &[Save]) -> Result<Oldest> {
        let known = self.defended.lock().remove(key);
        let mut volumes =
            known.filter(|known| known.removals == record.removals).unwrap_or_default().volumes;
        let saved = batch.iter().flat_map(|save| save.cursors.keys());
        let new = saved.filter(|volume| !volumes.contains(*volume));
        let new: Cursors =
            new.filter_map(|volume| Some((volume.clone(), *record.cursors.get(volume)?))).collect();
        let lost = expiry::defend(&self.store, &new).await?;
        volumes.extend(new.into_keys().filter(|volume| !lost.contains_key(volume)));
        self.defended.lock().insert(key.into(), Defended { removals: record.removals, volumes });
        Ok(lost)
    }

    fn take_waiting(&self, key: &str) -> Vec<Save> {
        self.waiting.lock().get_mut(key).map(std::mem::take).unwrap_or_default()
    }
}

/// A consumer's name follows the rule for a volume's.
fn key(name: &str) -> Result<String> {
    name.parse::<VolumeName>().map(|name| format!("{FOLDER}{name}"))
}

async fn in_time<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(REQUEST_TIME_MAX, work).await.unwrap_or_else(|_| Err(too_slow()))
}

fn too_slow() -> Error {
    Error::Unavailable(
        "the consumer could not be written in time: the object store is slow, or many nodes write \
         this consumer at once; try again"
            .into(),
    )
}
