//! `sqlite3_serialize`, which before SQLite 3.55 takes zeros for a page that it cannot read.
//!
//! It can fail only in its `PRAGMA page_count`, so every page is fetched then. No call tells whose
//! pragma that is, but SQLite's own always names its database.

use fencepost_client::{Page, PageNo};

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    statement::Kind,
};

/// What `sqlite3_serialize` will read, kept until SQLite unlocks or the state changes.
#[derive(Default)]
pub struct Serialized {
    pub pages: Vec<Page>,
    /// Whether the `PRAGMA page_count` that is being prepared is known to name no database.
    is_bare_count: bool,
    is_fetching: bool,
}

impl Database {
    /// Only the authorizer hears that, just before [`Self::prepare_page_count`].
    pub fn expect_bare_page_count(&mut self) {
        self.serialized.is_bare_count = true;
    }

    /// `PRAGMA page_count` is being prepared. It will take no lock if SQLite has one already.
    pub fn prepare_page_count(&mut self) -> Result<()> {
        let is_bare = std::mem::take(&mut self.serialized.is_bare_count);
        self.confirm_tip()?;
        if !matches!(self.phase, Phase::Unlocked) && !is_bare {
            self.fetch_all()?;
        }
        Ok(())
    }

    /// SQLite has taken a lock, perhaps for that pragma.
    pub(super) fn lock_to_serialize(&mut self) -> Result<()> {
        self.serialized = Serialized::default();
        if self.connection.is_running(Kind::Serialize) { self.fetch_all() } else { Ok(()) }
    }

    fn fetch_all(&mut self) -> Result<()> {
        self.serialized.is_fetching = true;
        let pages: Result<Vec<_>> = (0..self.state().head.page_count)
            .filter_map(|page| self.stored_page(page).transpose())
            .collect();
        self.serialized.is_fetching = false;
        self.serialized.pages = pages?;
        Ok(())
    }

    /// For `sqlite3_serialize`, a read outlasts the timeout and the turn.
    pub(super) fn insist(&mut self, page: PageNo, mut fault: Fault) -> Result<Page> {
        if !self.serialized.is_fetching && !self.connection.is_running(Kind::Serialize) {
            return Err(fault);
        }
        let mut may_pass = fault.may_pass || fault.is_lost();
        while may_pass && !self.connection.is_interrupted() {
            let saved = self.await_tip();
            match saved.and_then(|()| self.durable.read(&mut self.remote, &mut self.ahead, page)) {
                Ok(data) => return Ok(data),
                Err(next) => (may_pass, fault) = (next.may_pass, next),
            }
        }
        Err(self.fail(fault))
    }
}
