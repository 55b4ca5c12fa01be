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

    /// Fails unless this is the copy that has fed the backup. A node may have given a copying its id
    /// since. Release 0.5 left that copy unknown, so then only a cluster that is no copy passes.
    pub fn check(&self, known: Option<&Self>) -> Result<()> {
        let is_kept = |id: &Option<CopyId>| id.is_none() || self.copyings.contains(id);
        let are_ours = |ids: &[_]| ids.len() == self.copyings.len() && ids.iter().all(is_kept);
        let found = match known {
            None if self.copyings.is_empty() => return Ok(()),
            None => "this cluster is a copy, and another may have fed the backup".into(),
            Some(Self { place, .. }) if *place != self.place => {
                format!("the backup is fed by {place}, another copy of this cluster")
            }
            Some(known) if are_ours(&known.copyings) => return Ok(()),
            Some(_) => "another copy of this cluster feeds the backup, or it was put back".into(),
        };
        Err(Error::Invalid(format!(
            "{found}; back up to a new prefix, or if this copy has replaced that one for good, run \
             `fencepost backup --take-over` once"
        )))
    }
}
