//! How long history is kept, and so what compaction may drop.

use std::time::Duration;

use fencepost_bucket::{Store, envelope::Stored};
use fencepost_core::{Error, Result, Timestamp};
use fencepost_history::Horizon;
use serde::{Deserialize, Serialize};

use crate::{
    Consumers,
    cell::{Cell, Value},
    expiry::cancel_passes,
};

const KEY: &str = "retention";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Retention(Option<Duration>);

impl Stored for Retention {
    const KIND: [u8; 4] = *b"FPRE";
}

impl Value for Retention {}

/// How long history is kept. `None`, the default, is for ever.
pub async fn retention(store: &Store) -> Result<Option<Duration>> {
    Ok(Cell::<Retention>::read(store, KEY.into()).await?.value().0)
}

/// Sets [`retention`] for the whole store, and stops every pass that has not been decided yet.
pub async fn set_retention(store: &Store, keep: Option<Duration>) -> Result<()> {
    match Cell::read(store, KEY.into()).await {
        Err(Error::Damaged { .. }) => Cell::mend(store, KEY, Retention(keep)).await?,
        cell => cell?.update(|retention| *retention = Retention(keep)).await?,
    }
    cancel_passes(store).await
}

/// What may expire now: commits older than the retention that every named consumer has handled.
///
/// If any consumer cannot be read this fails, and the caller must let nothing expire.
pub async fn horizon(consumers: &Consumers) -> Result<Horizon> {
    let store = consumers.store();
    let Some(keep) = retention(store).await? else { return Ok(Horizon::default()) };
    let mut horizon = Horizon { keep, ..Horizon::default() };
    let keep_us = u64::try_from(keep.as_micros()).unwrap_or(u64::MAX);
    horizon.before = Some(Timestamp(store.host().now().0.saturating_sub(keep_us)));
    for (_, standing) in consumers.list().await? {
        for (volume, &cursor) in &standing.cursors {
            let lowest = horizon.keep_after.entry(volume.clone()).or_insert(cursor);
            *lowest = cursor.min(*lowest);
        }
    }
    Ok(horizon)
}
