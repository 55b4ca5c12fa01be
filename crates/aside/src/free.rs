//! The list of free pages, by <https://sqlite.org/fileformat.html#the_freelist>.
//!
//! It is a chain of *trunks*, each of which lists *leaves*. A leaf may hold any bytes. SQLite takes
//! pages from the first trunk and gives them back there, so it comes to the last trunk's leaves last.

use anyhow::{Context, Result, ensure};
use fencepost_client::{PAGE_BYTES, Page, PageNo, limits::PAGES_MAX};
use fencepost_dbfile::btree::pointer;
use fencepost_dbfile::header::{self, FIRST_FREE_TRUNK, number};

use crate::layer::Pages;

/// SQLite leaves the page at 1 GiB unused, for file locks.
const LOCK_PAGE: PageNo = ((1 << 30) / PAGE_BYTES) as PageNo;
/// Where the header has these numbers. The last says for which change the size was written.
const PAGE_COUNT: usize = 28;
const FREE_COUNT: usize = 36;
const SIZE_VALID_FOR: usize = 92;
const GARBLED: &str = "the database's list of free pages is garbled";

pub struct FreeList {
    first_page: Page,
    usable: usize,
    pub page_count: u32,
    /// The last of the chain comes first.
    trunks: Vec<Trunk>,
}

struct Trunk {
    page: PageNo,
    leaves: Vec<PageNo>,
    has_changed: bool,
}

impl FreeList {
    pub async fn read(
        first_page: Page,
        usable: usize,
        mut read: impl AsyncFnMut(PageNo) -> Result<Page>,
    ) -> Result<Self> {
        let page_count = header::page_count(&first_page);
        let mut is_listed = vec![false; page_count as usize];
        let mut check = |page: Option<PageNo>| {
            let page = page.filter(|page| (1..page_count).contains(page));
            page.filter(|page| !std::mem::replace(&mut is_listed[*page as usize], true))
                .context(GARBLED)
        };
        let (mut next, mut trunks) = (pointer(&first_page, FIRST_FREE_TRUNK), Vec::new());
        while next.is_some() {
            let page = check(next)?;
            let data = read(page).await?;
            let leaves =
                (0..number(&data, 4) as usize).map(|leaf| check(pointer(&data, 8 + 4 * leaf)));
            trunks.push(Trunk { page, leaves: leaves.collect::<Result<_>>()?, has_changed: false });
            next = pointer(&data, 0);
        }
        trunks.reverse();
        let list = Self { first_page, usable, page_count, trunks };
        ensure!(list.count() == number(&list.first_page, FREE_COUNT), GARBLED);
        Ok(list)
    }

    fn count(&self) -> u32 {
        self.trunks.iter().map(|trunk| 1 + trunk.leaves.len() as u32).sum()
    }

    pub fn trunks(&self) -> impl Iterator<Item = PageNo> {
        self.trunks.iter().map(|trunk| trunk.page)
    }

    /// Those that SQLite would take last come first.
    pub fn leaves(&self) -> impl Iterator<Item = PageNo> {
        self.trunks.iter().flat_map(|trunk| &trunk.leaves).copied()
    }

    /// Makes the database longer by this many leaves and their trunks, as far as a volume allows.
    pub fn grow(&mut self, mut leaves: usize) {
        let mut pages = (self.page_count..PAGES_MAX).filter(|page| *page != LOCK_PAGE);
        while leaves > 0
            && let Some(page) = pages.next()
        {
            // Old versions of SQLite take a fuller trunk for a corrupt one.
            let listed = Vec::from_iter(pages.by_ref().take(leaves.min(self.usable / 4 - 8)));
            leaves -= listed.len();
            self.page_count = listed.last().unwrap_or(&page) + 1;
            self.trunks.push(Trunk { page, leaves: listed, has_changed: true });
        }
    }

    pub fn remove(&mut self, leaves: &Pages) {
        let count = self.count();
        for trunk in &mut self.trunks {
            let before = trunk.leaves.len();
            trunk.leaves.retain(|leaf| !leaves.contains(leaf));
            trunk.has_changed |= trunk.leaves.len() < before;
        }
        assert_eq!(count - self.count(), leaves.len() as u32, "the index is in free pages");
    }

    /// The trunks that have changed, and the first page as one more transaction leaves it.
    pub fn changed_pages(&self) -> Vec<(PageNo, Page)> {
        let (mut pages, mut next) = (Vec::new(), 0);
        for Trunk { page, leaves, has_changed } in &self.trunks {
            if *has_changed {
                let numbers = [next, leaves.len() as u32]
                    .into_iter()
                    .chain(leaves.iter().map(|leaf| leaf + 1));
                let mut data = Vec::from_iter(numbers.flat_map(u32::to_be_bytes));
                data.resize(PAGE_BYTES, 0);
                pages.push((*page, data.into()));
            }
            next = page + 1;
        }
        let mut first = self.first_page.to_vec();
        let change = number(&first, header::CHANGE_COUNTER).wrapping_add(1);
        for (at, value) in [
            (header::CHANGE_COUNTER, change),
            (SIZE_VALID_FOR, change),
            (PAGE_COUNT, self.page_count),
            (FIRST_FREE_TRUNK, next),
            (FREE_COUNT, self.count()),
        ] {
            first[at..][..4].copy_from_slice(&value.to_be_bytes());
        }
        pages.push((0, first.into()));
        pages
    }
}
