//! Commits on the wire.

use std::ops::Range;

use fencepost_core as core;
use fencepost_core::PageNo;
use fencepost_core::limits::{NARROW_PAGES_MAX, PAGES_MAX, READ_RUNS_MAX};
use fencepost_core::{Attributes, Result, Tenure};
use fencepost_core::{Base, Changes, CommitId, Error, Lsn, PAGE_BYTES, PageSet, Proposal, Resize};

use crate::{CommitRequest, Origin, Reads, Tip, Write};

/// The base that an `Attempt` or a `CommitRequest` names.
pub fn base(lsn: u64, tip: Option<Tip>, checksum: &[u8]) -> Result<Base> {
    Ok(Base { lsn: Lsn(lsn), tip: tip.map(Into::into), checksum: crate::checksum(checksum)? })
}

/// Converts each write, or gives the first one's error.
pub fn writes(writes: Vec<Write>) -> Result<Vec<core::Write>> {
    writes.into_iter().map(TryInto::try_into).collect()
}

/// The same with copies of their data. A write that is kept would pin the whole message that brought it.
pub fn owned_writes(received: Vec<Write>) -> Result<Vec<core::Write>> {
    let mut writes = writes(received)?;
    for write in &mut writes {
        write.data = bytes::Bytes::copy_from_slice(&write.data);
    }
    Ok(writes)
}

impl From<core::Write> for Write {
    fn from(write: core::Write) -> Self {
        let offset = (!write.is_whole() || write.offset != 0).then_some(write.offset.into());
        Self { page: write.page, offset, data: write.data }
    }
}

impl TryFrom<Write> for core::Write {
    type Error = Error;

    fn try_from(Write { page, offset, data }: Write) -> Result<Self> {
        let size = data.len();
        match offset {
            None if size == PAGE_BYTES => Ok(Self::whole(page, data)),
            None => Err(Error::Invalid(format!(
                "the write to page {page} has {size} bytes; give all {PAGE_BYTES}, or an offset"
            ))),
            Some(offset) if offset as usize + size <= PAGE_BYTES => {
                Ok(Self { page, offset: offset as u16, data })
            }
            Some(offset) => Err(Error::Invalid(format!(
                "the write to page {page} has {size} bytes at offset {offset}, which ends past \
                 the page's {PAGE_BYTES}"
            ))),
        }
    }
}

impl From<core::Tip> for Tip {
    fn from(core::Tip { tenure, turn, position }: core::Tip) -> Self {
        Self { moves: tenure.moves, epoch: tenure.epoch, turn, position }
    }
}

impl From<Tip> for core::Tip {
    fn from(Tip { moves, epoch, turn, position }: Tip) -> Self {
        Self { tenure: Tenure { moves, epoch }, turn, position }
    }
}

impl From<&PageSet> for Reads {
    fn from(pages: &PageSet) -> Self {
        let within = |run: &Range<PageNo>| run.start.max(NARROW_PAGES_MAX)..run.end;
        let mut runs: PageSet = pages.runs().iter().map(within).collect();
        if runs.runs().len() > READ_RUNS_MAX {
            // To list pages that were not read can only cause a conflict.
            runs = std::iter::once(runs.runs()[0].start..runs.end()).collect();
        }
        let pages = pages.iter().take_while(|page| *page < NARROW_PAGES_MAX).collect();
        Self { pages, runs: crate::page_runs(&runs) }
    }
}

impl From<Reads> for PageSet {
    fn from(reads: Reads) -> Self {
        // Every number past the limit means the same.
        let within = |start: u32, end: u32| start.min(PAGES_MAX + 1)..end.min(PAGES_MAX + 2);
        let pages = reads.pages.into_iter().map(|page| within(page, page.saturating_add(1)));
        pages.chain(reads.runs.iter().map(|run| within(run.start, run.end))).collect()
    }
}

impl From<Proposal> for CommitRequest {
    fn from(proposal: Proposal) -> Self {
        Self::listed(&proposal)
    }
}

impl CommitRequest {
    /// With a message for each write. Uploaded writes exist only inside a node, and are left out.
    pub fn listed(proposal: &Proposal) -> Self {
        let writes = proposal.changes.inline_shared().map(Into::into).collect();
        Self { writes, ..Self::without_writes(proposal) }
    }

    /// The same with the proposal's own buffer of writes.
    pub fn packed(proposal: &Proposal) -> Self {
        // A node of release 0.6 would call a wide buffer malformed, where it should name its limit.
        let is_narrow = proposal.changes.end() <= NARROW_PAGES_MAX;
        let (Changes::Inline(writes), true) = (&proposal.changes, is_narrow) else {
            return Self::listed(proposal);
        };
        Self { packed_writes: writes.clone().into(), ..Self::without_writes(proposal) }
    }

    /// The first part of a streamed commit.
    pub fn without_writes(proposal: &Proposal) -> Self {
        Self {
            volume: proposal.volume.as_str().into(),
            id: proposal.id.as_str().into(),
            base: proposal.base.lsn.0,
            tip: proposal.base.tip.map(Into::into),
            base_checksum: crate::checksum_bytes(proposal.base.checksum),
            reads: proposal.reads.as_ref().map(Into::into),
            writes: Vec::new(),
            packed_writes: bytes::Bytes::new(),
            page_count: match proposal.resize {
                Resize::To(page_count) => Some(page_count),
                Resize::Fit | Resize::Delete => None,
            },
            note: proposal.attributes.note().into(),
            origin: Origin::from(proposal.attributes.origin()).into(),
            delete: proposal.resize == Resize::Delete,
            checked_with: 0,
        }
    }

    /// The proposal, which has yet to pass [`Proposal::checked`]. `new_id` supplies a missing id.
    pub fn into_proposal(self, new_id: impl FnOnce() -> CommitId) -> Result<Proposal> {
        let changes = match (&self.packed_writes[..], self.writes.is_empty()) {
            ([], _) => Changes::of(writes(self.writes)?)?,
            (packed, true) => Changes::Inline(core::Writes::from_bytes(packed)?),
            _ => return Err(Error::Invalid("give writes or packed_writes, not both".into())),
        };
        if changes.inline().has_shifts() {
            return Err(Error::Invalid("packed_writes may not have shifts".into()));
        }
        let resize = match (self.delete, self.page_count) {
            (false, None) => Resize::Fit,
            (false, Some(page_count)) => Resize::To(page_count),
            (true, None) if changes.inline().len() == 0 => Resize::Delete,
            (true, _) => {
                return Err(Error::Invalid(
                    "a commit that deletes its volume has no writes and no page_count".into(),
                ));
            }
        };
        let origin =
            Origin::try_from(self.origin).ok().filter(|origin| *origin != Origin::Snapshot);
        let origin = origin.ok_or_else(|| {
            Error::Invalid(format!("there is no origin {} for a commit", self.origin))
        })?;
        Ok(Proposal {
            volume: self.volume.parse()?,
            id: if self.id.is_empty() { new_id() } else { self.id.parse()? },
            base: base(self.base, self.tip, &self.base_checksum)?,
            reads: self.reads.map(Into::into),
            changes,
            resize,
            attributes: Attributes::with_note(self.note).and_origin(origin.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_survives_the_wire() {
        let tip = core::Tip { tenure: Tenure { moves: 1, epoch: 2 }, turn: 3, position: 4 };
        let proposal = Proposal {
            volume: "store-7".parse().unwrap(),
            id: "sale".parse().unwrap(),
            base: Base { lsn: Lsn(41), tip: Some(tip), checksum: Some(core::Checksum([7; 16])) },
            reads: Some([3, 9].into_iter().collect()),
            changes: Changes::of(vec![
                core::Write::whole(1, core::zero_page()),
                core::Write { page: 2, offset: 0, data: "ab".into() },
            ])
            .unwrap(),
            resize: Resize::To(5),
            attributes: Attributes::with_note("note").and_origin(Some(core::rows::Origin::Import)),
        };
        for request in [CommitRequest::listed(&proposal), CommitRequest::packed(&proposal)] {
            assert_eq!(request.into_proposal(|| unreachable!()).as_ref(), Ok(&proposal));
        }
    }

    #[test]
    fn a_write_must_fit_its_page() {
        for offset in [None, Some(4095), Some(65536), Some(u32::MAX)] {
            let write = core::Write::try_from(Write { page: 0, offset, data: "ab".into() });
            assert!(matches!(write, Err(Error::Invalid(_))), "{offset:?}");
        }
    }

    #[test]
    fn a_scan_of_a_large_volume_is_a_short_list_that_lacks_no_page() {
        let whole: PageSet = std::iter::once(0..PAGES_MAX).collect();
        let scattered: PageSet = (0..PAGES_MAX).step_by(16).collect();
        assert_eq!(PageSet::from(Reads::from(&whole)), whole);
        for read in [whole, scattered] {
            let sent = Reads::from(&read);
            assert!(
                sent.pages.len() <= core::limits::READS_MAX && sent.runs.len() <= READ_RUNS_MAX
            );
            // A node of release 0.6 sees only these.
            assert!(sent.pages.contains(&(NARROW_PAGES_MAX - 16)));
            let listed = PageSet::from(sent);
            assert_eq!(listed.union(&read), listed);
        }
    }
}
