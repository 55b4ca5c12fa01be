//! The database header, and the ways in which SQLite sees it differently from how it is stored.

use std::ops::Range;

use fencepost_client::{PAGE_BYTES, Page, PageNo};

use crate::{
    fault::{Fault, Result},
    schema::Schema,
    state::State,
};

pub const HEADER_BYTES: usize = 100;
const PAGE_SIZE: Range<usize> = 16..18;
/// Both bytes are 1 with a rollback journal, and 2 in WAL mode.
const FORMAT: Range<usize> = 18..20;
/// How many bytes at the end of each page are left to extensions.
const RESERVED: usize = 20;
const CHANGE_COUNTER: usize = 24;
const PAGE_COUNT: usize = 28;
const SCHEMA_COOKIE: usize = 40;

/// SQLite reads just these bytes when it takes a lock, and keeps its cache if they are unchanged.
pub const VERSION: Range<usize> = 24..40;
/// No header is filled with this, as it would count more pages than a volume has.
pub const VERSION_UNSEEN: u8 = 0xEE;

pub fn page_count(first: &[u8]) -> u32 {
    number(first, PAGE_COUNT)
}

/// The bytes of each page that SQLite uses, unless its pages are not the volume's.
pub fn usable_bytes(first: &[u8]) -> Option<usize> {
    let fits = first[PAGE_SIZE] == (PAGE_BYTES as u16).to_be_bytes();
    fits.then(|| PAGE_BYTES - usize::from(first[RESERVED]))
}

/// Whether SQLite wrote `first` to commit. A rollback writes the change counter that was there.
pub fn is_commit(first: &[u8], before: &State) -> bool {
    let counter = |page: &[u8]| number(page, CHANGE_COUNTER);
    before.first.as_deref().map(counter) != Some(counter(first))
}

pub fn other_page_size() -> Fault {
    Fault::refused(format!(
        "a volume's pages are {PAGE_BYTES} bytes; convert a file with: sqlite3 FILE 'PRAGMA \
         journal_mode=DELETE; PRAGMA page_size={PAGE_BYTES}; VACUUM'"
    ))
}

/// Translates the first page between the volume and one connection.
///
/// The schema cookie that SQLite sees never goes back, and rises whenever the [`Schema`] changes.
/// Where the stored cookie does not do that, it is shifted.
#[derive(Default)]
pub struct Lens {
    shift: u32,
    /// The cookie that SQLite last saw, and the schema that went with it.
    last: Option<(u32, Schema)>,
}

impl Lens {
    /// Notes the state that SQLite will read next.
    pub fn observe(&mut self, state: &State, schema: Schema) {
        if let Some((shown, last)) = &self.last {
            let least = shown.wrapping_add((!last.survives(&schema)).into());
            let lack = least.wrapping_sub(self.cookie(state));
            if lack.cast_signed() > 0 {
                self.shift = self.shift.wrapping_add(lack);
            }
        }
        self.accept(state, schema);
    }

    /// Notes a state whose schema SQLite knows, as it does after its own commit.
    pub fn accept(&mut self, state: &State, schema: Schema) {
        self.last = Some((self.cookie(state), schema));
    }

    /// The pages that held the schema last time.
    pub fn schema_pages(&self) -> impl Iterator<Item = PageNo> {
        self.last.iter().flat_map(|(_, schema)| schema.pages())
    }

    fn cookie(&self, state: &State) -> u32 {
        let stored = |first| number(first, SCHEMA_COOKIE).wrapping_add(self.shift);
        state.first.as_deref().map_or(self.shift, stored)
    }

    pub fn show(&self, stored: &[u8]) -> Page {
        translate(stored, self.shift)
    }

    pub fn store(&self, shown: &[u8]) -> Result<Page> {
        usable_bytes(shown).ok_or_else(other_page_size)?;
        Ok(translate(shown, self.shift.wrapping_neg()))
    }
}

/// Also takes the database out of WAL mode, in which a file may have been imported or restored.
fn translate(first: &[u8], shift: u32) -> Page {
    let mut page = first.to_vec();
    let cookie = number(first, SCHEMA_COOKIE).wrapping_add(shift);
    page[SCHEMA_COOKIE..][..4].copy_from_slice(&cookie.to_be_bytes());
    if page[FORMAT] == [2, 2] {
        page[FORMAT].fill(1);
    }
    page.into()
}

pub fn number(page: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| page[offset + index]))
}
