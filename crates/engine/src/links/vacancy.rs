//! Follows a lane's manifest while there is no link, and decides when to take the lane.
//!
//! Failing to reach a sequencer is never reason enough to depose it. The lane is taken when its
//! sequencer says that it has left, when most witnesses tell the standby that they have lost it
//! too, or when it does not answer through the bucket either.

use std::time::Duration;

use fencepost_core::{Error, Lane, Result};
use fencepost_log::{Epoch, Manifest};
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::Linker;
use super::dial::{DialError, Opened, greet};
use super::search::{ANSWER_PATIENCE, ROUND_GAP_SHARE, Search};
use crate::transport::mailbox::{self, Rung};
use crate::transport::{Hello, Path, Pipe, placements};
use crate::waiting::wait_for;

const MANIFEST_GAP: Duration = Duration::from_millis(300);
/// How long a node that has a lane leaves a free one to the standby and to nodes that have none.
const IDLE_NODES_LEAD: Duration = Duration::from_millis(700);
/// The pause between races for a crowded inbox. Nodes that could not take the lane pause longer.
const CROWDED_PAUSE: Duration = Duration::from_millis(200);
const THIN_PAUSES: u32 = 10;
/// A sequencer that has not answered through the bucket in this time is gone.
const INBOX_PATIENCE: Duration = Duration::from_millis(1000);
/// The same in multiples of the time that ringing took, for a slow store.
const INBOX_PATIENCE_RINGS: u32 = 10;
const INBOX_PATIENCE_MAX: Duration = Duration::from_secs(8);

impl Linker {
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
        // Most of a crowd hears of the new sequencer from the standby or a witness, and need not read.
        if self.clues.lock().successor.is_some() {
            self.wait_for_crowd(MANIFEST_GAP).await;
        }
        while self.linker.routes.uses(self.lane) {
            match self.consult_bucket().await {
                Ok(Some(opened)) => return Some(opened),
                Ok(None) => {}
                Err(trouble) => {
                    let lasting = !trouble.is_transient();
                    self.linker.routes.set_trouble(self.lane, Some(trouble));
                    sleep(MANIFEST_GAP * if lasting { 10 } else { 1 }).await;
                }
            }
        }
        None
    }

    async fn consult_bucket(&self) -> Result<Option<Opened>> {
        let manifest = Manifest::load(&self.env.store, self.lane).await?;
        self.linker.routes.set_trouble(self.lane, None);
        self.linker.learn(self.lane, &placements(&manifest));
        self.note(|clues| {
            let is_news = clues
                .sequencer
                .as_ref()
                .is_none_or(|(known, _)| known.number < manifest.epoch.number);
            if is_news {
                clues.sequencer =
                    manifest.sequencer.clone().map(|address| (manifest.epoch, address));
                clues.successor = manifest.standby.clone();
            }
            is_news
        });
        if !self.linker.routes.uses(self.lane) {
            return Ok(None);
        }
        tokio::select! {
            biased;
            () = self.vacancy(&manifest), if self.env.may_sequence() => {}
            () = self.linker.superseded(self.lane, manifest.epoch, self.crowd) => return Ok(None),
            answer = self.try_inbox(&manifest), if manifest.sequencer.is_some() => {
                if let Some(opened) = answer? {
                    return Ok(Some(opened));
                }
            }
        }
        if self.lets_others_go_first() {
            let superseded = self.linker.superseded(self.lane, manifest.epoch, 1.0);
            if timeout(IDLE_NODES_LEAD, superseded).await.is_ok() {
                return Ok(None);
            }
        }
        self.env.twins.begins(self.lane, manifest.epoch.number + 1);
        self.linker.lanes.take(manifest).await?;
        let own =
            self.linker.dial(self.lane, &self.env.config.address, None, ANSWER_PATIENCE).await;
        if own.is_err() {
            sleep(ANSWER_PATIENCE / ROUND_GAP_SHARE).await;
        }
        Ok(own.ok())
    }

    /// Many lanes are free at once when the store comes back. If the quickest node took them all,
    /// they would have to move again just as the backlog clears.
    fn lets_others_go_first(&self) -> bool {
        let clues = self.clues.lock();
        let has_other_heir = clues.successor.is_some() && !self.env.is_me(clues.successor.as_ref());
        has_other_heir && self.linker.lanes.has_any()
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
        let epoch = Some(manifest.epoch);
        let at_once = wait_for(&self.changed, || {
            let clues = self.clues.lock();
            let is_next = clues.successor.is_none() || self.env.is_me(clues.successor.as_ref());
            let mandated = clues.mandate == epoch;
            (mandated || clues.abandoned == epoch).then_some(mandated || is_next)
        });
        if !at_once.await {
            sleep_until(self.steps_in_at).await;
        }
    }

    /// Rings the sequencer through the bucket, once peers are no help. `None` if it does not answer.
    async fn try_inbox(&self, manifest: &Manifest) -> Result<Option<Opened>> {
        let isolated = wait_for(&self.changed, || self.clues.lock().isolated.then_some(()));
        drop(timeout_at(self.steps_in_at, isolated).await);
        let (from, path) = (self.env.config.address.clone(), Path::Inbox);
        let hello = Hello { lane: self.lane, from, path, onward: None };
        let pause = CROWDED_PAUSE * if self.env.may_sequence() { 1 } else { THIN_PAUSES };
        let Rung { connection, put_time, read_after } =
            mailbox::ring(self.env, manifest, hello, pause).await?;
        let patience = (put_time * INBOX_PATIENCE_RINGS).clamp(INBOX_PATIENCE, INBOX_PATIENCE_MAX);
        // A node that cannot take the lane could only ring again.
        let patience =
            read_after + if self.env.may_sequence() { patience } else { INBOX_PATIENCE_MAX };
        match timeout(patience, greet(path, Pipe::over(&self.env.host, connection))).await {
            Ok(Ok(opened)) => Ok(Some(opened)),
            Ok(Err(DialError::NotThere)) | Err(_) => Ok(None),
            Ok(Err(DialError::Unreachable)) => {
                Err(Error::Unavailable("the object store cannot be read".into()))
            }
        }
    }
}
