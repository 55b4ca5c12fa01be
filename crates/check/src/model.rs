//! A volume too plain to be wrong. It restates the conflict rule, so as not to share its bugs.

use std::{collections::BTreeMap, ops::Range};

use fencepost_core::{Head, Lsn, PAGE_BYTES, PageNo, Write};

use crate::Pages;
use crate::attempt::{Condition, page_hash};

struct Written {
    content: Box<[u8; PAGE_BYTES]>,
    hash: u64,
    lsn: Lsn,
}

struct Resized {
    lsn: Lsn,
    cut: Range<PageNo>,
    grown: Range<PageNo>,
}

#[derive(Default)]
pub struct Model {
    head: Head,
    pages: BTreeMap<PageNo, Written>,
    resizes: Vec<Resized>,
    last_deletion: Lsn,
}

impl Model {
    pub fn head(&self) -> Head {
        self.head
    }

    pub fn page(&self, page: PageNo) -> Option<fencepost_core::Page> {
        self.pages.get(&page).map(|written| written.content.to_vec().into())
    }

    /// Applies a commit whose writes have passed `check_writes`.
    pub fn apply(&mut self, head: Head, writes: &[Write]) {
        let (lsn, before, after) = (head.lsn, self.head.page_count, head.page_count);
        if before != after {
            self.resizes.push(Resized { lsn, cut: after..before, grown: before..after });
            self.pages.split_off(&after);
        }
        for writes in writes.chunk_by(|one, next| one.page == next.page) {
            let blank = || Written { content: Box::new([0; PAGE_BYTES]), hash: 0, lsn };
            let page = self.pages.entry(writes[0].page).or_insert_with(blank);
            crate::shifts::patches(writes).for_each(|write| write.apply(&mut page.content[..]));
            (page.hash, page.lsn) = (page_hash(writes[0].page, &page.content[..]), lsn);
        }
        if head.deleted {
            self.last_deletion = lsn;
        }
        self.head = head;
    }

    /// What [`Pages`] sums these pages to. Those never written, or past the end, are zeros.
    pub fn sum(&self, pages: impl Iterator<Item = PageNo>) -> u64 {
        let hash = |page| match self.pages.get(&page) {
            Some(written) => written.hash,
            None => page_hash(page, &[0; PAGE_BYTES]),
        };
        pages.map(hash).fold(0, u64::wrapping_add)
    }

    pub fn holds(&self, pages: &Pages) -> bool {
        self.sum(pages.numbers.iter().copied()) == pages.sum
    }

    /// Whether a commit so far rules out a proposal with this condition.
    pub fn rules_out(&self, condition: &Condition) -> bool {
        let Condition { base, reads, writes } = condition;
        let Some(reads) = reads else { return self.head.lsn > *base };
        let footprint = reads.union(writes);
        let mut written = footprint.runs().iter().flat_map(|run| self.pages.range(run.clone()));
        let mut resizes = self.resizes.iter().rev().take_while(|resize| resize.lsn > *base);
        self.last_deletion > *base
            || written.any(|(_, page)| page.lsn > *base)
            || resizes
                .any(|size| footprint.meets(size.cut.clone()) || reads.meets(size.grown.clone()))
    }
}
