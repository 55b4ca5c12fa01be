//! The ways in which SQLite sees the database header differently from how it is stored.

use fencepost_client::{Page, PageNo};
use fencepost_dbfile::Schema;
use fencepost_dbfile::header::{
    self, CHANGE_COUNTER, SCHEMA_COOKIE, number, translate, usable_bytes,
};

use crate::{
    fault::{Fault, Result},
    state::State,
};

/// Whether SQLite wrote `first` to commit. A rollback writes the change counter that was there.
pub fn is_commit(first: &[u8], before: &State) -> bool {
    let counter = |page: &[u8]| number(page, CHANGE_COUNTER);
    before.first.as_deref().map(counter) != Some(counter(first))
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
