//! What a volume needs of its connection's other databases.

use fencepost_client::At;

use super::{Database, Phase};
use crate::{
    fault::{Fault, Result},
    statement::Kind,
};

impl Database {
    /// Refuses a live volume beside a main database of another kind. `ATTACH` locks, and so fails.
    ///
    /// SQLite tells only the main database of `PRAGMA locking_mode = EXCLUSIVE`. It would then never
    /// unlock the volume, and would read an old state for good. The target of `VACUUM INTO` is
    /// attached only for that statement.
    pub(super) fn check_attachment(&self) -> Result<()> {
        let connection = &self.connection;
        if !self.is_live() || connection.main_is_a_volume() || connection.is_running(Kind::Vacuum) {
            return Ok(());
        }
        Err(Fault::refused(
            "a volume can be attached only to another volume, unless its URI has lsn or time; open \
             the volume as the main database, and attach the other one to it",
        ))
    }

    /// Two connections that each kept one volume's turn, and waited for the other's, would deadlock.
    pub(super) fn end_other_guesses(&self) -> Result<()> {
        self.connection.other_volumes().try_for_each(Self::end_guess)
    }

    /// Fails the transaction if it has seen an earlier state of this volume under another name.
    pub(super) fn check_other_names(&mut self) -> Result<()> {
        let (remote, state) = (&mut self.remote, &self.shown);
        let checked = self.connection.other_volumes().try_for_each(|other| {
            let is_behind = other.remote.options.volume == remote.options.volume
                && other.remote.options.at == At::Head
                && !matches!(other.phase, Phase::Unlocked)
                && other.shown.head.lsn < state.head.lsn;
            // One name may also be that of two volumes, in two clusters.
            if is_behind && (!remote.comes_to(state)? || other.remote.has(state)?) {
                return Err(Fault::lost(
                    "the transaction read an earlier state of the volume, under another name",
                ));
            }
            Ok(())
        });
        checked.map_err(|fault| self.fail(fault))
    }
}
