//! A worker's claim to its share of a consumer's volumes.
//!
//! A task sends the heartbeats, so they show only that the process lives. To keep its share, the
//! worker must also come back for work. If it stays away too long, the task gives the share up.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use fencepost_core::limits::CURSORS_MAX;
use fencepost_proto::{self as proto, HeartbeatRequest};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::{task::JoinHandle, time::Instant};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::commit::random_id;
use crate::{Client, Cursor, ErrorKind, Lsn, Result, Share, VolumeName};

/// The bucket takes one write a second for each consumer.
const HEARTBEAT_GAP: Duration = Duration::from_secs(1);
/// How long a worker may be busy before it counts as hung, unless it chooses another time.
pub const HUNG_AFTER: Duration = Duration::from_secs(30);

/// Membership of a consumer's workers, for a program that keeps its cursors itself and follows its
/// share with [`Follow::share`](crate::Follow::share). Others use a [`Worker`](crate::Worker).
///
/// A share only divides the work: a worker that is frozen does not notice that it has lost it.
pub struct Lease {
    shared: Arc<Shared>,
    heartbeats: JoinHandle<Result<()>>,
    leave: DropGuard,
}

/// What the worker has in common with the task that sends its heartbeats.
struct Shared {
    client: Client,
    consumer: String,
    /// `None` for one that is alone. It has all volumes, and its heartbeats only save its cursors.
    worker: Option<String>,
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// The share that the last heartbeat gave.
    granted: Share,
    /// The share that the worker has taken up.
    following: Share,
    unsaved: BTreeMap<VolumeName, Cursor>,
    /// Why the heartbeats have stopped for good.
    refusal: Option<ErrorKind>,
    hung_after: Duration,
    /// Since its last sign of progress. `None` while it waits for work.
    busy_since: Option<Instant>,
    /// It counts as hung until it has taken up the empty share, and so forgotten where it was.
    is_hung: bool,
}

/// While this lives, the worker waits for work, and is not hung.
pub(crate) struct Waiting(Arc<Shared>);

impl Client {
    /// Joins a consumer's workers. A worker that neither waits in [`Lease::changed`] nor calls
    /// [`Lease::ack`] for `hung_after` loses its share, and gets a new one when it is back.
    pub async fn join(&self, consumer: &str, hung_after: Duration) -> Result<Lease> {
        self.lease(consumer, Some(random_id().to_string()), hung_after).await
    }

    pub(crate) async fn lease(
        &self,
        consumer: &str,
        worker: Option<String>,
        hung_after: Duration,
    ) -> Result<Lease> {
        let busy_since = Some(Instant::now());
        let shared = Arc::new(Shared {
            client: self.clone(),
            consumer: consumer.into(),
            worker,
            state: Mutex::new(State { hung_after, busy_since, ..State::default() }),
            changed: Notify::new(),
        });
        // The task sends the first heartbeat too, so that it leaves if this call is dropped.
        let (stop, (joined, verdict)) = (CancellationToken::new(), oneshot::channel());
        let heartbeats = tokio::spawn(shared.clone().keep(joined, stop.clone()));
        let lease = Lease { shared, heartbeats, leave: stop.drop_guard() };
        verdict.await.map_err(stopped)?.map(|()| lease)
    }
}

impl Lease {
    /// Ends when there is another share to [take up](Lease::take_up). It is safe to cancel.
    pub async fn changed(&self) {
        let _waiting = self.waiting();
        while !self.shared.state.lock().has_news() {
            self.shared.changed.notified().await;
        }
    }

    /// The share to follow from now on. The next heartbeat frees all other volumes.
    pub fn take_up(&self) -> Result<Share> {
        let mut state = self.shared.state.lock();
        state.refusal.clone().map_or(Ok(()), Err)?;
        (state.following, state.is_hung) = (state.granted, false);
        state.note_progress();
        Ok(state.following)
    }

    /// Has the next heartbeat move the consumer's cursor forward.
    pub fn ack(&self, volume: &VolumeName, to: Cursor) {
        let mut state = self.shared.state.lock();
        state.note_progress();
        let cursor = state.unsaved.entry(volume.clone()).or_default();
        if to.lsn > cursor.lsn {
            *cursor = to;
        }
    }

    /// Saves the cursors, and frees the share. A drop does that in the background.
    pub async fn leave(self) -> Result<()> {
        drop(self.leave);
        self.heartbeats.await.map_err(stopped)?
    }

    /// Waits until the marks in these volumes are saved. It is safe to cancel.
    pub(crate) async fn saved(&self, is_meant: impl Fn(&VolumeName) -> bool) -> Result<()> {
        loop {
            {
                let state = self.shared.state.lock();
                state.refusal.clone().map_or(Ok(()), Err)?;
                if !state.unsaved.iter().any(|(volume, at)| at.lsn > Lsn::EMPTY && is_meant(volume))
                {
                    return Ok(());
                }
            }
            self.shared.changed.notified().await;
        }
    }

    pub(crate) fn note_progress(&self) {
        self.shared.state.lock().note_progress();
    }

    pub(crate) fn set_hung_after(&self, time: Duration) {
        self.shared.state.lock().hung_after = time;
    }

    pub(crate) fn waiting(&self) -> Waiting {
        self.shared.state.lock().busy_since = None;
        Waiting(self.shared.clone())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.state.lock().busy_since = Some(Instant::now());
    }
}

impl State {
    fn has_news(&self) -> bool {
        self.granted != self.following || self.is_hung || self.refusal.is_some()
    }

    fn note_progress(&mut self) {
        self.busy_since = self.busy_since.map(|_| Instant::now());
    }
}

impl Shared {
    /// No heartbeat is cut short: it could arrive after the last one, and take a share again.
    async fn keep(
        self: Arc<Self>,
        joined: oneshot::Sender<Result<()>>,
        stop: CancellationToken,
    ) -> Result<()> {
        drop(joined.send(self.heartbeat(false).await));
        while stop.run_until_cancelled(tokio::time::sleep(HEARTBEAT_GAP)).await.is_some() {
            if let Err(error) = self.heartbeat(false).await
                && !error.kind().is_transient()
            {
                self.state.lock().refusal = Some(error.into_kind());
                self.changed.notify_one();
                break;
            }
        }
        while self.state.lock().unsaved.len() > CURSORS_MAX {
            self.heartbeat(false).await?;
        }
        self.heartbeat(true).await
    }

    async fn heartbeat(&self, is_last: bool) -> Result<()> {
        let (holds, leaves, cursors) = {
            let mut state = self.state.lock();
            let is_hung = state.busy_since.is_some_and(|since| since.elapsed() > state.hung_after);
            if is_hung && self.worker.is_some() {
                (state.is_hung, state.granted) = (true, Share::default());
            }
            let cursors = state.unsaved.iter().take(CURSORS_MAX);
            let cursors = BTreeMap::from_iter(cursors.map(|(volume, at)| (volume.clone(), *at)));
            match cursors.len() < state.unsaved.len() && !is_last {
                // It frees no shard whose last cursors have to wait.
                true => (Share::ALL.0, false, cursors),
                // The worker may take up its grant while this heartbeat is on its way.
                false => (state.following.0 | state.granted.0, is_last || state.is_hung, cursors),
            }
        };
        let share = match self.worker.clone() {
            None => self.save_alone(cursors.clone()).await.map(|()| Share::ALL)?,
            Some(worker) => {
                let cursors = cursors
                    .iter()
                    .map(|(v, at)| proto::Cursor::new(v.as_str(), Some(*at)))
                    .collect();
                let consumer = self.consumer.clone();
                let request = &HeartbeatRequest { consumer, worker, cursors, holds, leaves };
                let reply = self.client.nodes.ask(|this| {
                    this.node.call(this.by, async |mut rpc| rpc.heartbeat(request.clone()).await)
                });
                Share(reply.await?.share)
            }
        };
        let mut state = self.state.lock();
        state.unsaved.retain(|volume, cursor| cursors.get(volume) != Some(cursor));
        state.granted = if state.is_hung { Share::default() } else { share };
        self.changed.notify_one();
        Ok(())
    }

    async fn save_alone(&self, cursors: BTreeMap<VolumeName, Cursor>) -> Result<()> {
        if cursors.is_empty() {
            return Ok(());
        }
        self.client.save_cursors_of_feed(&self.consumer, cursors).await
    }
}

fn stopped<E>(_: E) -> ErrorKind {
    ErrorKind::Unavailable("the task that sends heartbeats has stopped".into())
}
