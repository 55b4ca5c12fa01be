//! Pages that SQLite uses in place, as those of a mapped file, while it has [no cache](super::uncached).

use std::{collections::BTreeMap, sync::Arc};

use fencepost_client::{PAGE_BYTES, PageNo};

use super::{Database, pages::page_number};
use crate::fault::Result;

/// About as many as SQLite's own cache holds. Past this all are forgotten.
const KEPT_PAGES_MAX: usize = 512;
/// SQLite may read this far past the end of a damaged page.
const PADDING_BYTES: usize = 256;

type Padded = Arc<[u8; PAGE_BYTES + PADDING_BYTES]>;

#[derive(Default)]
pub struct Mapped {
    kept: BTreeMap<PageNo, Padded>,
    /// One for each pointer that SQLite holds.
    lent: Vec<Padded>,
}

impl Mapped {
    /// The pages may be about to change.
    pub fn forget(&mut self) {
        self.kept.clear();
    }

    pub fn take_back(&mut self, pointer: *const u8) {
        if let Some(index) = self.lent.iter().rposition(|page| page.as_ptr() == pointer) {
            self.lent.swap_remove(index);
        }
    }

    fn keep(&mut self, page: PageNo, data: &[u8]) -> Padded {
        if self.kept.len() == KEPT_PAGES_MAX {
            self.forget();
        }
        let mut padded = [0; PAGE_BYTES + PADDING_BYTES];
        padded[..PAGE_BYTES].copy_from_slice(data);
        self.kept.entry(page).or_insert(Arc::new(padded)).clone()
    }
}

impl Database {
    /// A pointer that is good until [`Mapped::take_back`]. Without one, SQLite reads the page.
    pub fn map(&mut self, offset: u64) -> Result<Option<*const u8>> {
        let page = page_number(offset);
        // A rollback drops the draft with no write, so none of its pages may be kept.
        if !self.is_uncached() || self.draft.get(page).is_some() {
            return Ok(None);
        }
        let padded = match self.mapped.kept.get(&page) {
            Some(padded) => padded.clone(),
            None => match self.read_page(page)? {
                Some(data) => self.mapped.keep(page, &data),
                None => return Ok(None),
            },
        };
        Ok(Some(self.mapped.lent.push_mut(padded).as_ptr()))
    }
}
