//! Keeps a transaction at the schema in which it has missed a table or a column.
//!
//! Before SQLite says "no such table" it locks to check its schema, and unlocks even inside a
//! transaction. That has read only the schema, so it may still move on to any state that has the same.

use fencepost_dbfile::Schema;

use super::{Database, Phase};
use crate::{fault::Result, state::Durable};

impl Database {
    /// A lock has found the latest state. Goes back to the last one if need be.
    pub(super) fn heed_miss(&mut self) -> Result<()> {
        self.miss.take_if(|mark| !self.connection.has_mark(mark));
        self.is_held_back = false;
        if self.miss.is_some() {
            let schema = Schema::read(|page| self.stored_page(page))?;
            if !self.lens.keeps(&schema) {
                self.is_held_back = true;
                (self.phase, self.durable) =
                    (Phase::Reading, Durable::new(self.shown.clone(), None));
            }
        }
        Ok(())
    }

    /// Notes whether this lock is such a check. If the `last_cookie` is gone, SQLite looks again.
    pub(super) fn note_miss(&mut self, last_cookie: u32) {
        let connection = &self.connection;
        if self.miss.is_none()
            && self.is_live()
            && connection.is_in_transaction()
            && connection.is_idle()
            && self.lens.cookie(&self.shown) == last_cookie
            && !connection.is_loading_schema()
        {
            self.miss = connection.mark_transaction();
        }
    }
}
