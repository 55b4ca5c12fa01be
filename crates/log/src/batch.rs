//! A batch of commits as bytes.

use bytes::Bytes;
use fencepost_bucket::envelope::{pack, unpack};
use fencepost_core::{Result, VolumeCommit};
use fencepost_wire::Batch;
use serde::{Deserialize, Serialize};

/// A batch as slots hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBatch(Bytes);

impl PackedBatch {
    /// A batch's encoding.
    pub fn of(batch: &Batch) -> Self {
        Self(batch.packed(|commits| pack(&commits)))
    }

    /// Its commits. Bad bytes are an error that names `key`, the slot that they came from.
    pub fn unpack(&self, key: &str) -> Result<Vec<VolumeCommit>> {
        unpack(key, &self.0)
    }
}
