//! The ways in which SQLite sees the database header differently from how it is stored.

use fencepost_client::{PAGE_BYTES, Page, PageNo};
use fencepost_dbfile::Schema;
use fencepost_dbfile::header::{
    self, CHANGE_COUNTER, HEADER_BYTES, SCHEMA_COOKIE, number, translate, usable_bytes,
};

use crate::{
    fault::{Fault, Result},
    state::State,
};

pub const DECOY_PAGES: u64 = 2;

/// Whether SQLite wrote `first` to commit. A rollback writes the change counter that was there.
pub fn is_commit(first: &[u8], before: Option<&[u8]>) -> bool {
    let counter = |page: &[u8]| number(page, CHANGE_COUNTER);
    before.map(counter) != Some(counter(first))
}

/// The only page of a database that holds nothing.
fn blank() -> Page {
    // The magic text, the page size, a rollback journal, no reserved bytes, and the fixed fractions.
    let mut page = b"SQLite format 3\0\x10\0\x01\x01\0\x40\x20\x20".to_vec();
    page.resize(PAGE_BYTES, 0);
    page[header::PAGE_COUNT..][..4].copy_from_slice(&1_u32.to_be_bytes());
    // The schema's root is a table's leaf without cells, whose content starts at the page's end.
    page[HEADER_BYTES..][..7].copy_from_slice(&[13, 0, 0, 0, 0, 0x10, 0]);
    page.into()
}

/// A first page whose cookie and change counter are no real one's. Its database has a second page,
/// so that a backup cannot take it for the whole.
pub fn decoy() -> Page {
    let mut page = blank().to_vec();
    page[HEADER_BYTES..].fill(0);
    for at in [CHANGE_COUNTER, SCHEMA_COOKIE] {
        page[at..][..4].fill(0xFF);
    }
    page.into()
}

pub fn other_page_size() -> Fault {
    Fault::refused(header::other_page_size())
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
    /// SQLite may have a schema under this cookie or a lower one, which it is to drop.
    old_cookie: Option<u32>,
    /// Whether another's commit has been shown since the last integrity check.
    has_moved: bool,
    /// Whether a check is being prepared again.
    is_renewed: bool,
}

impl Lens {
    /// Notes the state that SQLite will read next.
    pub fn observe(&mut self, state: &State, schema: Schema) {
        if let Some((shown, last)) = &self.last {
            self.raise(state, shown.wrapping_add((!last.survives(&schema)).into()));
            self.has_moved = true;
        }
        self.accept(state, schema);
    }

    /// Has the cookie pass the one under which SQLite has parsed its schema. After a failed `ALTER`
    /// that may be one which no state had, with a schema that was never saved.
    pub fn distrust(&mut self, parsed: Option<u32>) {
        self.old_cookie = self.old_cookie.max(parsed);
    }

    pub fn is_about_to_pass(&self) -> bool {
        self.old_cookie.is_some()
    }

    /// Notes that SQLite has committed a first page of its own, whose cookie began again at 0.
    pub fn start_again(&mut self) {
        self.old_cookie = self.last.as_ref().map(|(shown, _)| *shown).filter(|shown| *shown > 0);
        self.shift = 0;
    }

    /// FTS5 checks its index against what it remembers of it, and forgets that only with the schema.
    /// Once for each check is enough, and on a busy volume more would never end.
    pub fn renew_for_check(&mut self, is_checking: impl FnOnce() -> bool) {
        if !self.has_moved || !is_checking() {
            return;
        }
        if std::mem::take(&mut self.is_renewed) {
            self.has_moved = false;
        } else {
            self.is_renewed = true;
            self.old_cookie = self.old_cookie.max(self.last.as_ref().map(|(shown, _)| *shown));
        }
    }

    /// Makes SQLite drop an old schema, which only a new lock can. Returns whether it had to.
    pub fn pass_old_cookies(&mut self, state: &State) -> bool {
        let Some(old) = self.old_cookie.take() else { return false };
        self.raise(state, old.wrapping_add(1));
        if let Some((_, schema)) = self.last.take() {
            self.accept(state, schema);
        }
        true
    }

    fn raise(&mut self, state: &State, least: u32) {
        let lack = least.wrapping_sub(self.cookie(state));
        if lack.cast_signed() > 0 {
            self.shift = self.shift.wrapping_add(lack);
        }
    }

    /// Notes a state whose schema SQLite knows, as it does after its own commit.
    pub fn accept(&mut self, state: &State, schema: Schema) {
        self.last = Some((self.cookie(state), schema));
    }

    /// Whether it is the schema that SQLite last saw.
    pub fn keeps(&self, next: &Schema) -> bool {
        self.last.as_ref().is_some_and(|(_, last)| last.survives(next))
    }

    /// The pages that held the schema last time.
    pub fn schema_pages(&self) -> impl Iterator<Item = PageNo> {
        self.last.iter().flat_map(|(_, schema)| schema.pages())
    }

    pub fn schema_bytes(&self) -> impl Iterator<Item = u8> {
        self.last.iter().flat_map(|(_, schema)| schema.bytes())
    }

    pub fn cookie(&self, state: &State) -> u32 {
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
