//! Whether what an open transaction has told its client rests on a commit that may yet be lost.
//!
//! A turn's state has commits that are still on their way to the store. If the transaction has read
//! no page that they wrote, the durable state would have given it the same results.

use std::sync::Arc;

use fencepost_core::{Changes, Commit, PageNo, Patch};
use fencepost_dbfile::header;
use rustc_hash::FxHashSet;

/// The pages that SQLite has asked for since its cache was empty. By default they are unknown.
#[derive(Default)]
pub struct Reads(Option<FxHashSet<PageNo>>);

impl Reads {
    pub fn none_yet() -> Self {
        Self(Some(FxHashSet::default()))
    }

    pub fn add(&mut self, page: PageNo) {
        self.0.iter_mut().for_each(|pages| _ = pages.insert(page));
    }

    pub fn rest_on(&self, commits: &[Arc<Commit>]) -> bool {
        let Some(pages) = &self.0 else { return !commits.is_empty() };
        // The first page stands for the schema, which SQLite keeps parsed.
        let was_read = |write: Patch| match write.page {
            0 => !header::is_bookkeeping(write.span()),
            page => pages.contains(&page),
        };
        commits.iter().any(|commit| match &commit.changes {
            Changes::Inline(writes) => {
                commit.head.page_count < commit.page_count_before || writes.iter().any(was_read)
            }
            Changes::Bulk(_) | Changes::Fork(_) => true,
        })
    }
}
