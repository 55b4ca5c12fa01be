//! Pages, writes to them, and sets of their numbers.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PAGE_BYTES, WriteRef};

/// A small [`PageSet`] is not worth moving in order to shrink it.
const SPARE_RUNS_MAX: usize = 64;

/// A page's position in its volume, from 0.
pub type PageNo = u32;

/// A page's content: always [`PAGE_BYTES`] long.
pub type Page = Bytes;

/// A page that was never written.
pub fn zero_page() -> Page {
    Bytes::from_static(&[0; PAGE_BYTES])
}

/// New bytes for all or part of one page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// The page that changes.
    pub page: PageNo,
    /// Where in the page `data` goes.
    pub offset: u16,
    /// The new bytes.
    pub data: Bytes,
}

impl Write {
    /// A write that replaces a page.
    pub fn whole(page: PageNo, data: Page) -> Self {
        Self { page, offset: 0, data }
    }

    /// Whether the page's earlier content no longer matters.
    pub fn is_whole(&self) -> bool {
        self.borrowed().is_whole()
    }

    /// The bytes of the page that change.
    pub fn span(&self) -> Range<usize> {
        self.borrowed().span()
    }

    /// Changes `page`. The write must have passed [`check_writes`](crate::check_writes).
    pub fn apply(&self, page: &mut [u8]) {
        self.borrowed().apply(page);
    }

    /// The same write, without a share of its bytes.
    pub fn borrowed(&self) -> WriteRef<'_> {
        WriteRef { page: self.page, offset: self.offset, data: &self.data }
    }
}

/// A set of page numbers, held as sorted runs so that a whole volume is one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<PageNo>>")]
pub struct PageSet(Vec<Range<PageNo>>);

impl PageSet {
    /// Every page that a volume can have, and the one past its end.
    pub fn all() -> Self {
        std::iter::once(0..PageNo::MAX).collect()
    }

    /// The runs, ascending, none empty and none touching another.
    pub fn runs(&self) -> &[Range<PageNo>] {
        &self.0
    }

    /// The pages, ascending.
    pub fn iter(&self) -> impl Iterator<Item = PageNo> + '_ {
        self.0.iter().flat_map(Range::clone)
    }

    /// How many pages the set has.
    pub fn len(&self) -> usize {
        self.0.iter().map(ExactSizeIterator::len).sum()
    }

    /// Whether the set has no page.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One past the highest page, or 0.
    pub fn end(&self) -> PageNo {
        self.0.last().map_or(0, |run| run.end)
    }

    /// Whether `page` is in the set.
    pub fn contains(&self, page: PageNo) -> bool {
        self.meets(page..page.saturating_add(1))
    }

    /// Whether any page of `range` is in the set.
    pub fn meets(&self, range: Range<PageNo>) -> bool {
        let first = self.0.partition_point(|run| run.end <= range.start);
        !range.is_empty() && self.0.get(first).is_some_and(|run| run.start < range.end)
    }

    /// Whether the two sets share a page.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (few, many) = if self.0.len() < other.0.len() { (self, other) } else { (other, self) };
        few.0.iter().any(|run| many.meets(run.clone()))
    }

    /// The pages of both sets.
    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).cloned().collect()
    }
}

impl From<Vec<Range<PageNo>>> for PageSet {
    fn from(mut runs: Vec<Range<PageNo>>) -> Self {
        runs.retain(|run| !run.is_empty());
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup_by(|next, kept| {
            let joins = next.start <= kept.end;
            if joins {
                kept.end = kept.end.max(next.end);
            }
            joins
        });
        // Budgets count the runs, of which a scan of any length leaves one.
        runs.shrink_to(SPARE_RUNS_MAX);
        Self(runs)
    }
}

impl FromIterator<Range<PageNo>> for PageSet {
    fn from_iter<I: IntoIterator<Item = Range<PageNo>>>(runs: I) -> Self {
        Vec::from_iter(runs).into()
    }
}

impl FromIterator<PageNo> for PageSet {
    fn from_iter<I: IntoIterator<Item = PageNo>>(pages: I) -> Self {
        pages.into_iter().map(|page| page..page.saturating_add(1)).collect()
    }
}
