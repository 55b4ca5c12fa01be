//! Which copy of a cluster feeds a backup.
//!
//! A recovered or copied cluster has its original's id, and at first all of its commits. If both fed
//! one backup, each shard would belong to whichever changed it first.

use fencepost_bucket::Store;
use fencepost_consumers::CopyId;
use fencepost_core::{Error, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// `s3://BUCKET/PREFIX`. The endpoint is left out, since one server can have many.
    place: String,
    /// See [`CopyId::all`]. They tell a copy that has the same name on another server.
    copyings: Vec<Option<CopyId>>,
}

impl Origin {
    pub async fn of(source: &Store, place: &str) -> Result<Self> {
        Ok(Self { place: place.into(), copyings: CopyId::all(source).await? })
    }

    /// Fails unless `later` is the same copy. A node may have given a copying its id since.
    pub fn check(&self, later: &Self) -> Result<()> {
        let is_kept = |id: &Option<CopyId>| id.is_none() || later.copyings.contains(id);
        let found = if self.place != later.place {
            format!("the backup is fed by {}, another copy of this cluster", self.place)
        } else if self.copyings.len() != later.copyings.len() || !self.copyings.iter().all(is_kept)
        {
            "the backup is fed by another copy of this cluster, or this one was put back".into()
        } else {
            return Ok(());
        };
        Err(Error::Invalid(format!(
            "{found}; back up to a new prefix, or if this copy has replaced that one for good, run \
             `fencepost backup --take-over` once"
        )))
    }
}
