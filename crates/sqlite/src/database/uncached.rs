//! A volume that is attached to another kind of database.
//!
//! The program can replace the extension's authorizer at any time. Then nothing keeps exclusive
//! locking mode from the volume, in which SQLite never unlocks. But SQLite holds the first page for a
//! whole transaction, and with a cache of no pages drops it at the end. So a second read of that page
//! under one lock shows that the lock has outlived its transaction.
//!
//! The other pages are [mapped](super::mapped), so the cache is hardly missed. SQLite would read no
//! page of an empty volume, so that is shown as a blank database.

use fencepost_client::Page;

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    ffi::Connection,
    lens, pragma,
    statement::Kind,
};

/// SQLite's own cache of the volume's pages.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Cache {
    #[default]
    On,
    /// The pragma that turns it off is running, and may lock the volume to load its schema.
    TurningOff,
    Off {
        has_read_first: bool,
    },
}

impl Database {
    /// A statement is about to lock the volume. Gives the connection if it must first turn the cache
    /// off, and then call [`Self::end_uncaching`].
    pub fn start_uncaching(&mut self) -> Option<Connection> {
        let connection = &self.connection;
        // Other locks end within their call, and SQLite takes no schema's name while it loads one.
        let is_due =
            self.needs_uncaching() && !connection.is_idle() && !connection.is_loading_schema();
        is_due.then(|| {
            self.cache = Cache::TurningOff;
            self.connection.clone()
        })
    }

    fn needs_uncaching(&self) -> bool {
        self.cache == Cache::On
            && self.may_go_stale()
            && !self.connection.main_is_a_volume()
            && !self.connection.is_running(Kind::Vacuum)
    }

    pub fn end_uncaching(&mut self, outcome: Result<()>) -> Result<()> {
        self.cache = if outcome.is_ok() { Cache::Off { has_read_first: false } } else { Cache::On };
        outcome
    }

    pub fn is_uncached(&self) -> bool {
        matches!(self.cache, Cache::Off { .. })
    }

    /// The page that SQLite is shown in the place of an empty volume, where it needs one.
    pub(super) fn blank(&self) -> Option<Page> {
        let is_needed = self.serialized.is_blank || self.is_uncached();
        (is_needed && self.shown.first.is_none()).then(|| lens::blank(self.auto_vacuum))
    }

    /// SQLite takes that setting from the first page if there is one, so the blank page must have it.
    pub fn set_auto_vacuum(&mut self, mode: &str) {
        self.auto_vacuum = pragma::AutoVacuum::of(mode);
        self.sqlite_is_stale |= self.blank().is_some();
    }

    /// SQLite is taking a lock. While it has a cache, the lock must end within its call, and SQLite
    /// would keep it for two statements that read any database.
    pub(super) fn start_counting_reads(&mut self) -> Result<()> {
        if let Cache::Off { has_read_first } = &mut self.cache {
            *has_read_first = false;
        } else if (self.cache == Cache::TurningOff || self.needs_uncaching())
            && self.connection.reads_in_several()
        {
            return Err(Fault::refused(
                "close other cursors before a volume is attached and first read",
            ));
        }
        Ok(())
    }

    /// SQLite reads the first page into its cache. After a failure it unlocks.
    pub(super) fn check_first_read(&mut self) -> Result<()> {
        if let Cache::Off { has_read_first } = &mut self.cache
            && !matches!(self.phase, Phase::Unlocked)
            && std::mem::replace(has_read_first, true)
        {
            self.connection.allow_unlocking();
            return Err(pragma::exclusive_locking());
        }
        Ok(())
    }
}
