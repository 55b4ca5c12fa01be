//! The state on which a saved request makes its results again.
//!
//! It is in the past, and a node that has just become the home caches only the present. SQLite would
//! wait for the bucket at each page. So the pages that the commit wrote are read beforehand, all at
//! once. Those that have not changed since come from the present, which the next requests need too.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use async_trait::async_trait;
use fencepost_core::{
    Base, Commit, Error, Have, Head, PAGE_BYTES, Page, PageNo, PageSet, Proposal, Result,
};
use fencepost_service::{At, CommitsSince, Outcome, Transaction};
use futures::join;
use rustc_hash::FxHashMap;

use crate::source::{Remote, Source};
use crate::sqlite::memory::Charge;

/// After more commits, it takes nothing from the present.
const LATER_COMMITS_MAX: u64 = 256;
/// The most pages that are read beforehand.
const WRITTEN_PAGES_MAX: usize = 128;

/// Stands in for the turn in which a commit was made. It saves nothing.
pub struct Replay {
    remote: Remote,
    before: Head,
    commit: Arc<Commit>,
    written: Written,
    present: Option<Present>,
}

/// Pages of the commit, as they were before it.
#[derive(Default)]
struct Written {
    pages: FxHashMap<PageNo, Page>,
    _charge: Charge,
}

/// The node's latest state, and the pages in which it may differ from that before the commit.
struct Present {
    state: Box<dyn Transaction>,
    changed: PageSet,
}

impl Written {
    async fn read(commit: &Commit, remote: &Remote) -> Option<Self> {
        let (all, mut _charge) = (commit.changes.pages(), Charge::default());
        let old = all.iter().take_while(|page| *page < commit.page_count_before);
        let numbers = Vec::from_iter(old.take(WRITTEN_PAGES_MAX));
        _charge.add(numbers.len() * PAGE_BYTES).then_some(())?;
        let at = At::Lsn(commit.lsn().previous());
        let (before, pages) = remote.service.read(&remote.volume, at, &numbers).await.ok()?;
        let pages = numbers.into_iter().zip(pages).collect();
        commit.follows(&before).then_some(Self { pages, _charge })
    }
}

impl Present {
    async fn find(commit: &Commit, remote: &Remote) -> Option<Self> {
        let Source { head, turn } = Source::in_turn(remote.latest().await.ok()?).await.ok()?;
        let changes = |commit: &Commit| commit.changes.pages().union(&commit.dropped());
        let (mut last, mut changed) = (commit.head, changes(commit));
        while last.lsn < head.lsn {
            let count = Some(head.lsn.since(last.lsn)).filter(|it| *it <= LATER_COMMITS_MAX)?;
            let later = remote.service.commits(&remote.volume, last.lsn, count as usize).await;
            for next in later.ok().filter(|it| !it.is_empty())? {
                next.follows(&last).then_some(())?;
                (last, changed) = (next.head, changed.union(&changes(&next)));
            }
        }
        last.is_same(&head).then_some(Self { state: turn?.into_transaction(), changed })
    }

    /// It first reads as a writer would, so that a cold volume comes whole.
    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        match self.state.read_cached(pages).await? {
            Some(found) => Ok(found),
            None => self.state.read(pages).await,
        }
    }
}

impl Replay {
    pub async fn of(commit: &Arc<Commit>, remote: &Remote) -> Result<Self> {
        let before = remote.service.head(&remote.volume, At::Lsn(commit.lsn().previous()));
        let (before, written, present) =
            join!(before, Written::read(commit, remote), Present::find(commit, remote));
        let (remote, commit, written) =
            (remote.clone(), commit.clone(), written.unwrap_or_default());
        Ok(Self { remote, before: before?, commit, written, present })
    }

    fn differs(&self) -> Error {
        Error::Invalid(format!("the replay of {} differs", self.commit.id))
    }
}

#[async_trait]
impl Transaction for Replay {
    fn base(&self) -> Base {
        self.before.into()
    }

    fn page_count(&self) -> u32 {
        self.before.page_count
    }

    async fn commits_since(&self, _: Have) -> Result<CommitsSince> {
        Ok(CommitsSince { from: self.before, commits: Vec::new(), durable: self.before.lsn })
    }

    async fn wait_for_turn(
        self: Box<Self>,
        _: Duration,
        _: NonZeroU64,
    ) -> Result<Box<dyn Transaction>> {
        Ok(self)
    }

    async fn read(&self, pages: &[PageNo]) -> Result<Vec<Page>> {
        let written = pages.iter().map(|page| self.written.pages.get(page).cloned()).collect();
        match (written, &self.present) {
            (Some(found), _) => Ok(found),
            (None, Some(it)) if !pages.iter().any(|page| it.changed.contains(*page)) => {
                it.read(pages).await
            }
            (None, _) => self.remote.read_at(self.before, pages).await,
        }
    }

    async fn commit(self: Box<Self>, proposal: Proposal, _: Option<Duration>) -> Result<Outcome> {
        let again = proposal.checked()?.into_commit(&self.before, self.commit.head.time);
        let is_same = again.head.is_same(&self.commit.head);
        is_same.then(|| Outcome::Done(again.lsn())).ok_or_else(|| self.differs())
    }

    async fn confirm(self: Box<Self>, _: PageSet, _: Option<Duration>) -> Result<Outcome> {
        Err(self.differs())
    }
}
