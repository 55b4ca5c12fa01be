//! An attached volume whose connection lacks the extension's authorizer.
//!
//! Nothing keeps exclusive locking mode from it, in which SQLite never unlocks. But SQLite holds the
//! first page for a whole transaction, and with a cache of no pages drops it at the end. So a second
//! read of that page under one lock shows that the lock has outlived its transaction.

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    ffi::Connection,
    pragma,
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
        let is_due = self.cache == Cache::On
            && self.may_go_stale()
            && !connection.is_guarded()
            && !connection.is_idle()
            && !connection.is_running(Kind::Vacuum)
            && !connection.is_loading_schema();
        is_due.then(|| {
            self.cache = Cache::TurningOff;
            self.connection.clone()
        })
    }

    pub fn end_uncaching(&mut self, outcome: Result<()>) -> Result<()> {
        self.cache = if outcome.is_ok() { Cache::Off { has_read_first: false } } else { Cache::On };
        outcome
    }

    pub fn is_uncached(&self) -> bool {
        matches!(self.cache, Cache::Off { .. })
    }

    /// SQLite is taking a lock. One inside another's call must end there, and SQLite would keep it
    /// for a second running statement.
    pub(super) fn start_counting_reads(&mut self) -> Result<()> {
        match &mut self.cache {
            Cache::Off { has_read_first } => *has_read_first = false,
            Cache::TurningOff if self.connection.runs_several() => {
                return Err(Fault::refused("close other cursors before a volume's first read"));
            }
            Cache::On | Cache::TurningOff => {}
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
