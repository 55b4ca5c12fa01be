//! A reader's own copies of pages, of which those that it has not used for longest go first.

use fencepost_core::{Lsn, Page, PageNo};
use rustc_hash::FxHashMap;

/// Pages that are kept of each state: 16 MiB.
pub const KEPT_PAGES_MAX: usize = 4096;

#[derive(Default)]
pub struct Images {
    /// Each with the number of its last use.
    pages: FxHashMap<PageNo, (Page, u64)>,
    uses: u64,
    /// The commits up to here have been found to need no other page read ahead.
    pub suffice_through: Lsn,
}

impl Images {
    pub fn len(&self) -> usize {
        self.pages.len()
    }

    pub fn contains_key(&self, page: &PageNo) -> bool {
        self.pages.contains_key(page)
    }

    pub fn get(&mut self, page: PageNo) -> Option<Page> {
        let (image, used) = self.pages.get_mut(&page)?;
        self.uses += 1;
        *used = self.uses;
        Some(image.clone())
    }

    pub fn insert(&mut self, page: PageNo, image: Page) {
        self.make_room(1);
        self.uses += 1;
        self.pages.insert(page, (image, self.uses));
    }

    pub fn remove(&mut self, page: PageNo) -> Option<Page> {
        self.pages.remove(&page).map(|(image, _)| image)
    }

    /// Drops the pages from `end` on.
    pub fn truncate(&mut self, end: PageNo) {
        self.pages.retain(|page, _| *page < end);
    }

    pub fn append(&mut self, other: Self) {
        other.pages.into_iter().for_each(|(page, (image, _))| self.insert(page, image));
    }

    /// Lets `more` pages be inserted without any going. The inner pages of trees stay, as each commit
    /// uses them. To lose those would cost a feed that is behind one trip to the bucket for each.
    pub fn make_room(&mut self, more: usize) {
        if self.len() + more > KEPT_PAGES_MAX {
            // A quarter goes at once, so that this is seldom done.
            let kept = KEPT_PAGES_MAX - more.max(KEPT_PAGES_MAX / 4);
            let mut uses = Vec::from_iter(self.pages.values().map(|(_, used)| *used));
            let last_to_go = *uses.select_nth_unstable(self.len() - kept - 1).1;
            self.pages.retain(|_, (_, used)| *used > last_to_go);
            self.suffice_through = Lsn::EMPTY;
        }
    }
}
