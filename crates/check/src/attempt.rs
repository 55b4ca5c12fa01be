//! What a writer sent, and what it was told.

use fencepost_core::{Checksum, Error, Lsn, PageNo, PageSet, Proposal, Resize, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Page numbers, with one hash over their contents. The order of adding does not matter.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pages {
    pub(crate) numbers: Vec<PageNo>,
    pub(crate) sum: u64,
}

impl Pages {
    /// Adds a page's whole content.
    pub fn add(&mut self, page: PageNo, content: &[u8]) {
        self.numbers.push(page);
        self.sum = self.sum.wrapping_add(page_hash(page, content));
    }
}

impl<B: AsRef<[u8]>> FromIterator<(PageNo, B)> for Pages {
    fn from_iter<I: IntoIterator<Item = (PageNo, B)>>(contents: I) -> Self {
        let mut pages = Self::default();
        contents.into_iter().for_each(|(page, content)| pages.add(page, content.as_ref()));
        pages
    }
}

pub(crate) fn page_hash(page: PageNo, content: &[u8]) -> u64 {
    xxh3_64_with_seed(&xxh3_64(content).to_le_bytes(), page.into())
}

/// Finds a commit in the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name(u64);

impl Name {
    pub fn id(id: &str) -> Self {
        Self(xxh3_64(id.as_bytes()))
    }
}

/// What a commit must do if it appears.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Effect {
    /// Have this [`writes_hash`].
    Writes(u64),
    /// Leave these pages with these contents, and write no other.
    Leaves(Pages),
}

pub(crate) fn writes_hash(content: Checksum, note: &str) -> u64 {
    xxh3_64_with_seed(note.as_bytes(), xxh3_64(&content.0))
}

/// What must not have changed since a durable base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub base: Lsn,
    /// `None` when any later commit conflicts.
    pub reads: Option<PageSet>,
    pub writes: PageSet,
}

/// One commit that a client asked for. Sending it again is an equal `Attempt`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub(crate) name: Name,
    pub(crate) effect: Effect,
    pub(crate) resize: Resize,
    /// `None` when the base was provisional or is not known. The contents seen then decide.
    pub(crate) condition: Option<Condition>,
    pub(crate) seen: Pages,
}

impl Attempt {
    /// A proposal, exactly as sent.
    pub fn of(proposal: &Proposal) -> Self {
        let changes = &proposal.changes;
        let condition = proposal.base.tip.is_none().then(|| Condition {
            base: proposal.base.lsn,
            reads: proposal.reads.clone().filter(|_| proposal.resize == Resize::Fit),
            writes: changes.pages(),
        });
        Self {
            name: Name::id(proposal.id.as_str()),
            effect: Effect::Writes(writes_hash(changes.content(), proposal.attributes.note())),
            resize: proposal.resize,
            condition,
            seen: Pages::default(),
        }
    }

    /// One run of a transaction whose base and writes a client library worked out. `written` has
    /// its changed pages as it left them.
    pub fn leaving(id: &str, written: Pages) -> Self {
        Self {
            name: Name::id(id),
            effect: Effect::Leaves(written),
            resize: Resize::Fit,
            condition: None,
            seen: Pages::default(),
        }
    }

    /// Adds the pages that the transaction read, which must hold just before its LSN.
    pub fn having_read(self, seen: Pages) -> Self {
        Self { seen, ..self }
    }
}

/// The answer to one sending of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is in the history at this LSN.
    Saved(Lsn),
    /// No sending of it has applied or ever will. Has the head.
    Conflict(Lsn),
    /// The same, without a head: the transaction was told to run again.
    Again,
    /// This sending committed nothing. It says nothing about other sendings.
    Refused,
    /// It may appear. Also for a call that was dropped, or whose connection broke.
    Unknown,
}

impl Answer {
    /// What a node's answer promises.
    pub fn of(result: &Result<Lsn>) -> Self {
        match result {
            Ok(lsn) => Self::Saved(*lsn),
            Err(Error::Conflict { head } | Error::Identical { head, .. }) => Self::Conflict(*head),
            Err(Error::OutcomeUnknown { .. } | Error::Damaged { .. }) => Self::Unknown,
            Err(_) => Self::Refused,
        }
    }
}
