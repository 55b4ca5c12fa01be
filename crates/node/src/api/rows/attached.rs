//! Takes the rows that a commit's [own node](super::attaching) has decoded, in place of decoding them.
//!
//! They come attached to a commit if this node has asked for that. Otherwise it fetches them.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use fencepost_core::attachment::ASK_GAP_COMMITS;
use fencepost_core::rows::Rows;
use fencepost_core::{Commit, Lsn, VolumeName};
use fencepost_proto::RowDecoder;
use fencepost_rows::{Reader, into_parts};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use super::attaching::{ASKED_COMMITS_MAX, may_be_kept};
use super::packing::{self, ATTACHED_BYTES_MAX};
use super::{Caller, Database, RowPart, is_old};
use crate::api::streams::now_or_on;

/// A decoder that skips a commit must read its pages again. That pays only if it skips this many.
const SKIPPED_MIN: u64 = 64;
/// The same for old commits, whose pages come from the bucket.
const OLD_SKIPPED_MIN: u64 = 4096;
/// A volume that is forgotten only asks once more.
const VOLUMES_MAX: usize = 1 << 15;
/// The commits whose rows are fetched at once.
const FETCHED_COMMITS_MAX: usize = 256;
/// A home starts afresh each time that it decodes a few commits. If it may have had to so often, with
/// no attached rows in between, a decoder that keeps its pages is cheaper.
const SMALL_FETCHES_MAX: u32 = 8;

/// What this node has seen of the volumes whose rows it delivers.
pub struct Followed(Mutex<Cache<VolumeName, Seen>>);

#[derive(Clone, Copy, Default)]
struct Seen {
    ask_at: Lsn,
    /// The latest commit that came without rows.
    bare: Option<Lsn>,
    /// Among fresh commits.
    gaps: Gaps,
}

/// The commits whose rows no node had.
#[derive(Clone, Copy, Default)]
struct Gaps {
    last: Option<Lsn>,
    /// Set while commits with rows and without take turns, as when some tills use the extension.
    decodes_until: Lsn,
}

/// What one decoder has fetched.
#[derive(Default)]
pub struct Fetched {
    /// For commits that it has yet to come to, in order.
    rows: VecDeque<(Lsn, Bytes)>,
    /// It fetches nothing up to here.
    through: Lsn,
    small_fetches: u32,
    /// Among old commits.
    gaps: Gaps,
}

impl Default for Followed {
    fn default() -> Self {
        Self(Cache::new(VOLUMES_MAX).into())
    }
}

impl Followed {
    fn change<T>(&self, volume: &VolumeName, change: impl FnOnce(&mut Seen) -> T) -> T {
        let volumes = &mut *self.0.lock();
        if let Some(mut seen) = volumes.get_mut(volume) {
            return change(&mut seen);
        }
        let mut seen = Seen::default();
        let result = change(&mut seen);
        volumes.insert(volume.clone(), seen);
        result
    }
}

impl Seen {
    /// Whether to ask for rows now. If they have stopped coming, the writer may be a new one.
    fn asks(&mut self, lsn: Lsn, has_rows: bool) -> bool {
        let have_stopped = !has_rows && self.bare.is_none_or(|it| lsn.since(it) > SKIPPED_MIN);
        self.bare = self.bare.max((!has_rows).then_some(lsn));
        let is_due = lsn >= self.ask_at || have_stopped;
        if is_due {
            self.ask_at = Lsn(lsn.0 + ASK_GAP_COMMITS);
        }
        is_due
    }
}

impl Gaps {
    /// Whether to take a commit's rows. Each feed may bring the same commit.
    fn takes(&mut self, lsn: Lsn, has_rows: bool, skipped_min: u64) -> bool {
        if !has_rows && self.last < Some(lsn) {
            let skipped = self.last.replace(lsn).map_or(0, |last| lsn.since(last) - 1);
            if (1..skipped_min).contains(&skipped) {
                self.decodes_until = Lsn(lsn.0 + skipped_min);
            }
        }
        has_rows && lsn > self.decodes_until
    }
}

impl Fetched {
    /// Whether to ask other nodes for the rows of this commit, which is the reader's next.
    pub fn is_due(&self, commit: &Commit, reader: &Reader) -> bool {
        commit.lsn() > self.through
            && may_be_kept(commit)
            && commit.attached_rows().is_none()
            && (is_old(commit) || self.prefers_home(commit, reader))
    }

    /// Whether it is cheaper for the home to decode this commit than for the reader.
    fn prefers_home(&self, commit: &Commit, reader: &Reader) -> bool {
        !reader.is_before(commit) && self.small_fetches < SMALL_FETCHES_MAX
    }

    pub fn weight_bytes(&self) -> usize {
        self.rows.iter().map(|(_, rows)| rows.len()).sum()
    }
}

impl Caller {
    /// The encoded rows of all ordinary tables, unless a decoder has to find them.
    pub fn attached_rows(&self, volume: &VolumeName, commit: &Commit) -> Option<Vec<u8>> {
        let attached = commit.attached_rows()?;
        let takes = self.see(volume, commit.lsn(), true).decodes_until < commit.lsn();
        let rows = takes.then(|| packing::unpack(commit, attached, ATTACHED_BYTES_MAX))?;
        rows.inspect(|_| self.observer().count_rows(true))
    }

    /// Asks for rows to be attached, if that is due. A feed that is behind asks too, or it would
    /// find none for the commits that come meanwhile.
    fn see(&self, volume: &VolumeName, lsn: Lsn, has_rows: bool) -> Gaps {
        let see = |seen: &mut Seen| (seen.asks(lsn, has_rows), seen.gaps);
        let (asks, gaps) = self.node().decoders.followed.change(volume, see);
        if asks {
            self.service().want_rows(volume);
        }
        gaps
    }
}

impl Database {
    /// Fetches the rows of the first of some consecutive commits, and of later ones that have none.
    pub(super) async fn fetch_rows(
        &self,
        commits: &[Arc<Commit>],
        reader: &Reader,
        fetched: &mut Fetched,
    ) {
        let next = commits.iter().take(FETCHED_COMMITS_MAX);
        let bare = next.filter(|it| may_be_kept(it) && it.attached_rows().is_none());
        let names = Vec::from_iter(bare.map(|it| (it.lsn(), it.head.checksum)));
        let (service, volume) = (self.caller.service().clone(), self.volume.clone());
        let may_decode = fetched.prefers_home(&commits[0], reader);
        fetched.small_fetches += u32::from(names.len() <= ASKED_COMMITS_MAX);
        let find = async move {
            let found = service.find_rows(&volume, &names, may_decode).await;
            Ok(names.iter().zip(found).filter_map(|((lsn, _), it)| Some((*lsn, it?))).collect())
        };
        self.caller.see(&self.volume, commits[0].lsn(), false);
        fetched.rows = now_or_on(&self.runtime, find).await.unwrap_or_default();
        // The answer may have been cut short after its last rows.
        let after_none = Lsn(commits[0].lsn().0 + OLD_SKIPPED_MIN);
        fetched.through = fetched.rows.back().map_or(after_none, |(lsn, _)| *lsn);
    }

    /// A commit's parts for the wanted tables, unless it has to be decoded here.
    pub(super) fn taken(
        &self,
        commit: &Commit,
        fetched: &mut Fetched,
    ) -> Option<Vec<Arc<RowPart>>> {
        let (lsn, attached) = (commit.lsn(), commit.attached_rows());
        let kept = fetched.rows.pop_front_if(|(of, _)| *of <= lsn);
        self.caller.see(&self.volume, lsn, attached.is_some());
        let has_rows = attached.is_some() || kept.is_some();
        let takes = match is_old(commit) {
            true => fetched.gaps.takes(lsn, has_rows, OLD_SKIPPED_MIN),
            false => {
                let takes = |seen: &mut Seen| seen.gaps.takes(lsn, has_rows, SKIPPED_MIN);
                self.caller.node().decoders.followed.change(&self.volume, takes)
            }
        };
        let encoded = match (attached, kept) {
            _ if !takes => return None,
            (Some(attached), _) => {
                fetched.small_fetches = 0;
                fetched.through = fetched.rows.back().map_or(lsn, |(last, _)| *last);
                vec![packing::unpack(commit, attached, ATTACHED_BYTES_MAX)?]
            }
            (None, kept) => packing::split(commit, &kept?.1)?,
        };
        self.wanted_parts(encoded).inspect(|_| self.caller.observer().count_rows(true))
    }

    /// The very parts that a reader of the wanted tables would give.
    fn wanted_parts(&self, encoded: Vec<Vec<u8>>) -> Option<Vec<Arc<RowPart>>> {
        if self.tables.are_all() {
            let parts = (1..=encoded.len()).rev().zip(encoded);
            return Some(parts.map(|(left, part)| RowPart::encoded(part, left == 1)).collect());
        }
        let (mut decoder, mut all) = (RowDecoder::default(), Rows::default());
        for part in encoded {
            let Rows { origin, rows, .. } = decoder.decode(&part)?;
            all.origin = origin;
            all.rows.extend(rows.into_iter().filter(|row| self.tables.contains(&row.table)));
        }
        Some(into_parts(all).map(RowPart::new).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 1,000 commits, each of which comes twice.
    fn taken(has_rows: impl Fn(u64) -> bool) -> usize {
        let mut gaps = Gaps::default();
        let lsns = (1..=1000).flat_map(|lsn| [lsn; 2]);
        lsns.filter(|lsn| gaps.takes(Lsn(*lsn), has_rows(*lsn), SKIPPED_MIN)).count() / 2
    }

    #[test]
    fn rows_are_taken_unless_commits_often_come_without() {
        assert_eq!(taken(|lsn| lsn > 5), 995);
        assert_eq!(taken(|lsn| lsn % 100 != 0), 990);
        assert_eq!(taken(|lsn| lsn % 10 != 0), 18);
        assert_eq!(taken(|lsn| lsn % 10 != 0 || lsn > 500), 18 + 500 - SKIPPED_MIN as usize);
    }
}
