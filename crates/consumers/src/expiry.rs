//! Decides a race between a pass of retention and a new cursor, through one object for each shard.
//!
//! A pass announces what it would drop, reads the cursors, and then makes its announcement final by
//! compare-and-swap. A save writes its cursors, and then reads the announcement. So at least one
//! sees the other: the pass gives up, the save cancels it, or the save comes too late and is refused.
//! A change of the retention meets a pass in the same way.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{collections::BTreeMap, sync::Arc};

use fencepost_bucket::{Store, envelope::Stored};
use fencepost_core::{Error, Lsn, Result, Shard, VolumeName};
use fencepost_history::Periods;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::{
    Consumers, Cursors,
    cell::{Cell, Stamped, Value},
    retention::{horizon_in, retention},
};

/// For each volume, the oldest LSN that stays readable.
pub type Oldest = BTreeMap<VolumeName, Lsn>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Expiry {
    /// Only rises, and never past an acknowledged cursor. No history goes before it is in here.
    expired: Oldest,
    announced: Option<Pass>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Pass {
    /// Tells a cancelled pass from an equal one that was announced since.
    nonce: u64,
    oldest: Oldest,
}

impl Value for Expiry {
    const KIND: [u8; 4] = *b"FPEX";
}

impl Expiry {
    async fn read(store: &Store, shard: Shard) -> Result<Cell<Self>> {
        Cell::read(store, format!("expiry/{shard}")).await
    }

    fn covers(&self, oldest: &Oldest) -> bool {
        oldest.iter().all(|(volume, lsn)| self.expired.get(volume) >= Some(lsn))
    }

    fn threatens(&self, cursors: &Cursors) -> bool {
        self.announced.as_ref().is_some_and(|pass| passed(&pass.oldest, cursors).next().is_some())
    }
}

/// Asks leave to drop a shard's history before `oldest`, which has outlived `periods`. On `false` or
/// an error, all of it must stay.
pub async fn expire(
    consumers: &Consumers,
    shard: Shard,
    oldest: Oldest,
    periods: &Periods,
) -> Result<bool> {
    let store = consumers.store();
    let mut cell = Expiry::read(store, shard).await?;
    let has_not_grown = |now: &Periods, oldest: &Oldest| {
        let both = |(volume, &lsn)| now.before(volume, lsn).zip(periods.before(volume, lsn));
        oldest.iter().map(both).all(|both| both.is_some_and(|(now, was)| now <= was))
    };
    if cell.value().covers(&oldest) {
        return Ok(has_not_grown(&retention(store).await?, &oldest));
    }
    let pass = Pass { nonce: store.host().random(), oldest };
    cell.update(|expiry| expiry.announced = Some(pass.clone())).await?;
    let horizon = horizon_in(consumers, [shard].into_iter().collect()).await?;
    let is_clear = has_not_grown(&horizon.periods, &pass.oldest)
        && pass
            .oldest
            .iter()
            .all(|(volume, &lsn)| horizon.cursor(volume).is_none_or(|it| it >= lsn));
    let conclude = |expiry: &mut Expiry| {
        if expiry.announced.take_if(|announced| *announced == pass).is_some() && is_clear {
            for (volume, &lsn) in &pass.oldest {
                let expired = expiry.expired.entry(volume.clone()).or_default();
                *expired = lsn.max(*expired);
            }
        }
        expiry.covers(&pass.oldest)
    };
    cell.update(conclude).await
}

/// The LSN below which a volume's history may be gone at any time. It only rises.
pub async fn may_expire_before(store: &Store, volume: &VolumeName) -> Result<Lsn> {
    let expiry = Expiry::read(store, volume.shard()).await?.into_value();
    Ok(expiry.expired.get(volume).copied().unwrap_or_default())
}

/// What has expired between two copies of a shard's object. An earlier one that cannot be read counts
/// as none.
pub fn newly_expired(key: &str, earlier: Option<&[u8]>, later: &[u8]) -> Result<Oldest> {
    let expired = |bytes| Stamped::<Expiry>::open(key, bytes).map(|it| it.value.expired);
    let (known, mut new) =
        (earlier.and_then(|it| expired(it).ok()).unwrap_or_default(), expired(later)?);
    new.retain(|volume, lsn| known.get(volume).copied().unwrap_or_default() < *lsn);
    Ok(new)
}

/// What a node's saves have read of each shard's object.
pub(crate) struct Defence([Watch; Shard::COUNT]);

#[derive(Default)]
struct Watch {
    /// How many reads have started.
    started: AtomicU64,
    /// The last read that finished, with its number. Held during a read.
    last: Mutex<(u64, Arc<Expiry>)>,
}

impl Default for Defence {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Watch::default()))
    }
}

impl Defence {
    /// Makes sure that no pass overtakes `cursors`, which must be in the bucket already. Gives the
    /// volumes for which it is too late.
    pub async fn defend(&self, store: &Store, cursors: &Cursors) -> Result<Oldest> {
        let mut by_shard = BTreeMap::<Shard, Vec<_>>::new();
        for (volume, &cursor) in cursors {
            by_shard.entry(volume.shard()).or_default().push((volume.clone(), cursor));
        }
        let defences = by_shard.into_iter().map(async |(shard, cursors)| {
            let (mut seen, cursors) = (self.read(store, shard).await?, Cursors::from_iter(cursors));
            if seen.threatens(&cursors) {
                let cancel = |expiry: &mut Expiry| {
                    if expiry.threatens(&cursors) {
                        expiry.announced = None;
                    }
                };
                let mut cell = Expiry::read(store, shard).await?;
                cell.update(cancel).await?;
                seen = Arc::new(cell.into_value());
            }
            let lost = passed(&seen.expired, &cursors);
            Result::Ok(Vec::from_iter(lost.map(|(volume, oldest)| (volume.clone(), *oldest))))
        });
        Ok(try_join_all(defences).await?.into_iter().flatten().collect())
    }

    /// The object by a read that began after the call. Callers that wait for one read share the next.
    async fn read(&self, store: &Store, shard: Shard) -> Result<Arc<Expiry>> {
        let Watch { started, last } = &self.0[shard.index()];
        let too_early = started.load(SeqCst);
        let mut last = last.lock().await;
        if last.0 <= too_early {
            let number = started.fetch_add(1, SeqCst) + 1;
            *last = (number, Arc::new(Expiry::read(store, shard).await?.into_value()));
        }
        Ok(last.1.clone())
    }
}

/// Cancels every pass that may have read the retention before it changed.
pub(crate) async fn cancel_passes(store: &Store) -> Result<()> {
    let cancel = async |shard| {
        match Expiry::read(store, shard).await {
            Ok(mut cell) if cell.value().announced.is_some() => {
                cell.update(|expiry| expiry.announced = None).await
            }
            // No pass gets past an object that is damaged.
            Ok(_) | Err(Error::Damaged { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    };
    try_join_all(Shard::all().map(cancel)).await.map(drop)
}

/// Reads every shard's object, and fails if one is damaged.
pub async fn check_expiry(store: &Store) -> Result<()> {
    try_join_all(Shard::all().map(|shard| Expiry::read(store, shard))).await.map(drop)
}

/// The entries of `oldest` that are beyond a cursor.
fn passed<'a>(
    oldest: &'a Oldest,
    cursors: &'a Cursors,
) -> impl Iterator<Item = (&'a VolumeName, &'a Lsn)> {
    oldest.iter().filter(|(volume, lsn)| cursors.get(*volume).is_some_and(|cursor| cursor < *lsn))
}
