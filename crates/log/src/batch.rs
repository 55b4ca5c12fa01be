//! A batch of commits as bytes.

use bytes::Bytes;
use fencepost_bucket::envelope::unpack;
use fencepost_core::{Error, Result, VolumeCommit};
use fencepost_history::zstandard;
use fencepost_wire::Batch;
use serde::{Deserialize, Serialize};

/// A batch as slots hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedBatch(Bytes);

impl PackedBatch {
    /// A batch's encoding. The first call compresses it, which can take milliseconds.
    pub fn of(batch: &Batch) -> Self {
        Self(batch.packed(|commits| {
            let stored = commits.iter().map(|(volume, it)| (volume, it.without_attachment()));
            let plain = postcard::to_stdvec(&Vec::from_iter(stored))
                .expect("commits have no unsized sequences");
            zstandard::compress(&plain)
        }))
    }

    /// Its commits. Bad bytes are an error that names `key`, the slot that they came from.
    pub fn unpack(&self, key: &str) -> Result<Vec<VolumeCommit>> {
        // Formats 2 to 4 have LZ4, after a size that is far below this number.
        if !self.0.starts_with(&zstandard::MAGIC) {
            return unpack(key, &self.0);
        }
        let plain = zstandard::decompress(&self.0).map_err(|error| Error::damaged(key, error))?;
        postcard::from_bytes(&plain).map_err(|error| Error::damaged(key, error))
    }
}
