//! Updates for a client's page cache on the wire.
//!
//! A sale in SQLite has dozens of small writes, and a writer gets dozens of sales with each turn.
//! So a commit's writes are packed into one field, and not sent as a message each.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use fencepost_core::limits::{PAGE_BYTES, PAGES_MAX};
use fencepost_core::{self as core, Commit, Error, Head, Lsn, PageSet, Result, check_writes};

use crate::{Change, Have, Update, page_runs, page_set, state};

/// What an update's commits and the pages that go with them may take. With the page numbers of the
/// commits that do not fit, an answer stays under 3 MiB.
const ANSWER_BYTES_MAX: usize = 2816 << 10;
/// A change with more runs of pages names one run that covers them all.
const RUNS_MAX: usize = 8192;
/// The page, the offset and the length before a write's bytes.
const WRITE_HEADER_BYTES: usize = 8;
/// At most, the state of a change, and one run.
const STATE_BYTES: usize = 64;
const RUN_BYTES: usize = 12;

/// How many of the commits fit into an update that goes with this many pages.
pub fn fitting(commits: &[Arc<Commit>], pages: usize) -> usize {
    let mut bytes = pages * PAGE_BYTES;
    let fits = |commit: &&Arc<Commit>| {
        bytes += change_bytes(commit);
        bytes <= ANSWER_BYTES_MAX
    };
    commits.iter().take_while(fits).count()
}

fn change_bytes(commit: &Commit) -> usize {
    let runs = commit.changes.uncarried().map_or(0, |pages| pages.runs().len());
    STATE_BYTES + RUN_BYTES * runs + packed_bytes(commit.changes.inline())
}

fn packed_bytes(writes: core::WriteRun) -> usize {
    writes.len() * WRITE_HEADER_BYTES + writes.data_bytes()
}

impl Update {
    /// The update that `commits` make after `from`. Those that do not [fit](fitting) beside `pages`
    /// are sent as page numbers only.
    pub fn pack(from: Head, commits: &[Arc<Commit>], durable: Lsn, pages: usize) -> Self {
        let (whole, rest) = commits.split_at(fitting(commits, pages));
        let mut changes: Vec<_> = whole.iter().map(|commit| Change::of(commit)).collect();
        let rest = rest.chunk_by(|commit, _| commit.lsn() != durable);
        changes.extend(rest.map(Change::summing_up));
        Self { from: Some(from.into()), changes, durable: durable.0 }
    }
}

impl Change {
    fn of(commit: &Commit) -> Self {
        let mut writes = Vec::with_capacity(packed_bytes(commit.changes.inline()));
        for write in commit.plain_writes() {
            writes.put_u32_le(write.page);
            writes.put_u16_le(write.offset);
            writes.put_u16_le(write.data.len() as u16);
            writes.put_slice(write.data);
        }
        let dropped = page_runs(&commit.dropped());
        Self { state: Some(commit.head.into()), writes: writes.into(), dropped }
    }

    /// One change that drops every page that any of `commits` alters.
    fn summing_up(commits: &[Arc<Commit>]) -> Self {
        let mut runs = Vec::new();
        for commit in commits {
            runs.extend_from_slice(commit.changes.pages().runs());
            runs.push(commit.cut());
        }
        let mut pages = PageSet::from(runs);
        if pages.runs().len() > RUNS_MAX {
            pages = std::iter::once(pages.runs()[0].start..pages.end()).collect();
        }
        let state = commits.last().map(|last| last.head.into());
        Self { state, writes: Bytes::new(), dropped: page_runs(&pages) }
    }
}

impl TryFrom<Update> for core::Update {
    type Error = Error;

    fn try_from(Update { from, changes, durable }: Update) -> Result<Self> {
        let changes = changes.into_iter().map(TryInto::try_into).collect::<Result<_>>()?;
        Ok(Self { from: state(from)?, changes, durable: Lsn(durable) })
    }
}

impl TryFrom<Change> for core::Change {
    type Error = Error;

    fn try_from(change: Change) -> Result<Self> {
        let malformed = || Error::Invalid("the node sent a malformed change".into());
        let (mut packed, mut writes) = (change.writes, Vec::new());
        while packed.len() >= WRITE_HEADER_BYTES {
            let (page, offset) = (packed.get_u32_le(), packed.get_u16_le());
            let length = Some(packed.get_u16_le().into()).filter(|length| *length <= packed.len());
            writes.push(core::Write {
                page,
                offset,
                data: packed.split_to(length.ok_or_else(malformed)?),
            });
        }
        let dropped = page_set(&change.dropped);
        if !packed.is_empty() || dropped.end() > PAGES_MAX || check_writes(&writes).is_err() {
            return Err(malformed());
        }
        Ok(Self { head: state(change.state)?, writes, dropped })
    }
}

impl Have {
    /// `pages` are those of the pages asked for that the client has.
    pub fn new(have: core::Have, pages: Vec<u32>) -> Self {
        Self { state: Some(have.state.into()), behind_max: have.behind_max, pages }
    }

    /// The state that the client has, and how far behind it may be.
    pub fn checked(&self) -> Result<core::Have> {
        let state = self.state.clone().map(TryInto::try_into).transpose()?.unwrap_or_default();
        Ok(core::Have { state, behind_max: self.behind_max })
    }
}
