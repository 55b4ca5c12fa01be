//! Reads what a replica does not have: from segments, and from the sequencer's newer commits.
//!
//! Each read runs on a task of its own, as it shares cache misses and permits with others.

use std::{hash::BuildHasher, pin::pin, sync::Arc, time::Duration};

use fencepost_core::{
    Attributes, Bulk, Commit, Error, Fork, Head, Lsn, PageNo, PageSet, Result, Timestamp,
    VolumeName, Write,
};
use fencepost_history::Tail;
use fencepost_history::{History, Need, Priority, ShardHistory, is_damage_of_a_parent};
use fencepost_sequencer::{Answer, Locate, Located, Question};
use rustc_hash::FxBuildHasher;
use tokio::time::timeout;

use super::Reads;
use crate::deadline::{in_time, unexpected};
use crate::replicas::{After, Replica};

/// The commits asked for at once for a feed that is behind.
const MISSED_COMMITS_MAX: u64 = 16_384;
/// In the queue of fetches, a feed's read counts as this much for each commit that it lacks: at
/// least the first number of them, for its requests, and at most the second, which fills an answer.
const COMMIT_BYTES: usize = 1 << 10;
const READ_COMMITS_MIN: u64 = 32;
pub const READ_COMMITS: u64 = 2048;
/// A read that takes longer goes on without its turn. It may wait for a lane that is down, and the
/// feeds of other lanes must not.
const TURN_MAX: Duration = Duration::from_secs(2);
/// This far from the end of an upload, a feed that is behind looks for more in this many commits.
const LOOK_AHEAD_PAGES: PageNo = 8192;
const LOOK_AHEAD_COMMITS: usize = 32;

impl Reads {
    /// Some commits that follow `after` and have left the window, when the feed's turn comes.
    /// `None` if there is no gap by then, because the replica has started afresh.
    ///
    /// Feeds that wait at about the same place of a volume go together. Each block is then read and
    /// unpacked once for all of them, however small the cache is. In its turn, a feed waits for `room`.
    pub async fn missed_commits(
        self: &Arc<Self>,
        replica: &Replica,
        after: Lsn,
        commits_max: u64,
        doubts_before: Timestamp,
        is_in_a_crowd: bool,
        room: impl Future<Output = ()>,
    ) -> Option<Result<Vec<Arc<Commit>>>> {
        let last = Lsn(after.0 + commits_max.min(MISSED_COMMITS_MAX));
        let upto = || match replica.after_for_feed(after, doubts_before, 0, 0) {
            After::Gap(inside) => Some(inside.min(last)),
            After::Commits(..) => None,
        };
        let place = FxBuildHasher.hash_one((&replica.volume, after.0 / READ_COMMITS));
        let bytes =
            upto()?.since(after).clamp(READ_COMMITS_MIN, READ_COMMITS) as usize * COMMIT_BYTES;
        let turn = self.env.history.queue().turn(Need::CatchUp, place, bytes).await;
        room.await;
        // The window has moved on meanwhile.
        let mut read = pin!(self.read_log(&replica.volume, after, upto()?, is_in_a_crowd));
        let in_turn = timeout(TURN_MAX, &mut read).await;
        drop(turn);
        Some(if let Ok(commits) = in_turn { commits } else { read.await })
    }

    /// Some of the commits after `after`, at least one, and none past `upto`, which must be durable.
    pub async fn archived_log(
        self: &Arc<Self>,
        volume: &VolumeName,
        after: Lsn,
        upto: Lsn,
    ) -> Result<Vec<Arc<Commit>>> {
        self.read_log(volume, after, upto, false).await
    }

    async fn read_log(
        &self,
        volume: &VolumeName,
        after: Lsn,
        upto: Lsn,
        is_in_a_crowd: bool,
    ) -> Result<Vec<Arc<Commit>>> {
        debug_assert!(after < upto, "no commit could be given, which would look like damage");
        let read = |Segments { history, listed, volume, compacted }| async move {
            let count = upto.min(compacted).since(after) as usize;
            match is_in_a_crowd {
                true => history.commits_in_a_crowd(&listed, &volume, after, count).await,
                false => history.commits(&listed, &volume, after, count, Priority::CatchUp).await,
            }
        };
        let (older, newer) = self.locate(between(volume, after, upto), read).await?;
        Ok(older.unwrap_or(newer.commits))
    }

    /// As [`Self::archived_log`], without the writes.
    pub async fn attributes(
        self: &Arc<Self>,
        volume: &VolumeName,
        after: Lsn,
        upto: Lsn,
    ) -> Result<Vec<(Head, Attributes)>> {
        let bare = |commits: Vec<Arc<Commit>>| {
            Vec::from_iter(commits.iter().map(|it| (it.head, it.attributes.clone())))
        };
        if let Some(own) = self.replicas.get(volume).and_then(|it| it.between(after, upto)) {
            return Ok(bare(own));
        }
        self.head_reaching(volume, upto).await?;
        let read = |Segments { history, listed, volume, compacted }| async move {
            history.attributes(&listed, &volume, after, upto.min(compacted)).await
        };
        let (older, newer) = self.locate(between(volume, after, upto), read).await?;
        Ok(older.unwrap_or_else(|| bare(newer.commits)))
    }

    /// Some writes of the commit at `lsn`, which were uploaded.
    pub async fn uploaded_writes(
        self: &Arc<Self>,
        volume: &VolumeName,
        lsn: Lsn,
        bulk: &Bulk,
        pages: &PageSet,
    ) -> Result<Vec<Write>> {
        let first = bulk.pages.iter().next().unwrap_or_default();
        if pages.contains(first.max(bulk.pages.end().saturating_sub(LOOK_AHEAD_PAGES))) {
            self.read_uploads_ahead(volume, lsn);
        }
        let (history, name, bulk, pages) =
            (self.env.history.clone(), volume.clone(), bulk.clone(), pages.clone());
        let read = async move { history.bulk_writes(&name, &bulk, &pages).await };
        let writes = self.env.host.run(read).await;
        if let Err(Error::Damaged { .. }) = writes {
            // A window can hold a commit that has expired, and whose upload has rightly gone.
            let before = lsn.previous();
            let read = |Segments { history, listed, volume, .. }| async move {
                history.commits(&listed, &volume, before, 1, Priority::Live).await
            };
            self.locate(Locate { fresh: true, ..between(volume, before, lsn) }, read).await?;
        }
        writes
    }

    /// Otherwise each upload of a series would begin with a wait for the bucket.
    fn read_uploads_ahead(self: &Arc<Self>, volume: &VolumeName, after: Lsn) {
        let head = self.replicas.get(volume).and_then(|replica| replica.head());
        if head.is_some_and(|head| head.lsn > after) {
            let (reads, volume) = (self.clone(), volume.clone());
            self.env.host.detach(async move {
                let commits = in_time(reads.commits(&volume, after, LOOK_AHEAD_COMMITS)).await;
                reads.env.history.read_uploads_ahead(&volume, &commits.unwrap_or_default());
            });
        }
    }

    /// The state at `at`, which must be durable and not 0.
    pub async fn archived_head(self: &Arc<Self>, volume: &VolumeName, at: Lsn) -> Result<Head> {
        let read = |Segments { history, listed, volume, .. }| async move {
            history.head(&listed, &volume, at).await
        };
        let (older, newer) = self.locate(between(volume, at.previous(), at), read).await?;
        let head = older.or(newer.commits.first().map(|commit| commit.head));
        head.ok_or_else(|| unexpected(&Answer::Located(newer)))
    }

    /// Whether a fork's parent has the very state that the fork names, though retention may have left
    /// only its pages.
    pub async fn has_parent(self: &Arc<Self>, fork: &Fork) -> Result<bool> {
        let (volume, at) = (&fork.parent, fork.state.lsn);
        let read = |Segments { history, listed, .. }| {
            let fork = fork.clone();
            async move { history.has_parent(&listed, &Tail::default(), &fork).await }
        };
        let (older, newer) = self.locate(between(volume, at.previous(), at), read).await?;
        let has_it = older.or(newer.commits.first().map(|commit| commit.head == fork.state));
        has_it.ok_or_else(|| unexpected(&Answer::Located(newer)))
    }

    /// The last state at or before `time`, given that the state at `upto` is later.
    pub async fn archived_head_at(
        self: &Arc<Self>,
        volume: &VolumeName,
        time: Timestamp,
        upto: Lsn,
    ) -> Result<Head> {
        let mut found = Head::default();
        loop {
            let read = |Segments { history, listed, volume, .. }| async move {
                history.head_at_time(&listed, &volume, time).await
            };
            let (older, newer) = self.locate(between(volume, found.lsn, upto), read).await?;
            let early =
                newer.commits.iter().map(|commit| commit.head).take_while(|head| head.time <= time);
            found = early.last().or(older).unwrap_or(found);
            if found.lsn < newer.through || newer.through == upto {
                return Ok(found);
            }
        }
    }

    /// Asks the sequencer where commits are.
    pub async fn ask_where(&self, locate: Locate) -> Result<Located> {
        match self.routes.ask(Question::Locate(locate)).await? {
            Answer::Located(located) => Ok(located),
            other => Err(unexpected(&other)),
        }
    }

    /// The same, and runs `read` if some of them are in segments.
    pub async fn locate<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        mut locate: Locate,
        read: impl Fn(Segments) -> F,
    ) -> Result<(Option<T>, Located)> {
        let mut failed_on = None::<(_, Error)>;
        loop {
            let located = self.ask_where(locate.clone()).await?;
            if located.compacted <= locate.after {
                return Ok((None, located));
            }
            let earlier = failed_on.as_ref().filter(|(history, _)| *history == located.history);
            if let Some((_, damage)) = earlier.filter(|(_, it)| is_damage_of_a_parent(it)) {
                return Err(damage.clone());
            }
            let segments = Segments {
                history: self.env.history.clone(),
                listed: located.history.clone(),
                volume: locate.volume.clone(),
                compacted: located.compacted,
            };
            match self.env.host.run(read(segments)).await {
                // A segment that was merged away is gone too. It is damage only if still listed.
                Err(damage @ Error::Damaged { .. }) if earlier.is_none() => {
                    (failed_on, locate.fresh) = (Some((located.history, damage)), true);
                }
                older => return Ok((Some(older?), located)),
            }
        }
    }
}

/// What a read of segments needs.
pub struct Segments {
    pub history: History,
    pub listed: Arc<ShardHistory>,
    pub volume: VolumeName,
    /// The volume's last LSN in them.
    pub compacted: Lsn,
}

pub fn between(volume: &VolumeName, after: Lsn, upto: Lsn) -> Locate {
    Locate { volume: volume.clone(), after, upto, pages: None, fresh: false }
}
