//! States and feed events on the wire.

use fencepost_core as core;
use fencepost_core::{Checksum, Commit, Error, Head, Lsn, PageSet, Result, Timestamp, VolumeName};

use crate::{Cursor, Event, PageRun, VolumeState};

/// The state that a reply must carry.
pub fn state(state: Option<VolumeState>) -> Result<Head> {
    state.ok_or_else(|| Error::Invalid("the node's answer has no volume state".into()))?.try_into()
}

/// A checksum that may be left out.
pub fn checksum(bytes: &[u8]) -> Result<Option<Checksum>> {
    (!bytes.is_empty()).then(|| bytes.try_into()).transpose()
}

/// The reverse of [`checksum`].
pub fn checksum_bytes(checksum: Option<Checksum>) -> bytes::Bytes {
    checksum.map(|checksum| checksum.0.to_vec().into()).unwrap_or_default()
}

/// A set of pages as runs.
pub fn page_runs(pages: &PageSet) -> Vec<PageRun> {
    pages.runs().iter().map(|run| PageRun { start: run.start, end: run.end }).collect()
}

/// Runs as a set of pages.
pub fn page_set(runs: &[PageRun]) -> PageSet {
    runs.iter().map(|run| run.start..run.end).collect()
}

impl From<Head> for VolumeState {
    fn from(head: Head) -> Self {
        Self {
            lsn: head.lsn.0,
            page_count: head.page_count,
            checksum: head.checksum.0.to_vec().into(),
            time_us: head.time.0,
            deleted: head.deleted,
        }
    }
}

impl TryFrom<VolumeState> for Head {
    type Error = Error;

    fn try_from(state: VolumeState) -> Result<Self> {
        Ok(Self {
            lsn: Lsn(state.lsn),
            page_count: state.page_count,
            checksum: state.checksum[..].try_into()?,
            time: Timestamp(state.time_us),
            deleted: state.deleted,
        })
    }
}

impl Event {
    /// A commit's event, with neither pages nor writes.
    pub fn bare(volume: &VolumeName, commit: &Commit) -> Self {
        Self {
            volume: volume.as_str().into(),
            state: Some(commit.head.into()),
            id: commit.id.as_str().into(),
            note: commit.attributes.note().into(),
            author: commit.attributes.author().unwrap_or_default().into(),
            ..Self::default()
        }
    }

    /// A commit's event, with the numbers of the pages that it wrote.
    pub fn numbers(volume: &VolumeName, commit: &Commit) -> Self {
        Self { pages: page_runs(&commit.changes.pages()), ..Self::bare(volume, commit) }
    }

    /// The volume after the commit.
    pub fn head(&self) -> Result<Head> {
        state(self.state.clone())
    }

    /// The pages that this event names, whatever its detail.
    pub fn page_set(&self) -> PageSet {
        let written = self.writes.iter().map(|write| write.page..write.page.saturating_add(1));
        self.pages.iter().map(|run| run.start..run.end).chain(written).collect()
    }
}

impl Cursor {
    /// A volume's cursor. Without one, a feed starts at a fresh head.
    pub fn new(volume: &str, cursor: Option<core::Cursor>) -> Self {
        let checksum = checksum_bytes(cursor.and_then(|cursor| cursor.checksum));
        Self {
            volume: volume.into(),
            after: cursor.map(|cursor| cursor.lsn.0),
            checksum,
            snapshot: None,
        }
    }

    /// The reverse of [`Cursor::new`].
    pub fn parse(&self) -> Result<(VolumeName, Option<core::Cursor>)> {
        let cursor = match (self.after, checksum(&self.checksum)?) {
            (Some(after), checksum) => Some(core::Cursor { lsn: Lsn(after), checksum }),
            (None, None) => None,
            (None, Some(_)) => return Err(Error::Invalid("a checksum needs `after`".into())),
        };
        Ok((self.volume.parse()?, cursor))
    }
}
