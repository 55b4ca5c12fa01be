//! Reads all consumers, but only those that have changed since the last time.
//!
//! It keeps as many as it has memory for. The others are read whenever they are needed.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_bucket::{Listed, Store, Version};
use fencepost_core::{Error, Result};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::packed::{NameLists, Packed};
use crate::{cell::Cell, room::Room, spills::Spills};

/// Where all consumers' records are.
pub const FOLDER: &str = "consumers/";
/// As many as the store runs in the background. 6,000 consumers then take 94 round trips.
const PARALLEL_READS: usize = 64;
/// Their objects together.
const READ_BYTES_MAX: usize = 16 << 20;
/// The rest that a read earns. Who waits for it makes at most 500 reads a second on average.
const REST_PER_READ: Duration = Duration::from_millis(2);
/// A page of a listing has 1,000 entries and costs as much as a dozen reads.
const ENTRIES_PER_READ: usize = 80;
/// So much rest may be owed, which lets a store with few consumers never wait.
const REST_OWED_MAX: Duration = Duration::from_secs(1);

/// Consumers, by their names.
pub type Roll = Vec<(String, Arc<Packed>)>;

pub struct Census {
    bytes_max: usize,
    reads: Room,
    spills: Arc<Spills>,
    /// How many counts have started.
    started: AtomicU64,
    /// Held during a count.
    known: tokio::sync::Mutex<Known>,
    rested_at: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Known {
    /// The last count that finished.
    count: u64,
    /// By key.
    objects: BTreeMap<String, Object>,
    names: NameLists,
    /// Those for which there was no room, and those that are damaged.
    others: Vec<Listed>,
}

struct Object {
    /// From the listing before it was read. No two writes are alike, so while listings give this
    /// version the object has not changed.
    version: Option<Version>,
    /// `None` for a consumer that was removed.
    standing: Option<Arc<Packed>>,
}

impl Census {
    pub fn new(bytes_max: usize, spills: Arc<Spills>) -> Self {
        let (started, known, rested_at) = Default::default();
        Self { bytes_max, reads: Room::new(READ_BYTES_MAX), spills, started, known, rested_at }
    }

    /// The consumers that it keeps, in name order, and the objects of the others.
    ///
    /// It has every save that was acknowledged before the call. Callers that wait for one count
    /// share the next, and one that gives up leaves what it has read to the others.
    pub async fn take(&self, store: &Store) -> Result<(Roll, Vec<Listed>)> {
        let too_early = self.started.load(SeqCst);
        let mut known = self.known.lock().await;
        if known.count <= too_early {
            let count = self.started.fetch_add(1, SeqCst) + 1;
            known.count = 0;
            self.refresh(store, &mut known).await?;
            known.count = count;
        }
        let entry = |(key, object): (&String, &Object)| {
            Some((key[FOLDER.len()..].to_owned(), object.standing.clone()?))
        };
        Ok((known.objects.iter().filter_map(entry).collect(), known.others.clone()))
    }

    /// How long work that can wait should wait before it takes a count.
    pub fn rest(&self) -> Option<Duration> {
        self.rested_at.lock().as_ref()?.checked_duration_since(Instant::now() + REST_OWED_MAX)
    }

    async fn refresh(&self, store: &Store, known: &mut Known) -> Result<()> {
        let Known { objects, names, others, .. } = known;
        let mut listed = store.list(FOLDER).await?;
        objects.retain(|key, Object { version, .. }| {
            let found = listed.binary_search_by(|entry| entry.key.cmp(key));
            version.is_some() && found.is_ok_and(|place| listed[place].version == *version)
        });
        names.retain(|list| Arc::strong_count(list) > 1);
        let listing_cost = listed.len() / ENTRIES_PER_READ;
        listed.retain(|entry| !objects.contains_key(&entry.key));
        self.owe_rest(listing_cost + listed.len());
        let kept = objects.values().flat_map(|it| &it.standing).map(|it| it.own_bytes());
        let mut bytes: usize = kept.chain(names.iter().map(|list| list.len())).sum();
        let mut reads = self.read(store, listed.clone());
        while bytes < self.bytes_max
            && let Some(read) = reads.next().await
        {
            // One that is damaged stays among the others, and fails only those who read it.
            if matches!(read, Err(Error::Damaged { .. })) {
                continue;
            }
            let (Listed { key, version, .. }, mut standing) = read?;
            bytes += standing.as_mut().map_or(0, |it| it.share_names(names) + it.own_bytes());
            objects.insert(key, Object { version, standing: standing.map(Arc::new) });
        }
        listed.retain(|entry| !objects.contains_key(&entry.key));
        *others = listed;
        Ok(())
    }

    /// An error for each of these objects that is damaged, and then the consumers of the others.
    pub async fn roll(&self, store: &Store, objects: Vec<Listed>) -> Vec<Result<Roll>> {
        let (mut reads, mut roll, mut parts) = (self.read(store, objects), Roll::new(), Vec::new());
        while let Some(read) = reads.next().await {
            match read {
                Ok((Listed { key, .. }, standing)) => {
                    roll.extend(standing.map(|it| (key[FOLDER.len()..].into(), Arc::new(it))));
                }
                Err(error @ Error::Damaged { .. }) => parts.push(Err(error)),
                Err(error) => return vec![Err(error)],
            }
        }
        parts.push(Ok(roll));
        parts
    }

    /// Each object with its consumer, unless that was removed.
    pub fn read<'a>(
        &'a self,
        store: &'a Store,
        objects: Vec<Listed>,
    ) -> impl Stream<Item = Result<(Listed, Option<Packed>)>> + Send + Unpin + 'a {
        let reads = stream::iter(objects).map(move |object| async move {
            let _room = self.reads.take(object.size_bytes as usize).await;
            let found = store.get_unhurried(&object.key).await?;
            let mut cell = Cell::of(store, object.key.clone(), found)?;
            cell.fill(&*self.spills).await?;
            Ok((object, cell.into_value().into_packed()))
        });
        reads.buffer_unordered(PARALLEL_READS)
    }

    fn owe_rest(&self, reads: usize) {
        let (mut rested_at, now) = (self.rested_at.lock(), Instant::now());
        *rested_at = Some(rested_at.map_or(now, |at| at.max(now)) + REST_PER_READ * reads as u32);
    }
}
