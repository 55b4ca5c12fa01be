//! Follows a lane's manifest while peers are no help, and decides when to take the lane.
//!
//! Failing to reach a sequencer is never reason enough to depose it. The lane is taken when its
//! sequencer says that it has left, when most watchers tell the first heir that they have lost it
//! too, or when it neither answers through the bucket nor writes its log.

use std::{pin::pin, time::Duration};

use fencepost_bucket::{Identity, RequestKind, Store};
use fencepost_core::{Error, Lane, Result, limits::REQUEST_TIME_MAX};
use fencepost_log::{Epoch, Manifest, Watermark};
use fencepost_service::OTHER_PROTOCOL;
use futures::future::{join, join3, try_join_all};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::dial::{DialError, Opened, greet};
use super::search::{ANSWER_TIME, DIAL_GAP, Search};
use super::{Linker, inquiry::Inquiry};
use crate::lanes::identity_damage;
use crate::transport::mailbox::{self, Rung};
use crate::transport::runs::{end_of_run, exists};
use crate::transport::{Call, PATIENCE_MAX, Path, Pipe, Testimony, decode, encode};

const MANIFEST_GAP: Duration = Duration::from_millis(300);
/// An heir that has no watermark after the time of so many reads makes an audit.
const WATERMARK_READS: u32 = 4;
/// How long an heir waits for each one before it, which may only be late in answering.
const RANK_LEAD: Duration = Duration::from_millis(300);
/// How much longer nodes keep away from the bucket while a watcher hears the lane, or is taking it.
const CLAIMED_LEAD: Duration = Duration::from_secs(4);
/// How long a node that has a lane leaves a free one to the standby and to nodes that have none.
const IDLE_NODES_LEAD: Duration = Duration::from_millis(700);
/// The pause between races for a crowded inbox. Nodes that could not take the lane pause longer.
const CROWDED_PAUSE: Duration = Duration::from_millis(200);
const THIN_PAUSES: u32 = 7;
/// A sequencer that has given no sign of life through the bucket in this time is gone.
const INBOX_PATIENCE: Duration = Duration::from_millis(1000);
/// The same in multiples of the time that ringing took, for a slow store.
const INBOX_PATIENCE_RINGS: u32 = 10;
/// A node rings again after this long.
const INBOX_PATIENCE_MAX: Duration = Duration::from_secs(8);

/// What came of ringing a sequencer.
enum Ringing {
    Answered(Opened),
    /// It has not answered, but it lives.
    Busy,
    Gone,
}

impl Linker {
    /// Returns once the store has answered. One read serves the searches for all lanes.
    async fn store_answers(&self) {
        let asked_at = Instant::now();
        let mut answered_at = self.store_answered_at.lock().await;
        while *answered_at < asked_at {
            match Identity::load(&self.env.store).await {
                Err(error) if error.is_transient() => sleep(MANIFEST_GAP).await,
                _ => *answered_at = Instant::now(),
            }
        }
    }

    /// Returns once the manifest names a later epoch. See [`Search::crowd`].
    pub(super) async fn superseded(&self, lane: Lane, epoch: Epoch, crowd: f64) {
        loop {
            sleep(MANIFEST_GAP.mul_f64(crowd)).await;
            let manifest = Manifest::load(&self.env.store, lane).await;
            if manifest.is_ok_and(|manifest| manifest.epoch.number > epoch.number) {
                return;
            }
        }
    }
}

impl Search<'_> {
    /// Follows the manifest, and takes the lane when that is called for.
    pub async fn in_bucket(&self) -> Option<Opened> {
        // Most nodes hear of the new sequencer from a watcher, and need not read.
        let has_other_heirs =
            |known: &Inquiry| !known.hints.heirs.is_empty() && known.rank().is_none();
        if has_other_heirs(&self.inquiry.lock()) {
            tokio::select! {
                biased;
                () = self.peers_fail() => {}
                () = self.until(|known| known.is_next() && known.is_lost_to_most()) => {}
            }
        }
        let is_cut_off = |known: &Inquiry| has_other_heirs(known) && self.is_isolated(known);
        // Only a link tells how many members a lane has.
        let (mut failed_since, mut is_vouched_for) = (None, self.inquiry.lock().hints.members > 0);
        while self.linker.routes.uses(self.lane) {
            let asked_at = failed_since.unwrap_or_else(Instant::now);
            // A whole zone may come back at once, and its peers can tell it of every lane.
            if self.linker.routes.lacks_store(self.lane) && is_cut_off(&self.inquiry.lock()) {
                self.linker.store_answers().await;
                self.note(|known| known.is_back(asked_at));
                self.linker.routes.set_trouble(self.lane, None);
                failed_since = None;
                self.peers_fail().await;
                continue;
            }
            let outcome = self.consult_bucket(asked_at, is_vouched_for).await;
            failed_since = outcome.is_err().then_some(asked_at);
            match outcome {
                Ok(Some(opened)) => return Some(opened),
                Ok(None) => {}
                Err(trouble) => {
                    let lasting = !trouble.is_transient();
                    is_vouched_for &= !lasting;
                    self.linker.routes.set_trouble(self.lane, Some(trouble));
                    sleep(MANIFEST_GAP * if lasting { 10 } else { 1 }).await;
                }
            }
        }
        None
    }

    /// Returns when no peer answers, or when they have had their time and there is still no link.
    async fn peers_fail(&self) {
        let is_dropped = |known: &Inquiry| known.is_missing() && known.is_unclaimed();
        loop {
            let since = self.inquiry.lock().since;
            if timeout_at(since + self.lead, self.until(|known| self.is_isolated(known)))
                .await
                .is_ok()
            {
                return;
            }
            drop(timeout_at(since + self.lead + CLAIMED_LEAD, self.until(is_dropped)).await);
            if self.inquiry.lock().since == since {
                return;
            }
        }
    }

    /// `asked_at` is the first try of those that have had no answer, this one included.
    /// `is_vouched_for` says that this node has had a link to the lane, and met no damage since.
    async fn consult_bucket(
        &self,
        asked_at: Instant,
        is_vouched_for: bool,
    ) -> Result<Option<Opened>> {
        self.linker.lanes.fitness.check()?;
        // A sequencer speaks only once the manifest names its epoch.
        let (seen, counter) = {
            let hints = &self.inquiry.lock().hints;
            (hints.epoch().unwrap_or_default(), hints.counter)
        };
        // A failover does not wait for a read that is late, as the lane looks again when it starts.
        let usual = self.env.store.usual_time(RequestKind::Get);
        let patience = if is_vouched_for { usual } else { REQUEST_TIME_MAX };
        let identity = timeout(patience, identity_damage(self.env));
        let mark = timeout(usual * WATERMARK_READS, Watermark::load(&self.env.store, self.lane));
        let manifest = Manifest::load(&self.env.store, self.lane);
        let may_inherit = is_vouched_for && self.env.may_sequence();
        let mark = async { if may_inherit { mark.await.ok() } else { None } };
        let (identity, manifest, mark) = join3(identity, manifest, mark).await;
        let manifest = identity.ok().flatten().map_or(manifest, Err)?;
        if (manifest.epoch.number, manifest.counter) < (seen.number, counter) {
            let reason =
                format!("it is missing, or older than one of epoch {seen} that this node has seen");
            return Err(Error::damaged(Manifest::key(self.lane), reason));
        }
        self.note(|known| known.is_back(asked_at));
        self.linker.routes.set_trouble(self.lane, None);
        self.linker.learn(self.lane, &manifest.placements());
        self.note(|known| {
            if known.learn(manifest.epoch, manifest.sequencer.as_ref()) {
                known.hints.put_first(manifest.standby.clone());
            }
        });
        if !self.linker.routes.uses(self.lane) {
            return Ok(None);
        }
        let is_later = |epoch: Epoch| epoch.number > manifest.epoch.number;
        tokio::select! {
            biased;
            () = self.until(|known| known.hints.epoch().is_some_and(is_later)) => {
                sleep(MANIFEST_GAP.mul_f64(self.crowd)).await;
                return Ok(None);
            }
            () = self.vacancy(&manifest), if self.env.may_sequence() => {}
            () = self.linker.superseded(self.lane, manifest.epoch, self.crowd) => return Ok(None),
            rung = self.try_inbox(&manifest), if manifest.sequencer.is_some() => match rung? {
                Ringing::Answered(opened) => return Ok(Some(opened)),
                Ringing::Gone if self.env.may_sequence() => {}
                Ringing::Gone | Ringing::Busy => return Ok(None),
            }
        }
        let was_fenced = self.env.twins.was_fenced(self.lane, manifest.epoch);
        if self.lets_others_go_first() || was_fenced {
            tokio::select! {
                biased;
                () = self.linker.superseded(self.lane, manifest.epoch, 1.0) => return Ok(None),
                // It has lost the race for its other lane, and so is one of the idle nodes.
                () = self.linker.lanes.has_none(), if !was_fenced => {}
                () = sleep(IDLE_NODES_LEAD) => {}
            }
        }
        self.env.twins.begins(self.lane, manifest.epoch.number + 1);
        // This node may not have heard of the latest manifests, as when it was paused.
        match mark.is_some_and(|mark| mark.acted_on <= manifest.counter) {
            true => self.linker.lanes.inherit(manifest).await?,
            false => self.linker.lanes.take(manifest).await?,
        }
        let own = self.linker.dial(self.lane, &self.env.config.address, None, ANSWER_TIME).await;
        if own.is_err() {
            sleep(DIAL_GAP).await;
        }
        Ok(own.ok())
    }

    /// Many lanes are free at once when the store comes back. If the quickest node took them all,
    /// they would have to move again just as the backlog clears.
    fn lets_others_go_first(&self) -> bool {
        let known = self.inquiry.lock();
        !known.hints.heirs.is_empty() && !known.is_next() && self.linker.lanes.has_any()
    }

    /// Waits until it is known that the manifest's sequencer is gone, and it is this node's turn.
    async fn vacancy(&self, manifest: &Manifest) {
        let may_be_own = self.env.twins.may_be_own(self.lane, manifest.epoch);
        let names_me = self.env.is_me(manifest.sequencer.as_ref());
        if manifest.sequencer.is_none() || (names_me && may_be_own) {
            return;
        }
        if names_me {
            // Only the bucket can tell whether a twin lives: its address leads back here.
            return std::future::pending().await;
        }
        let left = async {
            self.until(Inquiry::is_abandoned).await;
            if !self.inquiry.lock().hints.heirs.is_empty() {
                self.peers_fail().await;
            }
        };
        tokio::select! {
            biased;
            () = self.inherit(manifest) => {}
            () = left => {}
        }
    }

    /// Waits until this node is the first heir of a sequencer that has left, or is lost to most.
    async fn inherit(&self, manifest: &Manifest) {
        let is_due =
            |known: &Inquiry| known.is_next() && (known.is_abandoned() || known.is_lost_to_most());
        loop {
            self.until(is_due).await;
            let (due_at, may_be_full) = {
                let (known, detector) = (self.inquiry.lock(), &self.env.detector);
                // A connection that was closed leaves no doubt.
                let is_in_doubt = known.hints.silent.is_some() && !known.is_abandoned();
                // Most sequencers fall silent together when all are full, and when their zone is lost.
                // Only a lost zone takes idle watchers too, and then the log is quicker to tell.
                let most_are_slow = detector.most_are_slow();
                let slack = match most_are_slow && !known.jury().any(|node| known.is_absent(node)) {
                    _ if !is_in_doubt => Duration::ZERO,
                    true => detector.slack_of(self.lane).max(PATIENCE_MAX / 2),
                    false => detector.slack_of(self.lane),
                };
                let is_slow = most_are_slow
                    || known.sequencer().is_some_and(|at| detector.health(at).was_slow());
                let due_at =
                    known.since + RANK_LEAD * known.place_in_line().unwrap_or(0) as u32 + slack;
                (due_at, is_in_doubt && (is_slow || known.hints.was_full))
            };
            if Instant::now() < due_at {
                sleep_until(due_at).await;
                continue;
            }
            // A full link can lose every watcher's packets at once, and still serve most nodes.
            if !(may_be_full && self.lives(manifest, INBOX_PATIENCE).await.unwrap_or(false)) {
                return;
            }
        }
    }

    /// Rings the sequencer through the bucket, once peers are no help.
    async fn try_inbox(&self, manifest: &Manifest) -> Result<Ringing> {
        self.peers_fail().await;
        let hello = self.linker.hello(self.lane, Path::Inbox);
        let pause = CROWDED_PAUSE * if self.env.may_sequence() { 1 } else { THIN_PAUSES };
        let (env, crowded) = (self.env, Notify::new());
        let ring = mailbox::ring(&env.store, &env.mailboxes, manifest, hello, pause, &crowded);
        // A crowd can keep a hub from ever winning an entry. The crowd's rings must then do for its own.
        let mut crowded_out = pin!(async {
            crowded.notified().await;
            self.look_for_life(manifest, INBOX_PATIENCE_MAX).await
        });
        let Rung { connection, put_time, read_after } = tokio::select! {
            biased;
            rung = ring => rung?,
            verdict = &mut crowded_out, if self.env.may_sequence() => return verdict,
        };
        let patience = (put_time * INBOX_PATIENCE_RINGS).clamp(INBOX_PATIENCE, INBOX_PATIENCE_MAX);
        let mut verdict = pin!(self.look_for_life(manifest, read_after + patience));
        tokio::select! {
            biased;
            greeted = greet(Path::Inbox, Pipe::over(connection)) => match greeted {
                Ok(opened) => Ok(Ringing::Answered(opened)),
                Err(DialError::NotThere) => Ok(Ringing::Gone),
                Err(DialError::Unreachable) => {
                    Err(Error::Unavailable("the object store cannot be read".into()))
                }
            },
            verdict = &mut verdict => verdict,
            // An entry far back in the inbox is no reason to wait longer for a sequencer that reads none.
            Ok(Ringing::Gone) = crowded_out, if self.env.may_sequence() => Ok(Ringing::Gone),
        }
    }

    /// Waits for `patience`, and longer if the sequencer then shows life in another way.
    async fn look_for_life(&self, manifest: &Manifest, patience: Duration) -> Result<Ringing> {
        if !self.env.may_sequence() {
            // It could only ring again.
            sleep(patience.max(INBOX_PATIENCE_MAX)).await;
            return Ok(Ringing::Busy);
        }
        let (began, patience) = (Instant::now(), patience + self.env.detector.slack_of(self.lane));
        let (mut counter, mut verdict) = (manifest.counter, Ringing::Gone);
        while began.elapsed() < INBOX_PATIENCE_MAX {
            let excused = timeout(patience, self.is_excused(manifest));
            let (lives, is_excused) = join(self.lives(manifest, patience), excused).await;
            if !lives? {
                // A sequencer that works through a long inbox notes its progress in the manifest.
                let latest = Manifest::load(&self.env.store, self.lane).await?.counter;
                if std::mem::replace(&mut counter, latest) == latest {
                    match is_excused {
                        Ok(true) => continue,
                        _ => return Ok(Ringing::Gone),
                    }
                }
            }
            verdict = Ringing::Busy;
        }
        Ok(verdict)
    }

    /// Whether the sequencer says that it is still taking the lane, or speaks another protocol. That
    /// only gains it time: it may have lost the bucket, or use another copy of it.
    async fn is_excused(&self, manifest: &Manifest) -> bool {
        let Some(sequencer) = manifest.sequencer.as_ref().filter(|at| !self.env.is_me(Some(at)))
        else {
            return false;
        };
        match self.env.network.call(sequencer, encode(&Call::Testify(self.lane))).await {
            Ok(word) => matches!(decode(&word), Some(Testimony::Taking)),
            Err(error) => error.kind() == OTHER_PROTOCOL,
        }
    }

    /// Whether the log grows within `time`, or a watcher then knows of a sequencer.
    async fn lives(&self, manifest: &Manifest, time: Duration) -> Result<bool> {
        let first = if manifest.floor.epoch == manifest.epoch { manifest.floor.slot } else { 0 };
        let key = |slot| manifest.epoch.slot(slot).key(manifest.lane);
        let end = |store: Store| async move { Ok((end_of_run(&store, first, key).await?, store)) };
        let slots = manifest.slots(&self.env.store, manifest.epoch);
        let (ends, ()) = join(slots.ask(manifest.lane, end), sleep(time)).await;
        let is_claimed = {
            let known = self.inquiry.lock();
            let is_coming =
                known.takers().next().is_some() && known.since.elapsed() < self.lead + CLAIMED_LEAD;
            is_coming || known.hearers().next().is_some()
        };
        let has_grown = |(end, store)| async move { exists(&store, &key(end)).await };
        Ok(is_claimed || try_join_all(ends?.into_iter().map(has_grown)).await?.contains(&true))
    }
}
