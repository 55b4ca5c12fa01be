//! Builds pages from segments, and from the newer commits that the sequencer has.

use std::{ops::Range, sync::Arc};

use fencepost_core::{Commit, Error, Lsn, Page, PageNo, PageSet, Result, zero_page};
use fencepost_history::Priority;
use fencepost_sequencer::Locate;

use super::Pages;
use crate::reads::{Segments, between};
use crate::replicas::Replica;

/// Why pages are read from the archive.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// A client waits for a few.
    Miss,
    /// A client reads many, and will probably want those that follow.
    Scan,
    /// Warming reads many, and does its own reading ahead.
    Chunk(Priority),
}

impl Purpose {
    fn priority(self) -> Priority {
        match self {
            Self::Miss => Priority::Live,
            Self::Scan => Priority::CatchUp,
            Self::Chunk(priority) => priority,
        }
    }
}

impl Pages {
    /// Pages as of `at`, which must be durable.
    pub(super) async fn archived_pages(
        self: &Arc<Self>,
        replica: &Replica,
        at: Lsn,
        pages: &[PageNo],
        purpose: Purpose,
    ) -> Result<Vec<Page>> {
        let (mut images, mut cursor) = (vec![zero_page(); pages.len()], Lsn::EMPTY);
        let (volume, priority, set) =
            (&replica.volume, purpose.priority(), pages.iter().copied().collect());
        let mut failed_on = None;
        while cursor < at {
            // The sequencer need not search or send the commits that the window has.
            let start = replica.with_cache(|_, window| window.state_at(at).map(|_| window.start()));
            let locate = Locate {
                pages: Some(PageSet::clone(&set)),
                fresh: failed_on.is_some(),
                ..between(volume, cursor, start.flatten().unwrap_or(at).max(cursor))
            };
            let read = |Segments { history, listed, volume, compacted }| {
                let (at, pages) = (at.min(compacted), pages.to_vec());
                async move {
                    match purpose {
                        Purpose::Chunk(_) => {
                            history.chunk(&listed, &volume, at, &pages, priority).await
                        }
                        _ => history.pages(&listed, &volume, at, &pages, priority).await,
                    }
                }
            };
            let (older, mut newer) = self.reads.locate(locate, read).await?;
            images = older.unwrap_or(images);
            newer.through = newer.through.max(newer.compacted.min(at));
            if let Some(own) = replica.between(newer.through, at) {
                newer.commits.extend(own.into_iter().filter(|commit| may_alter(commit, &set)));
                newer.through = at;
            }
            let history = &self.env.history;
            match history.roll_forward(volume, pages, &mut images, &newer.commits, priority).await {
                // Since the answer, these commits may have been compacted and their uploads dropped.
                Err(Error::Damaged { .. }) if failed_on.as_ref() != Some(&newer.history) => {
                    (failed_on, cursor) = (Some(newer.history), Lsn::EMPTY);
                    images.fill(zero_page());
                }
                rolled => cursor = rolled.map(|()| newer.through)?,
            }
        }
        Ok(images)
    }
}

/// Like [`Commit::alters`], but quicker for a commit of many writes, and it may err towards yes.
fn may_alter(commit: &Commit, pages: &PageSet) -> bool {
    let writes = commit.changes.inline();
    let is_written = |run: &Range<PageNo>| writes.clone().within(run.clone()).len() > 0;
    commit.changes.uncarried().is_some()
        || pages.meets(commit.cut())
        || pages.runs().len() > writes.len()
        || pages.runs().iter().any(is_written)
}
