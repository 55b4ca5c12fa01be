//! What a transaction has written and not yet committed.

use std::collections::BTreeMap;

use fencepost_core::{Page, PageNo, Write, changed_bytes};

/// Pages, and a size, that lie over some state of a volume.
#[derive(Default)]
pub struct Draft {
    pages: BTreeMap<PageNo, Page>,
    /// The size, once SQLite has changed it.
    page_count: Option<u32>,
}

impl Draft {
    /// The page, if it has been written.
    pub fn get(&self, page: PageNo) -> Option<&Page> {
        self.pages.get(&page)
    }

    /// Whether no page has been written.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The pages written, ascending.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = PageNo> {
        self.pages.keys().copied()
    }

    /// The size now, of a volume that had `before` pages.
    pub fn page_count(&self, before: u32) -> u32 {
        let written = self.pages.last_key_value().map_or(0, |(last, _)| last + 1);
        self.page_count.unwrap_or(before).max(written)
    }

    /// Replaces a page.
    pub fn write(&mut self, page: PageNo, data: Page) {
        self.pages.insert(page, data);
    }

    /// Sets the size.
    pub fn truncate(&mut self, page_count: u32) {
        self.pages.split_off(&page_count);
        self.page_count = Some(page_count);
    }

    /// The changed bytes of each page whose `old` content is at hand, and the others whole.
    pub fn into_writes(self, old: impl Fn(PageNo) -> Option<Page>) -> Vec<Write> {
        let writes = self.pages.into_iter().flat_map(|(page, new)| match old(page) {
            Some(old) => changed_bytes(page, &old, &new),
            None => vec![Write::whole(page, new)],
        });
        writes.collect()
    }
}
