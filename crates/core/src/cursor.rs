//! A place in a volume's history, from which a reader goes on.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Checksum, Commit, Error, Head, Lsn, Result, VolumeName};

/// The last commit that a reader has handled. As text it is `LSN` or `LSN-CHECKSUM`.
///
/// After a bucket is put back from a copy, new commits get the LSNs of those that were lost. Only
/// the checksum then tells the reader that it cannot go on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The commit's LSN.
    pub lsn: Lsn,
    /// The volume's checksum after it, if the reader knows that.
    pub checksum: Option<Checksum>,
}

impl Cursor {
    /// Refuses `state`, which is the volume's at this LSN, if its checksum is another.
    pub fn check(&self, volume: &VolumeName, state: &Head) -> Result<()> {
        self.check_that(volume, |checksum| checksum == state.checksum)
    }

    /// The same, given the commit after this LSN. That spares a look-up of the state itself.
    pub fn check_next(&self, volume: &VolumeName, next: &Commit) -> Result<()> {
        self.check_that(volume, |checksum| next.follows_checksum(checksum))
    }

    fn check_that(&self, volume: &VolumeName, fits: impl FnOnce(Checksum) -> bool) -> Result<()> {
        let diverged = || Error::Diverged { volume: volume.clone(), lsn: self.lsn };
        self.checksum.is_none_or(fits).then_some(()).ok_or_else(diverged)
    }
}

impl From<Lsn> for Cursor {
    fn from(lsn: Lsn) -> Self {
        Self { lsn, checksum: None }
    }
}

impl From<Head> for Cursor {
    fn from(state: Head) -> Self {
        // Every history starts from the same empty state.
        Self { lsn: state.lsn, checksum: (state.lsn != Lsn::EMPTY).then_some(state.checksum) }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.lsn)?;
        self.checksum.map_or(Ok(()), |checksum| write!(f, "-{checksum}"))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut halves = text.trim().splitn(2, '-');
        let lsn = halves.next().and_then(|lsn| lsn.parse().ok()).map(Lsn);
        let misfit = || Error::Invalid("a cursor is an LSN, or LSN-CHECKSUM".into());
        Ok(Self {
            lsn: lsn.ok_or_else(misfit)?,
            checksum: halves.next().map(str::parse).transpose()?,
        })
    }
}
