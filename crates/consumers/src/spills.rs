//! Stores, reads and deletes the objects that hold [large consumers' cursors](crate::record::spilled).
//!
//! A spill is stored before the record that names it, and is never changed. Its key has that record's
//! edition. So once the record has reached the edition and does not name the spill, no record ever
//! will, and it can be deleted without regard to any clock. `model/src/spills.rs` checks this.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_bucket::Store;
use fencepost_bucket::envelope::{self, Stored, written_format};
use fencepost_core::{Error, Result, Shard, Share};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

use crate::cell::{Annex, Stamped, Value};
use crate::census::FOLDER;
use crate::record::spilled::{Spill, SpillId, Spilled};
use crate::record::{CURSORS_MAX, Record, SPILLS_FORMAT};

/// Where all consumers' spills are.
pub const SPILLS: &str = "cursors/";
/// A record that has spills keeps at most so many cursors. With a million volumes, of which a thousand
/// move each second, its own bytes and those of the spills are then about equal.
pub const RECENT_MAX: usize = 1 << 14;
/// A record has no spills until it has more cursors than this.
///
/// With [`RECENT_MAX`] here, a consumer of 100,000 volumes would write a fifth of the bytes. That is off
/// until spills have had their independent check, so only consumers that were refused before use them.
/// Turn it on after that check. See `journal/cursors-by-shard.md`.
pub const UNSPILLED_MAX: usize = CURSORS_MAX;

/// Reads and writes spills, and keeps those that were used last.
pub struct Spills {
    unspilled_max: usize,
    bytes_max: usize,
    kept: Mutex<Kept>,
}

type ByShard = BTreeMap<Shard, (SpillId, Arc<Spill>)>;

#[derive(Default)]
struct Kept {
    uses: u64,
    /// By the consumer's key, with the number of its last use.
    consumers: BTreeMap<String, (u64, ByShard)>,
}

impl Spills {
    pub fn new(unspilled_max: usize, bytes_max: usize) -> Self {
        Self { unspilled_max, bytes_max, kept: Mutex::default() }
    }

    pub fn with_unspilled_max(&self, unspilled_max: usize) -> Self {
        Self::new(unspilled_max, self.bytes_max)
    }

    /// Loads the record's spills in these shards. Gives the key of one that is not there, if any.
    pub async fn load_in(
        &self,
        store: &Store,
        key: &str,
        spilled: &mut Spilled,
        shards: Share,
    ) -> Result<Option<String>> {
        if spilled.ids.is_empty() {
            return Ok(None);
        }
        let kept = self.kept.lock().consumers.get(key).cloned().unwrap_or_default().1;
        let is_wanted = |(shard, _): &(&Shard, _)| shards.has(**shard);
        let loads = spilled.ids.iter().filter(is_wanted).map(|(&shard, &id)| {
            let known = kept.get(&shard).filter(|(known, _)| *known == id).cloned();
            async move {
                let spill = match known {
                    Some((_, spill)) => Some(spill),
                    None => store.load(&spill_key(key, shard, id)).await?.map(|it| Arc::new(it.0)),
                };
                // At once, so that a caller who runs out of time leaves it to the next.
                spill.iter().for_each(|spill| self.keep(key, shard, id, spill));
                Result::Ok((shard, id, spill))
            }
        });
        for loaded in join_all(Vec::from_iter(loads)).await {
            match loaded? {
                (shard, _, Some(spill)) => _ = spilled.loaded.insert(shard, spill),
                (shard, id, None) => return Ok(Some(spill_key(key, shard, id))),
            }
        }
        Ok(None)
    }

    /// The consumer that was used last stays, however large it is.
    fn keep(&self, key: &str, shard: Shard, id: SpillId, spill: &Arc<Spill>) {
        let Kept { uses, consumers } = &mut *self.kept.lock();
        *uses += 1;
        let (used, own) = consumers.entry(key.into()).or_default();
        *used = *uses;
        if own.insert(shard, (id, spill.clone())).is_some_and(|(old, _)| old == id) {
            return;
        }
        loop {
            let all = consumers.values().flat_map(|(_, own)| own.values());
            if consumers.len() == 1 || all.map(|it| it.1.bytes()).sum::<usize>() <= self.bytes_max {
                return;
            }
            let oldest = consumers.values().map(|(used, _)| *used).min();
            consumers.retain(|_, (used, _)| Some(*used) != oldest);
        }
    }

    /// Deletes, in the background, the spills that neither this stored record nor a later one names.
    pub fn sweep(&self, store: &Store, key: &str, Spilled { edition, ids, .. }: &Spilled) {
        if ids.is_empty() {
            self.kept.lock().consumers.remove(key);
        }
        let named = Vec::from_iter(ids.iter().map(|(&shard, &id)| spill_key(key, shard, id)));
        let (deleter, folder, edition) = (store.clone(), folder(key), *edition);
        store.host().detach(async move {
            let is_dead = |key: &String| {
                let its = key.get(folder.len()..).and_then(|name| name.split('-').next());
                let its = its.and_then(|digits| digits.parse::<u64>().ok());
                its.is_some_and(|its| its <= edition) && !named.contains(key)
            };
            // The next sweep makes up for one that fails.
            let listed = deleter.list(&folder).await.unwrap_or_default();
            let dead = Vec::from_iter(listed.into_iter().map(|it| it.key).filter(is_dead));
            drop(deleter.delete(&dead).await);
        });
    }
}

impl Annex<Record> for Spills {
    async fn load(&self, store: &Store, key: &str, record: &mut Record) -> Result<Option<String>> {
        self.load_in(store, key, &mut record.spilled, Share::ALL).await
    }

    async fn store(&self, store: &Store, key: &str, record: &mut Record) -> Result<()> {
        let kept = RECENT_MAX.min(self.unspilled_max);
        let most = if record.spilled.ids.is_empty() { self.unspilled_max } else { kept };
        if record.recent_count() <= most || written_format() < SPILLS_FORMAT {
            return Ok(());
        }
        let spills = record.take_fullest(kept);
        record.spilled.edition += 1;
        let id = SpillId { edition: record.spilled.edition, nonce: store.host().random() };
        let puts = spills.iter().map(|(&shard, spill)| async move {
            // Sealing all at once would keep the thread for long.
            tokio::task::yield_now().await;
            store.create(&spill_key(key, shard, id), spill.seal()).await
        });
        try_join_all(Vec::from_iter(puts)).await?;
        for (shard, spill) in spills {
            record.spilled.ids.insert(shard, id);
            record.spilled.loaded.insert(shard, spill.into());
        }
        Ok(())
    }

    fn replaced(&self, store: &Store, key: &str, old: &Record, Record { spilled, .. }: &Record) {
        if old.spilled != *spilled {
            spilled.all().for_each(|(shard, it)| self.keep(key, shard, spilled.ids[&shard], it));
            self.sweep(store, key, spilled);
        }
    }
}

/// The keys of the objects without which this object of a consumer is not whole.
///
/// One that is missing has been replaced, unless the consumer still names it when it is read again.
pub fn spill_keys(key: &str, bytes: &[u8]) -> Result<Vec<String>> {
    if !bytes.starts_with(&Record::KIND) || envelope::version(key, bytes)? < SPILLS_FORMAT {
        return Ok(Vec::new());
    }
    let ids = Stamped::<Record>::open(key, bytes)?.value.spilled.ids;
    Ok(ids.into_iter().map(|(shard, id)| spill_key(key, shard, id)).collect())
}

/// The error for such an object.
pub fn missing_spill(key: &str) -> Error {
    Error::damaged(key, "it is missing, and its consumer names it")
}

fn folder(key: &str) -> String {
    format!("{SPILLS}{}/", &key[FOLDER.len()..])
}

pub(crate) fn spill_key(key: &str, shard: Shard, SpillId { edition, nonce }: SpillId) -> String {
    format!("{}{edition}-{nonce:016x}-{shard}", folder(key))
}
