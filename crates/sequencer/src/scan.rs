//! Looks through the commits after a proposal's base, for a conflict and for an earlier copy.
//!
//! A base may be any number of commits behind, and the answer is due in seconds. So only the *near*
//! commits, the first [`SCAN_BYTES_MAX`], are all read. Among the *far* ones a scan may skip to the
//! next that touches the proposal's pages, which the segments' page index finds in one look-up:
//!
//! - A commit that writes a page conflicts with its own copies. So if a copy was saved, it is the
//!   first commit after the base to write that page, apart from those that the copy built on.
//! - Where the index cannot tell in bounded time that nothing conflicts, a far commit counts as a
//!   conflict. [`Scan::is_past_the_index`] lists those cases.
//!
//! The verdict depends on the history alone, and not on which commits were skipped or were in
//! memory. Every copy of a proposal therefore gets the same one from every sequencer. An erased commit
//! may have written any page, so it conflicts with all but its own copies.

use std::{cell::LazyCell, sync::Arc};

use fencepost_core::limits::{INDEXED_PAGES_MAX, SCAN_BYTES_MAX};
use fencepost_core::{Changes, Commit, Head, Lsn, PageNo, PageSet, Proposal, Receipt, Stretch};

/// What a commit and a write count as towards [`SCAN_BYTES_MAX`], beside their bytes.
const COMMIT_BYTES: usize = 256;
const WRITE_BYTES: usize = 32;

/// What the commits after a proposal's base, up to some LSN, say about it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Scan {
    /// The last LSN looked at or skipped.
    pub through: Lsn,
    /// The state after the last commit that was looked at.
    last: Option<Head>,
    /// How many more bytes of commits are near.
    near_bytes: usize,
    /// The first commit that rules the proposal out.
    pub conflict: Option<Lsn>,
    /// Whether the history has another checksum at the base than the proposal names.
    pub base_differs: bool,
    /// How many commits conflict with it by the rule itself, those that it built on included.
    rivals: u32,
    /// The commit with the same id, and whether it has the same content.
    pub twin: Option<(Lsn, bool)>,
    /// For a proposal that came without an id, the first commit with the same base and content.
    pub identical: Option<Lsn>,
}

/// The far commits that a scan must not skip.
#[derive(Debug)]
pub struct Wanted {
    /// They come after this state.
    pub after: Head,
    /// Those that write any of these pages.
    pub pages: PageSet,
    /// Those that cut the volume to fewer pages than this.
    pub cuts_below: PageNo,
}

impl Scan {
    /// A scan that has seen nothing yet.
    pub fn new(proposal: &Proposal) -> Self {
        Self {
            through: proposal.base.lsn,
            last: None,
            near_bytes: SCAN_BYTES_MAX,
            conflict: None,
            base_differs: false,
            rivals: 0,
            twin: None,
            identical: None,
        }
    }

    /// A scan that will never leave memory, so that no commit need count as far.
    pub fn in_memory(proposal: &Proposal) -> Self {
        Self { near_bytes: usize::MAX, ..Self::new(proposal) }
    }

    /// Looks at the next commits. `seen` are those that the transaction itself built on.
    pub fn extend<'a>(
        &mut self,
        proposal: &Proposal,
        commits: impl IntoIterator<Item = &'a Arc<Commit>>,
        seen: &[Lsn],
    ) {
        let footprint = LazyCell::new(|| proposal.footprint());
        let digest = LazyCell::new(|| proposal.digest());
        let came_without_id = proposal.id.is_stand_in();
        for commit in commits {
            let (lsn, is_far) = (commit.lsn(), self.is_far());
            assert_eq!(lsn, self.through.next(), "a scan gets its commits in order");
            // A far commit with a reused id could have been skipped, so it never counts.
            if commit.id == proposal.id && (!is_far || commit.digest == *digest) {
                self.twin.get_or_insert((lsn, commit.digest == *digest));
            }
            if came_without_id && commit.digest == *digest {
                self.identical.get_or_insert(lsn);
            }
            let is_rival = proposal.conflicts_with(&footprint, commit);
            self.rivals = self.rivals.saturating_add(is_rival.into());
            if self.conflict.is_none()
                && ((is_rival && !seen.contains(&lsn))
                    || self.skipped_growth_over_reads(proposal, commit)
                    || (is_far && Self::is_past_the_index(proposal, &footprint, commit)))
            {
                self.conflict = Some(lsn);
            }
            self.near_bytes = self.near_bytes.saturating_sub(scanned_bytes(commit));
            (self.through, self.last) = (lsn, Some(commit.head));
        }
    }

    /// Whether it may go on with [`Scan::look_at`], among commits of so many bytes. They must all be near.
    pub fn may_skip(&self, bytes: usize) -> bool {
        self.last.is_none() && bytes < self.near_bytes
    }

    /// Ends the scan with those of the next commits that [can matter](crate::touches).
    pub fn look_at(
        &mut self,
        proposal: &Proposal,
        recent: &Stretch,
        suspects: impl IntoIterator<Item = Lsn>,
        seen: &[Lsn],
    ) {
        for lsn in suspects {
            (self.through, self.last) = (lsn.previous(), None);
            self.extend(proposal, recent.between(lsn.previous(), lsn), seen);
        }
    }

    /// Looks for a copy among the next commits, whose writes are gone. They count as no rivals, so the
    /// search for a copy goes on after them.
    pub fn pass_erased(&mut self, proposal: &Proposal, receipts: &[Receipt]) {
        // The first receipts had the id itself.
        let (digest, ids) = (proposal.digest(), [proposal.id.concealed(), proposal.id.clone()]);
        for receipt in receipts {
            let (lsn, is_same) = (receipt.head.lsn, receipt.digest == digest);
            assert_eq!(lsn, self.through.next(), "a scan gets its receipts in order");
            if is_same && ids.contains(&receipt.id) {
                self.twin.get_or_insert((lsn, true));
            }
            if proposal.id.is_stand_in() && is_same {
                self.identical.get_or_insert(lsn);
            }
            self.conflict.get_or_insert(lsn);
            (self.through, self.last) = (lsn, None);
        }
    }

    /// Whether later commits cannot change the verdict.
    ///
    /// A copy is never accepted after more rivals than it built on in its turn. The near commits
    /// are read even so, to notice a reused id.
    pub fn is_settled(&self, proposal: &Proposal) -> bool {
        let built_on = proposal.base.tip.map_or(0, |tip| tip.position);
        let no_copy_follows = self.rivals > built_on || proposal.changes.end() == 0;
        self.twin.is_some() || (self.is_far() && self.conflict.is_some() && no_copy_follows)
    }

    /// What the scan is looking for, if it may skip all other commits.
    pub fn wanted(&self, proposal: &Proposal) -> Option<Wanted> {
        let after = self.last.filter(|_| self.is_far())?;
        if self.conflict.is_some() {
            // Only an earlier copy still matters, and any one of its pages finds that.
            let pages = proposal.changes.pages().iter().take(1).collect();
            return Some(Wanted { after, pages, cuts_below: 0 });
        }
        let pages = proposal.footprint();
        let may_skip = is_indexed(proposal, &pages) && after.page_count > 0;
        may_skip.then(|| Wanted { after, cuts_below: pages.end(), pages })
    }

    fn is_far(&self) -> bool {
        self.near_bytes == 0
    }

    /// Growth leaves no trace in the index, but shows in the size before the next commit.
    fn skipped_growth_over_reads(&self, proposal: &Proposal, next: &Commit) -> bool {
        let skipped = self.last.filter(|last| last.lsn != self.through);
        (skipped.zip(proposal.reads.as_ref()))
            .is_some_and(|(last, reads)| reads.meets(last.page_count..next.page_count_before))
    }

    /// Whether a far commit counts as a conflict because a scan could not skip on from it.
    fn is_past_the_index(proposal: &Proposal, footprint: &PageSet, far: &Commit) -> bool {
        !is_indexed(proposal, footprint)
            // The deletion of an empty volume cuts nothing, so the index does not list it.
            || far.page_count_before == 0
            // Each such cut would cost a look-up, and there can be any number of them.
            || (!far.cut().is_empty() && far.head.page_count < footprint.end())
    }
}

/// Whether the index finds a proposal's copies, and its conflicts in bounded time.
fn is_indexed(proposal: &Proposal, footprint: &PageSet) -> bool {
    proposal.changes.end() > 0 && footprint.len() <= INDEXED_PAGES_MAX
}

/// Unlike [`Commit::weight_bytes`], this is the same on every machine and in every release.
pub(crate) fn scanned_bytes(commit: &Commit) -> usize {
    let changes_bytes = match &commit.changes {
        Changes::Inline(writes) => {
            writes.iter().map(|write| WRITE_BYTES + write.span().len()).sum()
        }
        Changes::Bulk(bulk) => bulk.layout.len(),
        Changes::Fork(_) => 0,
    };
    COMMIT_BYTES + commit.attributes.as_bytes().len() + changes_bytes
}
