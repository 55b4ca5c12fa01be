//! Asks for rows to be [attached](super::attaching) to commits, and takes them in place of decoding.

use fencepost_core::attachment::ASK_GAP_COMMITS;
use fencepost_core::rows::Rows;
use fencepost_core::{Commit, Lsn, VolumeName};
use fencepost_proto::RowDecoder;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use super::{Caller, Database, attaching};

/// A decoder that skips a commit must read its pages again. That pays only if it skips this many.
const SKIPPED_MIN: u64 = 64;
/// A volume that is forgotten only asks once more.
const VOLUMES_MAX: usize = 1 << 15;

/// What this node has seen of the volumes whose rows it delivers.
pub struct Followed(Mutex<Cache<VolumeName, Seen>>);

#[derive(Clone, Copy, Default)]
struct Seen {
    ask_at: Lsn,
    /// The latest commit that came without rows.
    bare: Option<Lsn>,
    /// Set while commits with rows and without take turns, as when some tills use the extension.
    decodes_until: Lsn,
}

impl Default for Followed {
    fn default() -> Self {
        Self(Cache::new(VOLUMES_MAX).into())
    }
}

impl Seen {
    /// Whether to ask for rows now. If they have stopped coming, the writer may be a new one.
    fn asks(&mut self, lsn: Lsn, has_rows: bool) -> bool {
        let have_stopped = !has_rows && self.bare.is_none_or(|it| lsn.since(it) > SKIPPED_MIN);
        let is_due = lsn >= self.ask_at || have_stopped;
        if is_due {
            self.ask_at = Lsn(lsn.0 + ASK_GAP_COMMITS);
        }
        is_due
    }

    /// Whether to take a commit's rows. Each feed may bring the same commit.
    fn takes(&mut self, lsn: Lsn, has_rows: bool) -> bool {
        if !has_rows && self.bare < Some(lsn) {
            let skipped = self.bare.replace(lsn).map_or(0, |bare| lsn.since(bare) - 1);
            if (1..SKIPPED_MIN).contains(&skipped) {
                self.decodes_until = Lsn(lsn.0 + SKIPPED_MIN);
            }
        }
        has_rows && lsn > self.decodes_until
    }
}

impl Caller {
    /// The encoded rows of all ordinary tables, unless the commit has to be decoded.
    pub fn attached_rows(&self, volume: &VolumeName, commit: &Commit) -> Option<Vec<u8>> {
        let (lsn, attached) = (commit.lsn(), commit.attached_rows());
        let mut volumes = self.node().decoders.followed.0.lock();
        let mut seen = volumes.get(volume).copied().unwrap_or_default();
        // A feed that is behind asks too, or it would have to decode all that comes meanwhile.
        let (asks, takes) =
            (seen.asks(lsn, attached.is_some()), seen.takes(lsn, attached.is_some()));
        volumes.insert(volume.clone(), seen);
        drop(volumes);
        if asks {
            self.service().want_rows(volume);
        }
        attaching::unpack(commit, attached.filter(|_| takes)?)
            .inspect(|_| self.observer().count_rows(true))
    }
}

impl Database {
    /// The same for the wanted tables.
    pub(super) fn attached(&self, commit: &Commit) -> Option<Rows> {
        let encoded = self
            .tables
            .are_ordinary()
            .then(|| self.caller.attached_rows(&self.volume, commit))??;
        let mut rows = RowDecoder::default().decode(&encoded)?;
        rows.rows.retain(|row| self.tables.contains(&row.table));
        Some(rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 1,000 commits, each of which comes twice.
    fn taken(has_rows: impl Fn(u64) -> bool) -> usize {
        let mut seen = Seen::default();
        let lsns = (1..=1000).flat_map(|lsn| [lsn; 2]);
        lsns.filter(|lsn| seen.takes(Lsn(*lsn), has_rows(*lsn))).count() / 2
    }

    #[test]
    fn rows_are_taken_unless_commits_often_come_without() {
        assert_eq!(taken(|lsn| lsn > 5), 995);
        assert_eq!(taken(|lsn| lsn % 100 != 0), 990);
        assert_eq!(taken(|lsn| lsn % 10 != 0), 18);
        assert_eq!(taken(|lsn| lsn % 10 != 0 || lsn > 500), 18 + 500 - SKIPPED_MIN as usize);
    }
}
