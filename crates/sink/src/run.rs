//! A running sink: it follows from the target's cursors, and commits a step now and then.
//!
//! Whenever the feed and the target may disagree, the feed is dropped, and a new one starts from the
//! target. That covers a new share, a step that another run beat, and an operator's skip.

use std::collections::{BTreeMap, BTreeSet};
use std::{pin::pin, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use fencepost_client::{
    Client, Cursor, ErrorKind, Feed, Follow, Lease, Lsn, Share, Trouble, VolumeName,
};
use futures::future::{Either, OptionFuture};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::batch::{Batch, RowSet};
use super::checkpoint::{Purpose, Step};
use super::{
    RETRY_AFTER, Settings, follow_heads, goal::Goal, selection::Selection, target::Target,
};
use crate::warn;

/// While a volume waits, the sink looks this often whether an operator has moved its cursor.
const LOOK_GAP: Duration = Duration::from_secs(2);
/// Lets reports of trouble gather, so that many lead to one step and one new feed.
const GATHER_FOR: Duration = Duration::from_millis(500);

type Cursors = BTreeMap<VolumeName, Cursor>;

pub struct Sink<'a> {
    pub settings: &'a Settings,
    pub client: &'a Client,
    pub on_rows: &'a (dyn Fn(u64) + Sync),
    pub target: Target,
    pub lease: Option<&'a Lease>,
    pub interrupted: CancellationToken,
    pub notes: Notes,
}

/// What outlasts a feed.
#[derive(Default)]
pub struct Notes {
    goal: Goal,
    /// The volumes that start with a snapshot, as their first commits have expired.
    expired: BTreeSet<VolumeName>,
    /// The commits that a new share has cut short, each by the LSN before it.
    cut: BTreeMap<VolumeName, Lsn>,
    /// Why volumes could not get the snapshots of added tables.
    pub unfilled: BTreeMap<VolumeName, String>,
}

/// One feed, and what it has brought.
struct Pass {
    feed: Feed,
    /// The cursors of the target that the consumer may not have yet.
    unsaved: Cursors,
    /// Where the next step begins in each volume.
    committed: BTreeMap<VolumeName, Lsn>,
    /// The volumes that lacked tables when it began, each with those that it has.
    incomplete: BTreeMap<VolumeName, Selection>,
    batch: Batch,
    /// When the next step is due.
    due: Option<Instant>,
    /// Whether the feed is to be replaced after that step.
    is_outdated: bool,
    /// When to look for an operator's skip.
    look_at: Option<Instant>,
}

impl Sink<'_> {
    pub async fn run(mut self) -> Result<()> {
        self.notes.goal = Goal::of(self.settings, self.client).await?;
        while !self.interrupted.is_cancelled() {
            let Some(feed) = self.open().await? else { continue };
            let committed = feed.cursors().map(|(name, lsn)| (name.clone(), lsn)).collect();
            self.notes.goal.start(feed.cursors());
            self.ack(feed.checked_cursors());
            // The first step marks the target as begun, and shows the consumer's lag.
            let (batch, due) = (Batch::default(), Some(Instant::now()));
            let incomplete = self.target.checkpoint().incomplete().clone();
            let unsaved = feed.checked_cursors().map(|(name, at)| (name.clone(), at)).collect();
            let mut pass = Pass {
                feed,
                unsaved,
                committed,
                incomplete,
                batch,
                due,
                is_outdated: false,
                look_at: None,
            };
            let has_ended = self.pump(&mut pass).await?;
            let discarded = self.target.discard(pass.batch.into_leftovers()).await;
            discarded.with_context(|| self.settings.cannot_write())?;
            if has_ended {
                break;
            }
        }
        let Notes { goal, unfilled, .. } = &self.notes;
        if let Some((volume, cause)) = unfilled.first_key_value().filter(|_| self.settings.once) {
            bail!("{} volumes lack the added tables, such as {volume}: {cause}", unfilled.len());
        }
        goal.verdict()
    }

    /// `None` if it should be tried again.
    async fn open(&mut self) -> Result<Option<Feed>> {
        let share = self.lease.map(Lease::take_up).transpose()?;
        // After the share is known, so that it has the last step of those who had these volumes.
        self.target.refresh().await.with_context(|| self.settings.cannot_write())?;
        if !self.backfill(share).await? {
            return Ok(None);
        }
        let begins = self.settings.start_at_head && self.target.checkpoint().is_new();
        let follow = match begins {
            true => Either::Left(follow_heads(self.client, self.settings.heads())),
            false => Either::Right(self.follow(self.target.checkpoint().cursors()?, share)),
        };
        match self.interrupted.run_until_cancelled(follow).await {
            Some(Ok(heads)) if begins => {
                let cursors =
                    heads.checked_cursors().map(|(name, at)| (name.clone(), Lsn::EMPTY, at));
                let step =
                    Step { cursors: cursors.collect(), files: Vec::new(), purpose: Purpose::Start };
                self.target.commit(step).await.with_context(|| self.settings.cannot_write())?;
            }
            Some(Ok(feed)) => return Ok(Some(feed)),
            Some(Err(error)) if error.kind().is_transient() && !self.settings.once => {
                warn(&error);
                self.interrupted.run_until_cancelled(sleep(RETRY_AFTER)).await;
            }
            Some(Err(error)) => self.bear_in_only_volume(error)?,
            None => {}
        }
        Ok(None)
    }

    async fn follow(
        &self,
        cursors: Cursors,
        share: Option<Share>,
    ) -> fencepost_client::Result<Feed> {
        let start = |request| self.client.follow(share.into_iter().fold(request, Follow::share));
        let (Settings { volumes, prefix, snapshot, .. }, expired) =
            (self.settings, &self.notes.expired);
        let request = self.request(&cursors, expired);
        let feed = start(if *snapshot { request.snapshot() } else { request }).await;
        match (feed.as_ref().map_err(fencepost_client::Error::kind), prefix) {
            // A snapshot of all needs every shard's heads, so name the volumes that can have one.
            (Err(ErrorKind::Damaged { .. }), Some(prefix)) if *snapshot && !cursors.is_empty() => {
                let listed = self.client.list_partly(prefix).await?.0.into_iter().map(|it| it.0);
                let named = listed.chain(volumes.iter().chain(expired).cloned()).collect();
                start(self.request(&cursors, &named)).await
            }
            _ => feed,
        }
    }

    /// Those of `snapshots` that have no cursor past 0 start with a snapshot.
    fn request(&self, cursors: &Cursors, snapshots: &BTreeSet<VolumeName>) -> Follow {
        let Settings { tables, volumes, prefix, .. } = self.settings;
        let mut follow =
            tables.iter().fold(Follow::new().interleave().restate(), |all, it| all.table(it));
        let known =
            cursors.keys().filter(|it| self.settings.takes(it)).chain(volumes).chain(snapshots);
        for volume in BTreeSet::from_iter(known) {
            let cursor = cursors.get(volume).copied().unwrap_or_default();
            follow = match cursor.lsn == Lsn::EMPTY && snapshots.contains(volume) {
                true => follow.snapshot_of(volume.as_str()),
                false => follow.resume(volume.as_str(), cursor),
            };
        }
        prefix.iter().fold(follow, |all, prefix| all.prefix(prefix))
    }

    /// Reads a feed until it must be replaced, and tells whether the sink's work is done.
    async fn pump(&mut self, pass: &mut Pass) -> Result<bool> {
        let mut alarm = pin!(sleep(Duration::ZERO));
        let mut interrupted = pin!(self.interrupted.clone().cancelled_owned());
        let (mut has_ended, mut has_new_share) = (false, false);
        loop {
            if has_new_share && self.notes.cuts_short(&pass.feed) {
                return self.step(pass).await.map(|_| false);
            }
            has_ended |= self.notes.goal.is_done();
            if pass.look_at.take_if(|at| *at <= Instant::now()).is_some() {
                self.look_for_skips(pass).await?;
            }
            if has_ended {
                pass.step_within(Duration::ZERO);
            }
            if pass.batch.is_full() || pass.is_due() {
                if !self.step(pass).await? {
                    return Ok(false);
                }
                if has_ended || pass.is_outdated {
                    return Ok(has_ended);
                }
            }
            let wake_at = pass.due.into_iter().chain(pass.look_at).min();
            if let Some(at) = wake_at.filter(|at| *at != alarm.deadline()) {
                alarm.as_mut().reset(at);
            }
            tokio::task::consume_budget().await;
            let next = tokio::select! {
                biased;
                () = &mut interrupted => Ok(None),
                Some(()) = OptionFuture::from(self.lease.map(Lease::changed)), if !has_new_share => {
                    has_new_share = true;
                    continue;
                }
                next = pass.feed.next() => next,
                () = &mut alarm, if wake_at.is_some() => continue,
            };
            match next {
                Ok(Some(mut event)) => {
                    if let Some(tables) = pass.incomplete.get(&event.volume) {
                        event.rows.rows.retain(|row| tables.has(&row.table));
                    }
                    if !event.more {
                        self.notes.goal.arrive(&event.volume, event.head.lsn);
                    }
                    pass.batch.add(event);
                    pass.step_within(self.settings.every);
                }
                Ok(None) if self.settings.once || self.interrupted.is_cancelled() => {
                    has_ended = true
                }
                Ok(None) => {
                    let why = "the sink's volumes were deleted; the files have all their commits";
                    ensure!(!self.step(pass).await?, why);
                    return Ok(false);
                }
                Err(error) => match error.trouble() {
                    Some(trouble) => {
                        // If the volume goes on, its commit comes from the start.
                        let discarded = self.target.discard(pass.batch.abandon(&trouble.volume));
                        discarded.await.with_context(|| self.settings.cannot_write())?;
                        self.note_trouble(trouble, pass);
                    }
                    None => {
                        if let Err(error) = self.settings.bear(error) {
                            self.step(pass).await?;
                            return self.bear_in_only_volume(error).map(|()| false);
                        }
                    }
                },
            }
        }
    }

    fn note_trouble(&mut self, trouble: &Trouble, pass: &mut Pass) {
        if self.notes.chooses_snapshot(trouble) {
            pass.is_outdated = true;
            return pass.step_within(GATHER_FOR);
        }
        self.notes.goal.note_trouble(trouble);
        // A skip begins at the target's cursor, so that must reach the commit.
        pass.step_within(GATHER_FOR);
        pass.look_at.get_or_insert(Instant::now() + LOOK_GAP);
    }

    async fn look_for_skips(&mut self, pass: &mut Pass) -> Result<()> {
        self.target.refresh().await.with_context(|| self.settings.cannot_write())?;
        for Trouble { volume, after, .. } in pass.feed.troubles() {
            pass.is_outdated |= self.target.checkpoint().lsn(volume)? > *after;
            pass.look_at = Some(Instant::now() + LOOK_GAP);
        }
        if pass.is_outdated {
            pass.step_within(Duration::ZERO);
        }
        Ok(())
    }

    /// A feed of one volume reports no trouble, but fails. That is final unless a snapshot helps.
    fn bear_in_only_volume(&mut self, error: fencepost_client::Error) -> Result<()> {
        if let ([volume], None) = (&self.settings.volumes[..], &self.settings.prefix) {
            let (after, cause) = (self.target.checkpoint().lsn(volume)?, error.kind().clone());
            if self.notes.chooses_snapshot(&Trouble { volume: volume.clone(), after, cause }) {
                return Ok(());
            }
        }
        Err(error.into())
    }

    /// Commits the whole commits so far. With `false`, the target's cursors are not the feed's.
    async fn step(&mut self, pass: &mut Pass) -> Result<bool> {
        let moved = pass.feed.checked_cursors().filter_map(|(volume, to)| {
            let from = pass.committed.get(volume).copied().unwrap_or_default();
            (from != to.lsn).then(|| (volume.clone(), from, to))
        });
        let (moved, is_hurried) = (Vec::from_iter(moved), pass.batch.is_full());
        let purpose = Purpose::Commits { incomplete: pass.incomplete.keys().cloned().collect() };
        let step = Step { cursors: moved.clone(), files: Vec::new(), purpose };
        if !self.write(&mut pass.batch, step).await.with_context(|| self.settings.cannot_write())? {
            moved.iter().for_each(|(volume, _, to)| self.notes.goal.await_again(volume, to.lsn));
            return Ok(false);
        }
        self.ack(moved.iter().map(|(volume, _, to)| (volume, *to)));
        pass.unsaved.extend(moved.iter().map(|(volume, _, to)| (volume.clone(), *to)));
        pass.committed.extend(moved.into_iter().map(|(volume, _, to)| (volume, to.lsn)));
        // A save can take a second, which a sink that catches up must not spend on each step.
        // The step that `--every` asks for still comes, and saves.
        if !is_hurried || pass.is_due() {
            self.save(pass).await?;
            pass.due = None;
        }
        Ok(true)
    }

    /// Commits a step with the files of the batch's whole commits. `false` if another run came first.
    pub(super) async fn write(&mut self, batch: &mut Batch, step: Step) -> Result<bool> {
        self.target.refresh().await?;
        let RowSet { files, rows, .. } = batch.take_whole(&mut self.target).await?;
        let is_needed = !step.cursors.is_empty() || self.target.checkpoint().is_new();
        if is_needed && !self.target.commit(Step { files, ..step }).await? {
            return Ok(false);
        }
        batch.make_room(&mut self.target).await?;
        if rows > 0 {
            (self.on_rows)(rows);
        }
        Ok(true)
    }

    /// A worker's heartbeats save its cursors.
    fn ack<'v>(&self, cursors: impl Iterator<Item = (&'v VolumeName, Cursor)>) {
        if let Some(lease) = self.lease {
            cursors.for_each(|(volume, at)| lease.ack(volume, at));
        }
    }

    async fn save(&self, Pass { feed, unsaved, .. }: &mut Pass) -> Result<()> {
        let (Some(name), None) = (&self.settings.consumer, self.lease) else { return Ok(()) };
        if !feed.is_large() {
            unsaved.extend(feed.checked_cursors().map(|(volume, at)| (volume.clone(), at)));
        }
        match self.client.save_cursors_of_feed(name.as_str(), unsaved.clone()).await {
            Err(error) if error.kind().is_transient() => warn(&error),
            saved => saved.map(|()| unsaved.clear())?,
        }
        Ok(())
    }
}

impl Notes {
    /// No commit is cut short twice, or a worker whose steps make it count as hung would never
    /// finish one that takes several.
    fn cuts_short(&mut self, feed: &Feed) -> bool {
        let cuts = feed.unfinished().all(|(volume, after)| self.cut.get(volume) != Some(&after));
        if cuts {
            self.cut.extend(feed.unfinished().map(|(volume, after)| (volume.clone(), after)));
        }
        cuts
    }

    /// The files have nothing of a volume at 0, so a snapshot makes them right.
    fn chooses_snapshot(&mut self, Trouble { volume, after, cause }: &Trouble) -> bool {
        let helps = *after == Lsn::EMPTY && matches!(cause, ErrorKind::Expired { .. });
        let chooses = helps && self.expired.insert(volume.clone());
        if chooses {
            tracing::info!(
                "The first commits of {volume} have expired, so it starts with its current rows."
            );
        }
        chooses
    }
}

impl Pass {
    fn is_due(&self) -> bool {
        self.due.is_some_and(|at| at <= Instant::now())
    }

    fn step_within(&mut self, time: Duration) {
        let by = Instant::now() + time;
        self.due = Some(self.due.map_or(by, |due| due.min(by)));
    }
}
