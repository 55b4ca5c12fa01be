//! `sqlite3_serialize`, which before SQLite 3.55 takes zeros for a page that it cannot read.
//!
//! It can fail only in its `PRAGMA page_count`, so every page is fetched then.

use fencepost_client::{Page, PageNo};

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    ffi::callers,
    lens,
    statement::Kind,
};

/// What `sqlite3_serialize` will read, kept until SQLite unlocks or the state changes.
#[derive(Default)]
pub struct Serialized {
    pub pages: Vec<Page>,
    /// Whether an empty volume is shown as a blank database, since SQLite needs a page.
    pub is_blank: bool,
    is_fetching: bool,
}

impl Database {
    /// `PRAGMA page_count` is being prepared. It will take no lock if SQLite has one already.
    pub fn prepare_page_count(&mut self) -> Result<()> {
        self.confirm_tip()?;
        if !matches!(self.phase, Phase::Unlocked) && callers::is_in_serialize() != Some(false) {
            self.fetch_all()?;
        }
        Ok(())
    }

    /// SQLite has taken a lock, perhaps for that pragma.
    pub(super) fn lock_to_serialize(&mut self) -> Result<()> {
        self.serialized = Serialized::default();
        if !self.connection.is_running(Kind::Serialize) || callers::is_in_serialize() == Some(false)
        {
            return Ok(());
        }
        // Nothing else may see that page, so the lock has to end with the call.
        self.serialized.is_blank = self.state().first.is_none()
            && callers::is_in_serialize() == Some(true)
            && self.connection.is_one_statement();
        self.fetch_all()
    }

    /// The page that SQLite is shown in the place of an empty volume, where it needs one.
    pub(super) fn blank(&self) -> Option<Page> {
        self.serialized.is_blank.then(lens::blank)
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
