//! Notices that the prefix has been copied, or put back from a copy.
//!
//! A consumer's cursors go back with the bucket, so nothing in the objects' bytes can show that it
//! has handled commits which the copy lacks. But the store dates each object itself, and a tool that
//! copies one gets a new date. So `lineage` names a witness, an object that is never written again,
//! together with its `Last-Modified`. If the witness is gone or has another date, the prefix is a copy,
//! and every consumer is refused until an operator confirms that it may go on.
//!
//! Each node replaces the witness when it starts. A tool that copies only what differs must then
//! write the copy's witness again too.

use fencepost_bucket::Store;
use fencepost_core::{Error, Result, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::cell::{Cell, Value};
use crate::turn::Turn;

const KEY: &str = "lineage";
const WITNESSES: &str = "witnesses/";
/// Has a key for each copying that has been confirmed for all consumers.
const COPYINGS: &str = "copyings/";

/// Tells one copying of the prefix from any other, so that a confirmation covers no later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyId(u64);

impl CopyId {
    /// Every copying that has led to this prefix, with `None` for one that no node has noticed yet.
    /// It writes nothing.
    pub async fn all(store: &Store) -> Result<Vec<Option<Self>>> {
        let read = async || match Cell::<Record>::read(store, KEY.into()).await {
            Err(Error::Damaged { .. }) => Ok(None),
            cell => cell.map(|cell| Some(cell.into_value())),
        };
        let (unconfirmed, is_unnoticed) = loop {
            let Some(record) = read().await? else { break (None, true) };
            let is_copy = record.is_copy(store).await?;
            // A node that has just started may have replaced the witness.
            if !is_copy || read().await?.as_ref() == Some(&record) {
                break (record.unconfirmed, is_copy);
            }
        };
        let parse = |key: &str| u64::from_str_radix(key.strip_prefix(COPYINGS)?, 16).ok().map(Self);
        let listed = store.list(COPYINGS).await?;
        let confirmed = listed.iter().filter_map(|object| parse(&object.key));
        let noticed = confirmed.filter(|id| Some(*id) != unconfirmed).chain(unconfirmed);
        Ok(noticed.map(Some).chain(is_unnoticed.then_some(None)).collect())
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// Its key and its date. `None` until a node has started.
    witness: Option<(String, Timestamp)>,
    /// The last copying, until it has been confirmed for all consumers.
    unconfirmed: Option<CopyId>,
}

impl Value for Record {
    const KIND: [u8; 4] = *b"FPLI";
}

impl Record {
    fn copied(store: &Store) -> Self {
        Self { witness: None, unconfirmed: Some(CopyId(store.host().random())) }
    }

    /// Whether the witness is gone, or has another date.
    async fn is_copy(&self, store: &Store) -> Result<bool> {
        let Some((key, modified)) = &self.witness else { return Ok(false) };
        Ok(date(store, key).await? != Some(*modified))
    }

    /// Damage hides whether the prefix is a copy, so it counts as one.
    async fn read(store: &Store) -> Result<Cell<Self>> {
        match Cell::read(store, KEY.into()).await {
            Err(Error::Damaged { .. }) => Cell::mend(store, KEY, Self::copied(store)).await?,
            cell => return cell,
        }
        Cell::read(store, KEY.into()).await
    }
}

/// A witness's key and date.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Witness(String, Timestamp);

impl Witness {
    /// The one that `lineage` names, if any.
    pub async fn current(store: &Store) -> Result<Option<Self>> {
        match Cell::<Record>::read(store, KEY.into()).await {
            Err(Error::Damaged { .. }) => Ok(None),
            cell => Ok(cell?.into_value().witness.map(|(key, date)| Self(key, date))),
        }
    }

    /// Has the prefix count as a copy if this is a witness that was `replaced`, or is older than that.
    pub async fn remove_unless_after(&self, store: &Store, replaced: &Self) -> Result<()> {
        let ((line, count), (its_line, its_count)) = (place(&self.0), place(&replaced.0));
        let is_later = if line == its_line { count > its_count } else { self.1 >= replaced.1 };
        if !is_later {
            store.delete(std::slice::from_ref(&self.0)).await?;
        }
        Ok(())
    }
}

/// A witness's line, which each copying ends, and how many came before it there. Unlike its date, that
/// keeps its order if the store's clock is set back.
fn place(key: &str) -> (&str, u64) {
    let mut parts = key.split('-');
    (parts.next().unwrap_or(key), parts.next().and_then(|count| count.parse().ok()).unwrap_or(0))
}

/// Marks a prefix as a copy, for a tool that has brought no witness along. That may have been paused,
/// so a prefix on which a node has started stays as it is.
pub async fn mark_copied(store: &Store) -> Result<()> {
    let copied = Record::copied(store);
    let mark = |record: &mut Record| {
        if *record == Record::default() {
            *record = copied.clone();
        }
    };
    Record::read(store).await?.update(mark).await
}

/// Marks a prefix as put back, for a tool that gives up commits in place. No node may be running.
pub async fn mark_put_back(store: &Store) -> Result<()> {
    let Record { unconfirmed, .. } = Record::copied(store);
    Record::read(store).await?.update(|record| record.unconfirmed = unconfirmed).await
}

/// What one node knows of the last copying. A prefix is only put back while no node runs.
#[derive(Default)]
pub struct Lineage(OnceCell<Mutex<Option<CopyId>>>);

impl Lineage {
    /// The copying that still needs a confirmation, unless it is `confirmed`. After the first call,
    /// this reads the bucket only if there seems to be one.
    pub async fn unconfirmed(
        &self,
        store: &Store,
        confirmed: Option<CopyId>,
    ) -> Result<Option<CopyId>> {
        let known = self.0.get_or_try_init(async || inspect(store).await.map(Mutex::new)).await?;
        let is_open = |copy: &CopyId| Some(*copy) != confirmed;
        if known.lock().filter(is_open).is_none() {
            return Ok(None);
        }
        let stored = Record::read(store).await?.value().unconfirmed;
        *known.lock() = stored;
        Ok(stored.filter(is_open))
    }

    /// Lets every consumer go on, those that do not exist yet included.
    pub async fn confirm_all(&self, store: &Store) -> Result<()> {
        // First, or this node could find out only afterwards that the prefix is a copy.
        self.unconfirmed(store, None).await?;
        let mut cell = Record::read(store).await?;
        if let Some(CopyId(id)) = cell.value().unconfirmed {
            let text = "By this key, a backup tells this copy of the cluster from others.\n";
            store.create(&format!("{COPYINGS}{id:016x}"), text.into()).await?;
        }
        cell.update(|record| record.unconfirmed = None).await
    }
}

async fn date(store: &Store, key: &str) -> Result<Option<Timestamp>> {
    Ok(store.get(key).await?.map(|found| found.modified))
}

/// Checks the witness and replaces it. Many nodes may do so at once: the first one's verdict counts.
async fn inspect(store: &Store) -> Result<Option<CopyId>> {
    let mut cell = Record::read(store).await?;
    let old = cell.value().witness.clone();
    let is_copy = cell.value().is_copy(store).await?;
    // Whoever made one of these has read `lineage` already, so only they or this node can change it.
    let stale = Vec::from_iter(store.list(WITNESSES).await?.into_iter().map(|listed| listed.key));
    let nonce = store.host().random();
    let key = match old.as_ref().filter(|_| !is_copy).map(|(key, _)| place(key)) {
        Some((line, count)) => format!("{line}-{}-{nonce:016x}", count.saturating_add(1)),
        None => format!("{WITNESSES}{nonce:016x}"),
    };
    store.create(&key, "Its date shows whether this prefix has been copied.\n".into()).await?;
    // If it is gone, another node has come first, and the change below is never made.
    let new = date(store, &key).await?.map(|modified| (key.clone(), modified));
    let is_replaced = |record: &Record, _| (record.witness != old).then_some(());
    let replace = |record: &mut Record| {
        record.witness = new.clone();
        record.unconfirmed = is_copy.then_some(CopyId(nonce)).or(record.unconfirmed);
    };
    // A write whose answer was lost can look like a lost race, so only the record tells who won.
    _ = cell.update_in_turn(&mut Turn::default(), None, &(), is_replaced, replace).await?;
    let has_won = new.is_some() && cell.value().witness == new;
    let (needless, deleter) = (if has_won { stale } else { vec![key] }, store.clone());
    store.host().detach(async move { drop(deleter.delete(&needless).await) });
    Ok(cell.value().unconfirmed)
}
