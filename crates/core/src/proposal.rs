//! A commit as its writer asks for it, and the rule that decides whether it conflicts.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::{NOTE_BYTES_MAX, PAGES_MAX};
use crate::{
    Attributes, Changes, Checksum, Commit, CommitId, Error, Head, Lsn, PageSet, Result, Tenure,
    Timestamp, VolumeName, writes::too_many_pages,
};

/// The state that a transaction saw.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The LSN of the snapshot.
    pub lsn: Lsn,
    /// Set when that state was not yet durable.
    pub tip: Option<Tip>,
    /// The state's checksum, if the writer knows it. After a bucket is put back from a copy, the
    /// same LSN can hold another state, and the commit then conflicts.
    #[serde(default)]
    pub checksum: Option<Checksum>,
}

impl From<Lsn> for Base {
    fn from(lsn: Lsn) -> Self {
        Self { lsn, tip: None, checksum: None }
    }
}

impl From<Head> for Base {
    fn from(state: Head) -> Self {
        Self { lsn: state.lsn, tip: None, checksum: Some(state.checksum) }
    }
}

/// Names a provisional state. In any other tenure the same LSN may hold other commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tip {
    /// Whose queue the state was read from.
    pub tenure: Tenure,
    /// The turn in which it was read.
    pub turn: u64,
    /// How many earlier commits of that turn the transaction saw on top of the LSN.
    pub position: u32,
}

/// What a commit does to its volume's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resize {
    /// Grow as far as the writes need.
    #[default]
    Fit,
    /// Have exactly this many pages.
    To(u32),
    /// Delete the volume.
    Delete,
}

/// A request to commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The volume to change.
    pub volume: VolumeName,
    /// Makes sending it again safe.
    pub id: CommitId,
    /// What the transaction saw.
    pub base: Base,
    /// The pages that it read. `None` demands that the base is the head.
    pub reads: Option<PageSet>,
    /// What it writes.
    pub changes: Changes,
    /// Anything but [`Resize::Fit`] demands that the base is the head.
    pub resize: Resize,
    /// Its note, its origin and the like.
    pub attributes: Attributes,
}

impl Proposal {
    /// Refuses a proposal that no state of the volume could accept.
    pub fn checked(self) -> Result<Self> {
        self.check().map(|()| self)
    }

    /// The same for one that is shared.
    pub fn check(&self) -> Result<()> {
        if self.attributes.note().len() > NOTE_BYTES_MAX {
            return Err(Error::TooLarge(format!("a note is at most {NOTE_BYTES_MAX} bytes")));
        }
        let page_count = self.page_count_after(0);
        if self.end() > PAGES_MAX {
            return Err(too_many_pages());
        }
        // Its pin names its LSN.
        if self.changes.fork().is_some() && (!self.is_strict() || self.base.tip.is_some()) {
            return Err(Error::Invalid("a fork must follow its base directly".into()));
        }
        if self.changes.end() > page_count {
            let page = self.changes.end() - 1;
            return Err(Error::Invalid(format!(
                "page {page} is past the commit's own page_count of {page_count}"
            )));
        }
        Ok(())
    }

    /// One past the highest page that it writes, or that its size includes.
    pub fn end(&self) -> u32 {
        self.page_count_after(0).max(self.changes.end())
    }

    /// Whether any commit after the base is a conflict.
    pub fn is_strict(&self) -> bool {
        self.reads.is_none() || self.resize != Resize::Fit
    }

    /// The pages that must not have changed since the base.
    pub fn footprint(&self) -> PageSet {
        match &self.reads {
            Some(reads) if !self.is_strict() => reads.union(&self.changes.pages()),
            _ => PageSet::all(),
        }
    }

    /// Whether `later`, a commit after the base, rules this proposal out. `footprint` is
    /// [`Proposal::footprint`], passed in so that a scan computes it once.
    pub fn conflicts_with(&self, footprint: &PageSet, later: &Commit) -> bool {
        self.is_strict()
            || later.head.deleted
            || later.alters(footprint)
            || self.reads.as_ref().is_some_and(|reads| reads.meets(later.grown()))
    }

    /// A hash of what the writer asked for. Of the attributes it has only the note, as in every format.
    pub fn digest(&self) -> u64 {
        let (kind, size) = match self.resize {
            Resize::Fit => (0, 0),
            Resize::To(page_count) => (1, page_count),
            Resize::Delete => (2, 0),
        };
        let runs = self.reads.as_ref().map_or(&[][..], PageSet::runs);
        let note = self.attributes.note();
        let mut bytes = Vec::with_capacity(40 + size_of_val(runs) + note.len());
        bytes.extend(self.changes.content().0);
        bytes.extend(self.base.lsn.0.to_le_bytes());
        bytes.extend([kind, self.reads.is_some().into()]);
        let bounds = runs.iter().flat_map(|run| [run.start, run.end]);
        let numbers = [size, runs.len() as u32].into_iter().chain(bounds);
        bytes.extend(numbers.flat_map(u32::to_le_bytes));
        bytes.extend(note.as_bytes());
        xxh3_64(&bytes)
    }

    /// The commit that this proposal becomes when it is accepted on top of `before`.
    pub fn into_commit(self, before: &Head, now: Timestamp) -> Commit {
        let page_count = self.page_count_after(before.page_count);
        let head =
            before.next(self.changes.content(), page_count, self.resize == Resize::Delete, now);
        self.stamped(head, before.page_count)
    }

    /// The same, given the state that it led to and the volume's size before it.
    pub fn stamped(self, head: Head, page_count_before: u32) -> Commit {
        let mut commit = Commit {
            head,
            page_count_before,
            digest: self.digest(),
            id: self.id,
            attributes: self.attributes,
            changes: self.changes,
        };
        // Without a record it would pass for an import or a restore of an earlier format.
        if commit.origin_by_note().is_some() || commit.replaces_every_page() {
            commit.attributes = commit.attributes.or_ordinary();
        }
        commit
    }

    fn page_count_after(&self, before: u32) -> u32 {
        match self.resize {
            Resize::Fit => before.max(self.changes.end()),
            Resize::To(page_count) => page_count,
            Resize::Delete => 0,
        }
    }
}
