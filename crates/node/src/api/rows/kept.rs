//! The rows of the commits that this node's SQL has made in the last minutes.
//!
//! A commit loses its attached rows when it is stored. A feed that is late, or that has moved to
//! another node, gets them from here, so that no commit is decoded twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use fencepost_core::{Checksum, Lsn, VolumeName};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Rows are kept for this long, unless there is no room.
pub const KEPT_TIME: Duration = Duration::from_secs(600);
/// What a commit counts as beside its rows.
const ENTRY_BYTES: usize = 256;

/// A commit, by the state after it. A proposal that fails leaves an entry for which nobody asks.
pub type Name = (Lsn, Checksum);

pub struct Kept {
    volumes: FxHashMap<VolumeName, BTreeMap<Name, Bytes>>,
    /// The oldest first. Those that have been forgotten still count, until they would have gone.
    arrivals: VecDeque<Arrival>,
    bytes: usize,
    bytes_max: usize,
}

struct Arrival {
    volume: VolumeName,
    commit: Name,
    bytes: usize,
    at: Instant,
}

impl Kept {
    pub fn new(bytes_max: usize) -> Self {
        Self { volumes: FxHashMap::default(), arrivals: VecDeque::new(), bytes: 0, bytes_max }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, volume: &VolumeName, commits: &[Name]) -> Vec<Option<Bytes>> {
        let kept = self.volumes.get(volume);
        commits.iter().map(|commit| kept?.get(commit).cloned()).collect()
    }

    pub fn insert(&mut self, volume: &VolumeName, commit: Name, rows: Bytes) {
        let (bytes, now) = (ENTRY_BYTES + rows.len(), Instant::now());
        self.volumes.entry(volume.clone()).or_default().insert(commit, rows);
        self.arrivals.push_back(Arrival { volume: volume.clone(), commit, bytes, at: now });
        self.bytes += bytes;
        // A volume that has lost its last feed must not pay for all that has expired since at once.
        let is_due = |place, oldest: &Arrival| place < 2 && oldest.at + KEPT_TIME < now;
        for place in 0.. {
            let is_full = self.bytes > self.bytes_max;
            match self.arrivals.pop_front_if(|oldest| is_full || is_due(place, oldest)) {
                Some(oldest) => self.remove(&oldest),
                None => break,
            }
        }
    }

    fn remove(&mut self, Arrival { volume, commit, bytes, .. }: &Arrival) {
        self.bytes -= bytes;
        let Some(kept) = self.volumes.get_mut(volume) else { return };
        kept.remove(commit);
        if kept.is_empty() {
            self.volumes.remove(volume);
        }
    }

    /// Gives what it had of a volume, for the caller to drop outside any lock.
    pub fn forget(&mut self, volume: &VolumeName) -> impl Sized + use<> {
        self.volumes.remove(volume)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(lsn: u64) -> Name {
        (Lsn(lsn), Checksum([1; 16]))
    }

    fn has(kept: &Kept, volume: &VolumeName, lsns: &[u64]) -> Vec<bool> {
        let names = Vec::from_iter(lsns.iter().copied().map(name));
        kept.get(volume, &names).iter().map(Option::is_some).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_rows_go_when_there_is_no_room_or_their_time_is_over() {
        let [busy, quiet] = ["busy", "quiet"].map(|it| it.parse::<VolumeName>().unwrap());
        let (mut kept, rows) = (Kept::new(10 * (ENTRY_BYTES + 4)), Bytes::from("rows"));
        kept.insert(&quiet, name(1), rows.clone());
        (1..=11).for_each(|lsn| kept.insert(&busy, name(lsn), rows.clone()));
        assert_eq!(has(&kept, &busy, &[1, 2, 11]), [false, true, true]);
        assert_eq!(kept.volumes.len(), 1);

        tokio::time::sleep(2 * KEPT_TIME).await;
        (2..=6).for_each(|lsn| kept.insert(&quiet, name(lsn), rows.clone()));
        assert_eq!(has(&kept, &busy, &[11]), [false]);
        assert_eq!(kept.bytes(), 5 * (ENTRY_BYTES + 4));
    }

    #[tokio::test]
    async fn rows_are_found_only_for_their_own_volume_and_history() {
        let [shop, fork] = ["shop", "fork"].map(|it| it.parse::<VolumeName>().unwrap());
        let mut kept = Kept::new(usize::MAX);
        kept.insert(&shop, name(1), "saved".into());
        kept.insert(&shop, (Lsn(1), Checksum([2; 16])), "lost".into());
        assert_eq!(kept.get(&shop, &[name(1)]), [Some("saved".into())]);
        assert_eq!(has(&kept, &fork, &[1]), [false]);
        kept.forget(&shop);
        assert_eq!(has(&kept, &shop, &[1]), [false]);
    }
}
