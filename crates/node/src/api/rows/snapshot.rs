//! Starts a volume with all the rows that it has, and not with its first commit.
//!
//! The engine follows on from the snapshot's LSN. The client is told that the volume starts at 0, so a
//! cursor that is saved before the snapshot's last part leads to a snapshot again, and skips nothing.

use fencepost_consumers::Cursors;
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
    /// Whether they are a consumer's, for all its workers.
    pub are_fixed: bool,
}

impl Snapshots {
    pub fn has_any(&self) -> bool {
        self.of_all || !self.named.is_empty()
    }

    /// Takes the consumer's snapshots in the place of any at the head.
    pub fn fix(&mut self, request: &mut Follow, mut fixed: Cursors) {
        self.of_all = false;
        fixed.retain(|volume, _| request.share.is_none_or(|share| share.covers(volume)));
        for (volume, cursor) in &request.cursors {
            let is_new = cursor.is_none_or(|cursor| cursor.lsn == Lsn::EMPTY);
            let is_open = self.named.get(volume).map_or(is_new, |at| *at == Lsn::EMPTY);
            if let Some(lsn) = fixed.remove(volume).filter(|_| is_open) {
                self.named.insert(volume.clone(), lsn);
            }
        }
        if let Some(prefix) = &request.prefix {
            fixed.retain(|volume, lsn| *lsn > Lsn::EMPTY && volume.as_str().starts_with(prefix));
            request.cursors.extend(fixed.keys().map(|volume| (volume.clone(), None)));
            self.named.extend(fixed);
        }
        self.named.retain(|_, at| *at > Lsn::EMPTY);
        self.are_fixed = true;
    }

    /// What a worker must ask for when it reconnects, for each volume that starts at 0: the LSN of
    /// its snapshot, or 0 for none. Empty for any other feed.
    pub fn fixed_for(&self, started: &[(VolumeName, Cursor)]) -> Cursors {
        let new = started.iter().filter(|(_, at)| self.are_fixed && at.lsn == Lsn::EMPTY);
        new.map(|(it, _)| (it.clone(), self.named.get(it).copied().unwrap_or_default())).collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_names_one_snapshot_gets_the_others_that_are_due() {
        let [own, gained] = ["shop-1", "shop-2"].map(|it| it.parse::<VolumeName>().unwrap());
        let mut snapshots = Snapshots::default();
        snapshots.named.insert(own.clone(), Lsn(3));
        let (cursors, prefix) = (vec![(own.clone(), None)], Some("shop-".into()));
        let due = Cursors::from([(own, Lsn(3)), (gained, Lsn(5))]);
        snapshots.fix(&mut Follow { cursors, prefix, ..Follow::default() }, due.clone());
        assert_eq!(Cursors::from_iter(snapshots.named), due);
    }
}
