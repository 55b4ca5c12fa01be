//! One open link, as the rest of the node uses it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use fencepost_core::{Lane, Result, VolumeName};
use fencepost_log::Epoch;
use fencepost_sequencer::{Answer, Question, Request};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use super::state::State;
use crate::transport::{Path, Report, ToLane};

pub struct Link {
    /// Tells it from the node's other links, earlier ones included.
    pub serial: u64,
    pub lane: Lane,
    /// That of the one sequencer which it leads to.
    pub epoch: Epoch,
    pub path: Path,
    opened_at: Instant,
    pub(super) state: Mutex<State<Asker>>,
    /// Set while it is silent. It takes no new questions then, but may yet answer the old ones.
    pub(super) doubted: AtomicBool,
    /// Whether the latest ping was kept waiting.
    pub(super) is_slow: AtomicBool,
}

impl Link {
    pub(super) fn new(serial: u64, lane: Lane, path: Path, state: State<Asker>) -> Self {
        let epoch = state.report.epoch;
        let (state, (doubted, is_slow)) = (Mutex::new(state), Default::default());
        Self { serial, lane, epoch, path, opened_at: Instant::now(), state, doubted, is_slow }
    }

    /// The time that its state is told.
    pub(super) fn age(&self) -> Duration {
        self.opened_at.elapsed()
    }

    pub fn report(&self) -> Arc<Report> {
        self.state.lock().report.clone()
    }

    pub fn is_trusted(&self) -> bool {
        !self.doubted.load(Relaxed)
    }

    pub fn hears_directly(&self) -> bool {
        matches!(self.path, Path::Local | Path::Direct) && self.is_lively()
    }

    /// What a question and its answer take now, if that is known.
    pub fn round_trip(&self) -> Option<Duration> {
        self.state.lock().pings.round_trip()
    }

    /// What the last ping took that was answered. A link that has gone silent does not raise it.
    pub fn last_round_trip(&self) -> Duration {
        self.state.lock().pings.latest()
    }

    pub(super) fn is_lively(&self) -> bool {
        self.is_trusted() && self.state.lock().pings.is_lively()
    }

    /// Whether messages wait on it.
    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    pub(super) fn offer(&self, volume: &VolumeName) {
        self.state.lock().offer(volume);
    }

    /// Sends a message that has no answer.
    pub fn send(&self, message: ToLane) {
        self.state.lock().send(message, self.age());
    }

    pub fn request(&self, request: Request) {
        self.send(ToLane::Request(request));
    }

    /// Sends a question at once, behind all that was sent before.
    pub fn ask(self: &Arc<Self>, question: Question) -> Asked {
        let (asker, answer) = oneshot::channel();
        Asked { outstanding: self.send_question(Asker::Task(asker), question), answer }
    }

    /// The same for a recipient that is told the answer under its own number. `None` if the link has
    /// closed, and then it is told nothing.
    pub fn ask_for(
        self: &Arc<Self>,
        recipient: Weak<dyn Recipient>,
        number: u64,
        question: Question,
    ) -> Option<Outstanding> {
        self.send_question(Asker::Recipient(recipient, number), question)
    }

    fn send_question(self: &Arc<Self>, asker: Asker, question: Question) -> Option<Outstanding> {
        let number = self.state.lock().ask(asker, question, self.age())?;
        Some(Outstanding { link: self.clone(), number: Some(number) })
    }

    pub(super) fn deliver(&self, number: u64, answer: Result<Answer>) {
        let asker = self.state.lock().take_asker(number);
        if let Some(asker) = asker {
            asker.tell(Some(answer));
        }
    }

    pub(super) fn close(&self) {
        let askers = self.state.lock().close();
        askers.for_each(|asker| asker.tell(None));
    }

    /// When the latest proof that the sequencer still is one was asked for.
    pub(super) fn proven_at(&self) -> Option<Instant> {
        self.state.lock().proven_at.map(|age| self.opened_at + age)
    }
}

/// Takes answers on the link's own task, in the order in which they arrive.
pub trait Recipient: Send + Sync {
    /// `None` if the link broke first. The question may have arrived all the same.
    fn answered(self: Arc<Self>, number: u64, answer: Option<Result<Answer>>);
}

pub(super) enum Asker {
    Task(oneshot::Sender<Option<Result<Answer>>>),
    Recipient(Weak<dyn Recipient>, u64),
}

impl Asker {
    /// No lock of the link may be held, as a recipient goes on to use it.
    fn tell(self, answer: Option<Result<Answer>>) {
        match self {
            Self::Task(task) => drop(task.send(answer)),
            Self::Recipient(recipient, number) => {
                if let Some(recipient) = recipient.upgrade() {
                    recipient.answered(number, answer);
                }
            }
        }
    }
}

/// A question that has been sent. Dropping it gives up on the answer.
pub struct Outstanding {
    link: Arc<Link>,
    number: Option<u64>,
}

impl Outstanding {
    /// The link has forgotten it already.
    pub fn answered(mut self) {
        self.number = None;
    }
}

impl Drop for Outstanding {
    fn drop(&mut self) {
        self.number.and_then(|number| self.link.state.lock().take_asker(number));
    }
}

/// A question whose answer a task awaits.
pub struct Asked {
    outstanding: Option<Outstanding>,
    answer: oneshot::Receiver<Option<Result<Answer>>>,
}

impl Asked {
    /// `None` if the link broke first. The question may have arrived all the same.
    pub async fn answer(self) -> Option<Result<Answer>> {
        let answer = self.answer.await.ok().flatten();
        self.outstanding?.answered();
        answer
    }
}
