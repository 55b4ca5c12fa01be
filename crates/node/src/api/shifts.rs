//! Turns commits' shifts back into bytes, for feeds of changes, whose readers may lack the pages.

use std::collections::{BTreeMap, BTreeSet};
use std::{iter::Peekable, sync::Arc};

use fencepost_core::limits::READ_PAGES_MAX;
use fencepost_core::{Commit, Error, PAGE_BYTES, PageNo, Result, VolumeName};
use fencepost_service::{At, Service};

use super::feed::{Content, Part};

/// Consecutive commits of a volume, whose shifts need one read of the state before the first.
#[derive(Default)]
pub struct ShiftedRun {
    commits: Vec<Arc<Commit>>,
    pages: BTreeSet<PageNo>,
    /// Of their writes, once those are plain.
    plain_bytes: usize,
}

impl ShiftedRun {
    /// Takes the next run, if the next commit has shifts.
    pub fn take(commits: &mut Peekable<impl Iterator<Item = Arc<Commit>>>) -> Option<Self> {
        let mut run = Self::default();
        let mut next = Some(commits.next_if(|commit| commit.changes.inline().has_shifts())?);
        while let Some(commit) = next {
            run.pages.extend(commit.changes.inline().shifted_pages());
            run.plain_bytes += commit.changes.inline().span_bytes();
            run.commits.push(commit);
            let has_room = run.weight_bytes() < READ_PAGES_MAX * PAGE_BYTES;
            next = commits.next_if(|commit| has_room && commit.changes.uncarried().is_none());
        }
        Some(run)
    }

    /// Roughly the memory that loading it takes.
    pub fn weight_bytes(&self) -> usize {
        self.plain_bytes.max(self.pages.len() * PAGE_BYTES)
    }

    /// A part for each commit.
    pub async fn load(self, service: Arc<dyn Service>, volume: VolumeName) -> Result<Vec<Part>> {
        let first = &self.commits[0];
        let mut images =
            BTreeMap::from_iter(self.pages.iter().map(|it| (*it, vec![0; PAGE_BYTES])));
        let existing = Vec::from_iter(self.pages.range(..first.page_count_before).copied());
        for pages in existing.chunks(READ_PAGES_MAX) {
            let (state, found) =
                service.read(&volume, At::Lsn(first.lsn().previous()), pages).await?;
            if !first.follows(&state) {
                let why = "the bucket was put back from a copy during this read; try again";
                return Err(Error::Unavailable(why.into()));
            }
            images.extend(pages.iter().copied().zip(found.iter().map(|page| page.to_vec())));
        }
        let part = |commit: Arc<Commit>| {
            images.range_mut(commit.head.page_count..).for_each(|(_, image)| image.fill(0));
            for (page, patches) in commit.changes.inline().by_page() {
                if let Some(image) = images.get_mut(&page) {
                    patches.for_each(|patch| patch.apply(image));
                }
            }
            let content = Content::Writes(commit.unshifted(|page| &images[&page]));
            Part { volume: volume.clone(), commit, content, rows: None, more: false }
        };
        Ok(self.commits.into_iter().map(part).collect())
    }
}
