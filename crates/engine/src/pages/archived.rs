//! Builds pages from segments, and from the newer commits that the sequencer has.

use std::ops::Range;

use fencepost_core::{Commit, Error, Lsn, Page, PageNo, PageSet, Result, zero_page};
use fencepost_history::{Priority, Wanted, is_damage_of_a_parent};
use fencepost_sequencer::{Locate, Located};
use futures::future::join_all;

use super::Pages;
use crate::reads::{Segments, between};
use crate::replicas::Replica;

/// Some pages of a replica, as of an LSN that is durable.
#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub replica: &'a Replica,
    pub at: Lsn,
    pub pages: &'a [PageNo],
}

/// The pages as the segments have them, if they have any, and the commits since.
type Step = (Option<Vec<Page>>, Located);

impl Read<'_> {
    fn locate(&self, after: Lsn) -> Locate {
        // The sequencer need not search or send the commits that the window has.
        let Self { replica, at, pages } = *self;
        let start = replica.with_cache(|_, window| window.state_at(at).map(|_| window.start()));
        let upto = start.flatten().unwrap_or(at).max(after);
        Locate {
            pages: Some(pages.iter().copied().collect()),
            ..between(&replica.volume, after, upto)
        }
    }
}

impl Pages {
    pub(super) async fn read_archive(
        &self,
        read: Read<'_>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        self.read_on(read, None, priority).await
    }

    /// The same for ascending pages of many volumes of one shard, in one pass over its segments.
    /// If that fails, each is read by itself, so that one volume's damage fails no other.
    pub(super) async fn read_archive_together(
        &self,
        reads: &[Read<'_>],
        priority: Priority,
    ) -> Vec<Result<Vec<Page>>> {
        let asked = reads.iter().map(|read| self.reads.ask_where(read.locate(Lsn::EMPTY)));
        let answers = join_all(asked).await.into_iter();
        let mut steps = Vec::from_iter(answers.map(|answer| answer.map(|found| (None, found))));
        let found =
            reads.iter().zip(&mut steps).filter_map(|(r, step)| Some((r, step.as_mut().ok()?)));
        let mut stored = Vec::from_iter(found.filter(|(_, step)| step.1.compacted > Lsn::EMPTY));
        // A compaction may have come between two answers.
        for same in Vec::from_iter(stored.chunk_by_mut(|(_, a), (_, b)| a.1.history == b.1.history))
        {
            let wanted = Vec::from_iter(same.iter().map(|(read, (_, found))| Wanted {
                volume: read.replica.volume.clone(),
                at: read.at.min(found.compacted),
                pages: read.pages.to_vec(),
            }));
            let (_, (_, first)) = &same[0];
            let loaded = self.env.history.load(&first.history, &wanted, priority).await;
            // Another pass would walk a whole line of forks again, and so will whoever needs the page.
            if let ([_], Err(damage)) = (reads, &loaded)
                && is_damage_of_a_parent(damage)
            {
                return vec![Err(damage.clone())];
            }
            for ((_, (older, _)), pages) in same.iter_mut().zip(loaded.unwrap_or_default()) {
                *older = Some(pages);
            }
        }
        let finish = async |(read, step): (&Read<'_>, Result<Step>)| {
            let is_read = |(older, found): &Step| older.is_some() || found.compacted == Lsn::EMPTY;
            self.read_on(*read, Some(step?).filter(is_read), priority).await
        };
        join_all(reads.iter().zip(steps).map(finish)).await
    }

    /// Takes all the steps of a read, but for the `first` if that is given.
    async fn read_on(
        &self,
        read: Read<'_>,
        mut first: Option<Step>,
        priority: Priority,
    ) -> Result<Vec<Page>> {
        let Read { replica, at, pages } = read;
        let (mut images, mut cursor) = (vec![zero_page(); pages.len()], Lsn::EMPTY);
        let (volume, set) = (&replica.volume, pages.iter().copied().collect());
        let mut failed_on = None::<(_, Error)>;
        while cursor < at {
            let of_segments = |Segments { history, listed, volume, compacted }| {
                let (at, pages) = (at.min(compacted), pages.to_vec());
                async move { history.pages(&listed, &volume, at, &pages, priority).await }
            };
            let (older, mut newer) = match first.take() {
                Some(step) => step,
                None => {
                    let locate = Locate { fresh: failed_on.is_some(), ..read.locate(cursor) };
                    self.reads.locate(locate, of_segments).await?
                }
            };
            images = older.unwrap_or(images);
            newer.through = newer.through.max(newer.compacted.min(at));
            if let Some(own) = replica.between(newer.through, at) {
                newer.commits.extend(own.into_iter().filter(|commit| may_alter(commit, &set)));
                newer.through = at;
            }
            let earlier = failed_on.as_ref().filter(|(history, _)| *history == newer.history);
            if let Some((_, damage)) = earlier.filter(|(_, it)| is_damage_of_a_parent(it)) {
                return Err(damage.clone());
            }
            let history = &self.env.history;
            match history.roll_forward(volume, pages, &mut images, &newer.commits, priority).await {
                // Since the answer, these commits may have been compacted and their uploads dropped.
                Err(damage @ Error::Damaged { .. }) if earlier.is_none() => {
                    (failed_on, cursor) = (Some((newer.history, damage)), Lsn::EMPTY);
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
