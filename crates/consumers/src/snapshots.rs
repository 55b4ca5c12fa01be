//! Where a consumer's workers start each volume. No I/O.
//!
//! It is decided once, so all of them deliver one sequence: the same snapshot, and the commits after
//! it. A worker that has lost a volume can then only repeat what its new owner delivers. If each took
//! its own snapshot, the old owner's later commits or its cursor would cut the new owner's short.

use std::collections::BTreeSet;

use fencepost_core::{Error, Gap, Lsn, Result, VolumeName};
use serde::{Deserialize, Serialize};

use crate::Cursors;

/// The snapshots that are fixed for a consumer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FixedSnapshots {
    /// Until the volume has a cursor past 0. With 0 it has no snapshot, and starts at its first commit.
    pub lsns: Cursors,
    /// Any other volume with one of these was made later, and starts at its first commit too.
    pub prefixes: BTreeSet<String>,
    /// The tables that were named last.
    pub tables: Vec<String>,
}

impl FixedSnapshots {
    /// Whether it is decided for every name that starts so.
    pub(crate) fn covers(&self, prefix: &str) -> bool {
        self.prefixes.iter().any(|known| prefix.starts_with(known))
    }

    pub(crate) fn decides(&self, volume: &VolumeName) -> bool {
        self.lsns.contains_key(volume) || self.covers(volume.as_str())
    }

    /// Takes what is not decided yet.
    pub(crate) fn add(&mut self, Self { mut lsns, mut prefixes, tables }: Self) {
        self.tables = tables;
        lsns.retain(|volume, _| !self.decides(volume));
        prefixes.retain(|prefix| !self.covers(prefix));
        self.lsns.extend(lsns);
        self.prefixes.extend(prefixes);
    }

    /// Moves the volume's snapshot to the gap's end, and tells whether it has one.
    pub(crate) fn skip(&mut self, Gap { volume, last, .. }: &Gap) -> Result<bool> {
        let Some(lsn) = self.lsns.get_mut(volume).filter(|lsn| **lsn > Lsn::EMPTY) else {
            return Ok(false);
        };
        if last <= lsn {
            return Err(Error::Invalid(format!(
                "{volume} starts with its rows at LSN {lsn}; mend it, and skip through the commit \
                 that did, to start with its rows there"
            )));
        }
        *lsn = *last;
        Ok(true)
    }
}
