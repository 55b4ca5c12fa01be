//! Shows that a lane has had a later manifest than the one that is stored.
//!
//! An older manifest does no harm until something is done that it does not know of: slots or segments
//! are deleted, or shards move. So that is when a lane records its manifest's counter a second time.

use fencepost_bucket::{Condition, Race, Store, envelope::Stored};
use fencepost_core::{Lane, Result};
use serde::{Deserialize, Serialize};

/// Counters that a lane's manifest has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// A manifest before this one may lead to objects that are gone, so it needs an audit.
    pub acted_on: u64,
    /// A manifest before this one lacks shards that the lane has served, so it is damaged.
    pub adopted: u64,
}

impl Stored for Watermark {
    const KIND: [u8; 4] = *b"FPWM";
}

impl Watermark {
    /// It sorts before the manifest's key, so a copy that goes in order has no later one.
    pub fn key(lane: Lane) -> String {
        format!("lanes/{lane}/counter")
    }

    /// One that is missing or cannot be read shows nothing.
    pub async fn load(store: &Store, lane: Lane) -> Self {
        store.load(&Self::key(lane)).await.ok().flatten().map(|(it, _)| it).unwrap_or_default()
    }

    /// Makes the stored counters at least these.
    pub async fn raise(self, store: &Store, lane: Lane) -> Result<()> {
        let key = Self::key(lane);
        let mut found = store.get(&key).await?;
        loop {
            let old = found.as_ref().and_then(|it| Self::open(&key, &it.bytes).ok());
            let Self { acted_on, adopted } = old.unwrap_or_default();
            let new =
                Self { acted_on: acted_on.max(self.acted_on), adopted: adopted.max(self.adopted) };
            if Some(new) == old {
                return Ok(());
            }
            let condition = found.map_or(Condition::Absent, |it| Condition::Is(it.version));
            match store.put(&key, new.seal(), condition).await? {
                Race::Won(_) => return Ok(()),
                Race::Lost(other) => found = Some(other),
            }
        }
    }
}
