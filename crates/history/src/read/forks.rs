//! What a forked volume's pages start from.
//!
//! A fork commit has no rows. It is a cut to no pages, and its segment's ledger names the parent. So a
//! page whose rows end at that cut, with no whole page among them, starts from the parent's and not
//! from zeros. A later cut hides the parent's pages as it hides any others.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use fencepost_core::{Error, Fork, Lsn, Page, PageNo, Result, VolumeName};
use fencepost_wire::segments::Segment;
use futures::future::{
    BoxFuture, Either, FutureExt, Shared, join_all, select, try_join, try_join_all,
};
use itertools::Itertools;

use super::Reader;
use crate::format::{Cuts, Stairs};
use crate::{History, Pin, Priority, ShardHistory, Tail, write::few_at_once};

/// A node remembers this many pages that forks have taken from their parents. A feed would otherwise
/// walk a whole line of forks once more for each of them.
pub const INHERITED_PAGES: usize = 512;
/// By the parent, the LSN and checksum of its state, and the page.
pub type Inherited = crate::fetch::Memo<(VolumeName, Lsn, [u8; 16], PageNo), Page>;

const IN_A_PARENT: &str = ", and a fork rests on it";

/// Whether the read of a fork's parent has met this damage, and so has already tried twice. Were each
/// generation to try again, the time would double with each.
pub fn is_damage_of_a_parent(error: &Error) -> bool {
    matches!(error, Error::Damaged { reason, .. } if reason.ends_with(IN_A_PARENT))
}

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

/// A fork commit, with the cuts from there to a later state.
pub(super) struct Origin {
    fork: Fork,
    lsn: Lsn,
    stairs: Stairs,
}

pub(super) type Search<'a> = Shared<BoxFuture<'a, Result<Option<Arc<Origin>>>>>;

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
        let key = |page| (fork.parent.clone(), fork.state.lsn, fork.state.checksum.0, page);
        let pages = pages.into_iter().filter(|(page, _)| *page < fork.state.page_count);
        let (mut found, lacking): (Vec<_>, Vec<_>) =
            pages.partition_map(|(page, position)| match self.inherited.get(&key(page)) {
                Some(image) => itertools::Either::Left((position, image)),
                None => itertools::Either::Right((page, position)),
            });
        if lacking.is_empty() {
            return Ok(found);
        }
        let pages = lacking.iter().map(|(page, _)| *page).collect();
        let parents = self.parents.as_ref().expect("whoever reads pages can read parents");
        match parents.pages(self, fork, pages, priority).await {
            // The child's state may have expired too, which a newer history of its shard would show.
            Err(Error::Expired { .. }) => {
                Err(Error::damaged(pin.key(), "retention has dropped the state that it kept"))
            }
            Err(Error::Damaged { object, reason }) if !reason.ends_with(IN_A_PARENT) => {
                Err(Error::damaged(object, reason + IN_A_PARENT))
            }
            images => {
                for (&(page, position), image) in lacking.iter().zip(images?) {
                    // A long read would only empty the table, and a slice keep its whole block alive.
                    if lacking.len() <= INHERITED_PAGES / 4 {
                        self.inherited.insert(key(page), image.to_vec().into());
                    }
                    found.push((position, image));
                }
                Ok(found)
            }
        }
    }
}

impl<'a> Reader<'a> {
    /// Looks for the fork that the state at `at` rests on. Run it [`beside`] the read of the rows.
    pub(super) fn origin(self, segments: &'a [Segment], at: Lsn) -> Search<'a> {
        let search = async move {
            if !segments.iter().any(|it| it.has_cuts && it.ledger.is_some()) {
                return Ok(None);
            }
            let look = async |segment| {
                let entries = self.cut_entries(segment, at).await?;
                let ledger = entries.first().map(|_| self.history.ledger(segment));
                try_join(self.blocks::<Cuts>(&entries), try_join_all(ledger)).await
            };
            let looks = try_join_all(Vec::from_iter(segments.iter().map(look))).await?;
            let (cuts, ledgers): (Vec<_>, Vec<_>) = looks.into_iter().unzip();
            let stairs = Cuts::join(&cuts.concat()).between(Lsn::EMPTY, at);
            let Some(lsn) = stairs.last_cut(0) else { return Ok(None) };
            let commit = (self.volume.clone(), lsn);
            let fork = ledgers.iter().flatten().find_map(|ledger| ledger.forks.get(&commit));
            Ok(fork.map(|fork| Arc::new(Origin { fork: fork.clone(), lsn, stairs })))
        };
        search.boxed().shared()
    }

    /// [`History::parents_pages`] for those of the `open` pages that start from a parent's.
    pub(super) async fn inherited(
        self,
        origin: Search<'_>,
        mut open: Vec<(PageNo, usize)>,
    ) -> Result<Vec<(usize, Page)>> {
        let origin = if open.is_empty() { None } else { origin.await? };
        let Some(Origin { fork, lsn, stairs }) = origin.as_deref() else { return Ok(Vec::new()) };
        open.retain(|(page, _)| stairs.last_cut(*page) == Some(*lsn));
        let pin = Pin::of(self.volume, *lsn, fork);
        self.history.parents_pages((pin, fork), open, self.requester.priority).await
    }

    /// All of the volume's cuts in `segments`.
    pub async fn cuts(self, segments: &[Segment]) -> Result<Cuts> {
        let entries = segments.iter().map(|it| self.cut_entries(it, Lsn(u64::MAX)));
        Ok(Cuts::join(&self.blocks(&try_join_all(entries).await?.concat()).await?))
    }
}

/// Lets `searches` get on while `read` runs, which saves a fork their round trips. It does not wait
/// for them, as the rows may decide every page.
pub(super) async fn beside<T>(searches: &[Search<'_>], read: impl Future<Output = T>) -> T {
    match select(pin!(read), join_all(searches.to_vec())).await {
        Either::Left((done, _)) => done,
        Either::Right((_, read)) => read.await,
    }
}
