//! Brings a client's cached pages up to a volume's head.

use std::sync::Arc;

use fencepost_core::{Commit, Error, Have, Head, Lsn, Page, PageNo, Result, VolumeName};
use fencepost_proto::{Update, fitting};
use fencepost_service::{At, CommitsSince};

use super::{Caller, read_bytes};
use crate::observe::Operation;

/// The commits read for one answer. A client that is further behind asks again.
const COMMITS_MAX: u64 = 2048;
/// What an update counts as while it is made. Most are far smaller, and none is three times as large.
const UPDATE_BYTES: usize = 1 << 20;

/// An update, and the pages asked for if it reaches a fresh head.
pub struct Synced {
    pub update: Update,
    pub pages: Option<Vec<Page>>,
}

impl Caller {
    pub async fn sync(&self, volume: &VolumeName, have: Have, pages: &[PageNo]) -> Result<Synced> {
        self.grant().may_read(volume)?;
        let sync = async {
            // A read, unlike a question for the head, makes the node follow the volume.
            let (head, _) = self.service().read(volume, At::Head, &[]).await?;
            let (from, commits) = match self.commits_since(volume, have, head).await? {
                Some(mut commits) => {
                    commits.truncate(fitting(&commits, pages.len()).max(1));
                    (have.state, commits)
                }
                None => (head, Vec::new()),
            };
            let reached = commits.last().map_or(from.lsn, |last| last.lsn());
            let update = Update::pack(from, &commits, reached, pages.len());
            let pages = match reached == head.lsn {
                true => Some(self.pages_or_zeros(volume, head, pages).await?),
                false => None,
            };
            Ok(Synced { update, pages })
        };
        let bytes = read_bytes(pages)? + UPDATE_BYTES;
        self.answer(bytes, self.observer().time(Operation::Read, sync)).await
    }

    /// See [`Service::preview`](fencepost_service::Service::preview).
    pub async fn preview(
        &self,
        volume: &VolumeName,
        have: Have,
        seen: Lsn,
    ) -> Option<CommitsSince> {
        self.grant().may_read(volume).ok()?;
        self.service().preview(volume, have, seen).await
    }

    /// The first of the commits from `have` to `head`. `None` if the client had
    /// better start afresh, or must.
    async fn commits_since(
        &self,
        volume: &VolumeName,
        Have { state, behind_max }: Have,
        head: Head,
    ) -> Result<Option<Vec<Arc<Commit>>>> {
        let behind = head.lsn.since(state.lsn);
        if behind == 0 || behind > behind_max {
            return Ok(state.is_same(&head).then(Vec::new));
        }
        let limit = behind.min(COMMITS_MAX) as usize;
        let commits = match self.service().commits(volume, state.lsn, limit).await {
            Err(Error::Expired { .. }) => return Ok(None),
            commits => commits?,
        };
        Ok(commits.first().is_some_and(|first| first.follows(&state)).then_some(commits))
    }

    async fn pages_or_zeros(
        &self,
        volume: &VolumeName,
        head: Head,
        pages: &[PageNo],
    ) -> Result<Vec<Page>> {
        let exists = |page: &PageNo| *page < head.page_count;
        let existing: Vec<_> = pages.iter().copied().filter(exists).collect();
        let (state, found) = match existing.is_empty() {
            true => (head, Vec::new()),
            false => self.service().read(volume, At::Lsn(head.lsn), &existing).await?,
        };
        if !state.is_same(&head) {
            // The client would cache one history's pages under the other's checksum.
            let why = "the bucket was put back from a copy during this read; try again";
            return Err(Error::Unavailable(why.into()));
        }
        let mut found = found.into_iter();
        let content = |page| exists(page).then(|| found.next()).flatten();
        Ok(pages
            .iter()
            .map(content)
            .map(|page| page.unwrap_or_else(fencepost_core::zero_page))
            .collect())
    }
}
