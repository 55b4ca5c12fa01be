//! Reads all consumers, but only those that have changed since the last time.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_bucket::{Listed, Store, Version};
use fencepost_core::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Standing, cell::Value, record::Record};

pub const FOLDER: &str = "consumers/";
/// As many as the store runs in the background. 6,000 consumers then take 94 round trips.
const PARALLEL_READS: usize = 64;
/// The rest that a read earns. Who waits for it makes at most 500 reads a second on average.
const REST_PER_READ: Duration = Duration::from_millis(2);
/// A page of a listing has 1,000 entries and costs as much as a dozen reads.
const ENTRIES_PER_READ: usize = 80;
/// So much rest may be owed, which lets a store with few consumers never wait.
const REST_OWED_MAX: Duration = Duration::from_secs(1);

/// Every consumer, in name order.
pub type Roll = Vec<(String, Arc<Standing>)>;

#[derive(Default)]
pub struct Census {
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
}

struct Object {
    /// From the listing before it was read. No two writes are alike, so while listings give this
    /// version the object has not changed.
    version: Option<Version>,
    /// `None` for a consumer that was removed.
    standing: Option<Arc<Standing>>,
}

impl Census {
    /// It has every save that was acknowledged before the call. Callers that wait for one count
    /// share the next, and one that gives up leaves what it has read to the others.
    pub async fn take(&self, store: &Store) -> Result<Roll> {
        let too_early = self.started.load(SeqCst);
        let mut known = self.known.lock().await;
        if known.count <= too_early {
            let count = self.started.fetch_add(1, SeqCst) + 1;
            self.refresh(store, &mut known.objects).await?;
            known.count = count;
        }
        let entry = |(key, object): (&String, &Object)| {
            Some((key[FOLDER.len()..].to_owned(), object.standing.clone()?))
        };
        Ok(known.objects.iter().filter_map(entry).collect())
    }

    /// How long work that can wait should wait before it takes a count.
    pub fn rest(&self) -> Option<Duration> {
        self.rested_at.lock().as_ref()?.checked_duration_since(Instant::now() + REST_OWED_MAX)
    }

    async fn refresh(&self, store: &Store, objects: &mut BTreeMap<String, Object>) -> Result<()> {
        let mut listed = store.list(FOLDER).await?;
        objects.retain(|key, _| listed.binary_search_by(|entry| entry.key.cmp(key)).is_ok());
        let listing_cost = listed.len() / ENTRIES_PER_READ;
        listed.retain(|Listed { key, version, .. }| {
            version.is_none() || objects.get(key).is_none_or(|known| known.version != *version)
        });
        self.owe_rest(listing_cost + listed.len());
        let reads = stream::iter(listed).map(|Listed { key, version, .. }| async move {
            let found = store.get_unhurried(&key).await?;
            let opened = found.map(|found| Record::open_stamped(&key, &found.bytes)).transpose()?;
            let record = opened.map(|stamped| stamped.value).unwrap_or_default();
            Result::Ok((key, Object { version, standing: record.into_standing().map(Arc::new) }))
        });
        let mut reads = reads.buffer_unordered(PARALLEL_READS);
        while let Some((key, object)) = reads.try_next().await? {
            objects.insert(key, object);
        }
        Ok(())
    }

    fn owe_rest(&self, reads: usize) {
        let (mut rested_at, now) = (self.rested_at.lock(), Instant::now());
        *rested_at = Some(rested_at.map_or(now, |at| at.max(now)) + REST_PER_READ * reads as u32);
    }
}
