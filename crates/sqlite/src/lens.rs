//! The ways in which SQLite sees the database header differently from how it is stored.

use std::ops::Range;

use fencepost_client::{Page, PageNo};
use fencepost_dbfile::Schema;
use fencepost_dbfile::header::{
    self, CHANGE_COUNTER, SCHEMA_COOKIE, number, translate, usable_bytes,
};

use crate::{
    fault::{Fault, Result},
    state::State,
};

/// The header's numbers from the schema cookie to the application's id.
const SETTINGS: Range<usize> = SCHEMA_COOKIE..72;

/// Whether SQLite wrote `first` to commit. A rollback writes the change counter that was there.
pub fn is_commit(first: &[u8], before: &State) -> bool {
    let counter = |page: &[u8]| number(page, CHANGE_COUNTER);
    before.first.as_deref().map(counter) != Some(counter(first))
}

/// Whether `first` is that of a database in which nothing has been made or set.
pub fn is_blank(first: &[u8]) -> bool {
    header::page_count(first) == 1 && first[SETTINGS].iter().all(|byte| *byte == 0)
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
    /// SQLite may still have a schema under this cookie or a lower one, from before a deletion.
    old_cookie: Option<u32>,
}

impl Lens {
    /// Notes the state that SQLite will read next.
    pub fn observe(&mut self, state: &State, schema: Schema) {
        if let Some((shown, last)) = &self.last {
            self.raise(state, shown.wrapping_add((!last.survives(&schema)).into()));
        }
        self.accept(state, schema);
    }

    /// Notes that SQLite has committed a first page of its own, whose cookie began again at 0.
    pub fn start_again(&mut self) {
        self.old_cookie = self.last.as_ref().map(|(shown, _)| *shown).filter(|shown| *shown > 0);
        self.shift = 0;
    }

    /// Mends what [`Self::start_again`] did, which only a new lock can. Returns whether it had to.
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
