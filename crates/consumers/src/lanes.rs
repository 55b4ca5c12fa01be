//! What the planner of lanes is told, and what it has learned. Neither affects any answer.

use std::num::{NonZeroU8, NonZeroU32};

use fencepost_bucket::Store;
use fencepost_core::{Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::cell::{Cell, Value};

const KEY: &str = "plan";

/// The lanes' settings for the whole store. One that is `None` is left to the planner's node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LanePlan {
    /// The commits a second for which one lane is planned.
    pub lane_rate: Option<NonZeroU32>,
    /// The fewest lanes, however low the load.
    pub min_lanes: Option<NonZeroU8>,
    /// The bytes a second that a hub's link carries, and when that was set.
    pub hub_bytes_per_s: Option<(u64, Timestamp)>,
    /// The addresses of the hubs that have been slower than the others, each with when.
    pub shunned: Vec<(String, Timestamp)>,
}

impl Value for LanePlan {
    const KIND: [u8; 4] = *b"FPPL";
}

impl LanePlan {
    /// Reads it. A store that has none has the default.
    pub async fn read(store: &Store) -> Result<Self> {
        Ok(Cell::read(store, KEY.into()).await?.into_value())
    }

    /// Changes it, and gives it as it is stored. `change` may run more than once.
    pub async fn update(store: &Store, change: impl FnMut(&mut Self)) -> Result<Self> {
        let mut cell = Cell::read(store, KEY.into()).await?;
        cell.update(change).await?;
        Ok(cell.into_value())
    }
}
