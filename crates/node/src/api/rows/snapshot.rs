//! Starts a volume with all the rows that it has, and not with its first commit.
//!
//! The engine follows on from the snapshot's LSN. The client is told that the volume starts at 0, so a
//! cursor that is saved before the snapshot's last part leads to a new snapshot, and skips nothing.

use fencepost_core::{Cursor, Error, Lsn, Result, VolumeName};
use fencepost_service::Follow;
use rustc_hash::FxHashMap;

/// Which volumes of a feed start with a snapshot.
#[derive(Default)]
pub struct Snapshots {
    /// Each that exists, and would otherwise start at its first commit or from now.
    pub of_all: bool,
    /// These, at these LSNs. With 0 it is the head.
    pub named: FxHashMap<VolumeName, Lsn>,
}

impl Snapshots {
    pub fn has_any(&self) -> bool {
        self.of_all || !self.named.is_empty()
    }

    /// Moves the request's cursors to the snapshots, and says for each volume whether it has one.
    pub fn prepare(
        &self,
        request: &mut Follow,
    ) -> Result<impl Fn(&VolumeName) -> bool + Send + use<>> {
        let (of_all, mut listed) = (self.of_all, FxHashMap::default());
        if self.has_any() {
            request.prefix_from_head |= of_all;
            for (volume, cursor) in &mut request.cursors {
                let is_new = cursor.is_none_or(|cursor| cursor.lsn == Lsn::EMPTY);
                let at = self.named.get(volume).copied();
                if at.is_some() && !is_new {
                    return Err(Error::Invalid(format!("{volume} has a cursor and a snapshot")));
                }
                let at = at.or((of_all && is_new).then_some(Lsn::EMPTY));
                if let Some(at) = at {
                    *cursor = (at > Lsn::EMPTY).then(|| at.into());
                }
                listed.insert(volume.clone(), at.is_some());
            }
        }
        Ok(move |volume: &VolumeName| listed.get(volume).copied().unwrap_or(of_all))
    }
}

/// Takes the snapshots' LSNs out of the cursors from which the engine has started.
pub fn take_snapshots(
    started: &mut [(VolumeName, Cursor)],
    has_one: impl Fn(&VolumeName) -> bool,
) -> Vec<(VolumeName, Lsn)> {
    let wanted = started.iter_mut().filter(|(volume, at)| at.lsn > Lsn::EMPTY && has_one(volume));
    wanted.map(|(volume, at)| (volume.clone(), std::mem::take(at).lsn)).collect()
}
