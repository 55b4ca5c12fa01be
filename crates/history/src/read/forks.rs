//! What a forked volume's pages start from.
//!
//! A fork commit has no rows. It is a cut to no pages, and its segment's ledger names the parent. So a
//! page whose rows end at that cut, with no whole page among them, starts from the parent's and not
//! from zeros. A later cut hides the parent's pages as it hides any others.

use std::collections::BTreeMap;

use fencepost_core::{Error, Fork, Lsn, Page, PageNo, Result, VolumeName};
use fencepost_wire::segments::Segment;
use futures::future::{BoxFuture, try_join_all};

use super::Reader;
use crate::format::Cuts;
use crate::{History, Pin, Priority, ShardHistory, Tail, write::few_at_once};

/// Reads the pages of forks' parents, which are in other shards, and may not be compacted yet.
pub trait Parents: Send + Sync {
    /// `pages` as the fork's parent had them.
    fn pages<'a>(
        &'a self,
        history: &'a History,
        fork: &'a Fork,
        pages: Vec<PageNo>,
        priority: Priority,
    ) -> BoxFuture<'a, Result<Vec<Page>>>;
}

impl History {
    /// The forks that some state in a shard's segments rests on, by their pins.
    pub async fn forks(&self, shard: &ShardHistory) -> Result<BTreeMap<Pin, Fork>> {
        let ledgers =
            few_at_once(shard.segments.iter().map(|it| self.ledger(it)).collect()).await?;
        let forks = ledgers.iter().flat_map(|ledger| &ledger.forks);
        Ok(forks.map(|((child, lsn), fork)| (Pin::of(child, *lsn, fork), fork.clone())).collect())
    }

    /// Whether retention has left the pages of a state.
    pub async fn keeps(&self, shard: &ShardHistory, volume: &VolumeName, at: Lsn) -> Result<bool> {
        Ok(self.trimmed(shard).await?.keeps(volume, at))
    }

    /// Whether the parent's shard has the very state that a fork names, with its pages.
    pub async fn has_parent(&self, shard: &ShardHistory, tail: &Tail, fork: &Fork) -> Result<bool> {
        let Fork { parent, state, .. } = fork;
        let trimmed = self.trimmed(shard).await?;
        let newest = tail.runs.get(parent).into_iter().flatten().map(|commit| &commit.head);
        if newest.chain(trimmed.pinned(parent)).any(|head| head == state) {
            return Ok(true);
        }
        match self.head(shard, parent, state.lsn).await {
            Err(Error::Expired { .. } | Error::NoSuchLsn { .. }) => Ok(false),
            head => Ok(head? == *state),
        }
    }

    /// The parent's image of each of `pages` that it has, with the number that the caller gave it.
    pub(super) async fn parents_pages(
        &self,
        (pin, fork): (Pin, &Fork),
        pages: Vec<(PageNo, usize)>,
        priority: Priority,
    ) -> Result<Vec<(usize, Page)>> {
        let (pages, positions): (Vec<_>, Vec<_>) =
            pages.into_iter().filter(|(page, _)| *page < fork.state.page_count).unzip();
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let parents = self.parents.as_ref().expect("whoever reads pages can read parents");
        match parents.pages(self, fork, pages, priority).await {
            // The child's state may have expired too, which a newer history of its shard would show.
            Err(Error::Expired { .. }) => {
                Err(Error::damaged(pin.key(), "retention has dropped the state that it kept"))
            }
            images => Ok(positions.into_iter().zip(images?).collect()),
        }
    }
}

impl Reader<'_> {
    /// The same for those of the `open` pages that start from a parent's at `at`.
    pub(super) async fn inherited(
        self,
        segments: &[Segment],
        at: Lsn,
        mut open: Vec<(PageNo, usize)>,
    ) -> Result<Vec<(usize, Page)>> {
        if open.is_empty() || !segments.iter().any(|it| it.has_cuts && it.ledger.is_some()) {
            return Ok(Vec::new());
        }
        let entries = try_join_all(segments.iter().map(|it| self.cut_entries(it, at))).await?;
        let stairs = Cuts::join(&self.blocks(&entries.concat()).await?).between(Lsn::EMPTY, at);
        let Some(lsn) = stairs.last_cut(0) else { return Ok(Vec::new()) };
        let holder = entries.iter().rposition(|all| all.iter().any(|it| it.about.earliest <= lsn));
        let ledger = self.history.ledger(&segments[holder.unwrap_or_default()]).await?;
        let Some(fork) = ledger.forks.get(&(self.volume.clone(), lsn)) else {
            return Ok(Vec::new());
        };
        open.retain(|(page, _)| stairs.last_cut(*page) == Some(lsn));
        let pin = Pin::of(self.volume, lsn, fork);
        self.history.parents_pages((pin, fork), open, self.requester.priority).await
    }

    /// All of the volume's cuts in `segments`.
    pub async fn cuts(self, segments: &[Segment]) -> Result<Cuts> {
        let entries = segments.iter().map(|it| self.cut_entries(it, Lsn(u64::MAX)));
        Ok(Cuts::join(&self.blocks(&try_join_all(entries).await?.concat()).await?))
    }
}
