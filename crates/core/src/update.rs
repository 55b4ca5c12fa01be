//! What brings a client's cached pages from one state of a volume to a later one.

use crate::{Changes, Commit, Head, Lsn, PageNo, PageSet, Patch, Write, WriteRef};

/// The state that a client has cached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Have {
    /// Only its LSN and checksum count.
    pub state: Head,
    /// With more commits than this since then, the client would rather start afresh.
    pub behind_max: u64,
}

/// The changes from one durable state to the state that a client is about to read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Update {
    /// Where the changes start. If it is not the state that the client has, the client's pages are
    /// too old or of another history.
    pub from: Head,
    /// In order of LSN.
    pub changes: Vec<Change>,
    /// The changes after this LSN are provisional.
    pub durable: Lsn,
}

/// One commit, or several in a row that are too large to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The volume afterwards.
    pub head: Head,
    /// Sorted by page and offset.
    pub writes: Vec<Write>,
    /// Pages that were cut off, or whose new bytes are not in `writes`.
    pub dropped: PageSet,
}

impl Update {
    /// The state after all changes.
    pub fn head(&self) -> Head {
        self.changes.last().map_or(self.from, |change| change.head)
    }
}

impl Change {
    /// The writes to one page.
    pub fn writes_to(&self, page: PageNo) -> &[Write] {
        let later = &self.writes[self.writes.partition_point(|write| write.page < page)..];
        &later[..later.iter().take_while(|write| write.page == page).count()]
    }

    /// Whether it writes or drops the page.
    pub fn alters(&self, page: PageNo) -> bool {
        self.dropped.contains(page) || !self.writes_to(page).is_empty()
    }
}

impl Commit {
    /// The pages that it changes other than by plain writes that it carries.
    pub fn dropped(&self) -> PageSet {
        let uncarried = self.changes.uncarried().into_iter().flat_map(PageSet::runs);
        let shifted = self.changes.inline().shifted_pages().map(|page| page..page + 1);
        let cut = Some(self.cut()).filter(|cut| !cut.is_empty());
        PageSet::from(Vec::from_iter(uncarried.cloned().chain(shifted).chain(cut)))
    }

    /// The writes that it carries to pages without a shift.
    pub fn plain_writes(&self) -> impl Iterator<Item = WriteRef<'_>> {
        let pages = self.changes.inline().by_page().filter(|(_, patches)| !patches.has_shifts());
        pages.flat_map(|(_, patches)| patches.map(Patch::plain))
    }

    /// The same, each with a share of its buffer.
    pub(crate) fn shared_plain_writes(&self) -> Vec<Write> {
        let Changes::Inline(writes) = &self.changes else { return Vec::new() };
        self.plain_writes().map(|write| writes.share(write)).collect()
    }
}

impl From<Commit> for Change {
    fn from(commit: Commit) -> Self {
        let dropped = commit.dropped();
        let writes = commit.shared_plain_writes();
        Self { head: commit.head, writes, dropped }
    }
}
