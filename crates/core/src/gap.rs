//! Commits that a consumer was told to leave out.

use serde::{Deserialize, Serialize};

use crate::{Error, Lsn, Result, Timestamp, VolumeName};

/// A longer reason is `too_large`.
const REASON_BYTES_MAX: usize = 1024;

/// Commits of one volume that an operator has had a consumer skip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Their volume.
    pub volume: VolumeName,
    /// The first of them.
    pub first: Lsn,
    /// The last of them.
    pub last: Lsn,
    /// When they were skipped.
    pub time: Timestamp,
    /// In the operator's words.
    pub reason: String,
}

impl Gap {
    /// Refuses a gap that is malformed, or that ends past the volume's head.
    pub fn check(&self, head: Lsn) -> Result<()> {
        if self.first == Lsn::EMPTY || self.first > self.last {
            return Err(Error::Invalid("a gap's first LSN is from 1 up to its last".into()));
        }
        if self.reason.len() > REASON_BYTES_MAX {
            return Err(Error::TooLarge(format!("a reason is at most {REASON_BYTES_MAX} bytes")));
        }
        if self.last > head {
            return Err(Error::NoSuchLsn { lsn: self.last, head });
        }
        Ok(())
    }

    /// Refuses a gap that does not begin just after the cursor. So nothing is skipped that the
    /// operator did not name, and nothing is recorded as skipped that was handled.
    pub fn check_follows(&self, cursor: Lsn) -> Result<()> {
        if self.first == cursor.next() {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "the cursor in {} is at LSN {cursor}, so a skip must begin at {}",
            self.volume,
            cursor.next()
        )))
    }
}
