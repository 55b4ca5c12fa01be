//! One open link, as the rest of the node uses it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use fencepost_core::{Lane, Result, VolumeName};
use fencepost_sequencer::{Answer, Question, Request, flow::Inflow};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc::UnboundedSender, oneshot};
use tokio::time::Instant;

use super::{admission::Heard, pings::Pings};
use crate::transport::{Path, Report, ToLane};

/// Starts are not counted while this many volumes' counts wait to be sent.
const OFFERED_VOLUMES_MAX: usize = 4096;

struct Open {
    outbox: UnboundedSender<ToLane>,
    /// Messages that wait to share a packet with the next.
    riders: Vec<ToLane>,
    next_number: u64,
    /// `next_number` when [`Link::is_kept_waiting`] last looked.
    seen_number: u64,
    askers: FxHashMap<u64, Asker>,
    inflow: Inflow,
    /// Starts that the sequencer has not been told of.
    offered: FxHashMap<VolumeName, u32>,
    opened_at: Instant,
}

impl Open {
    /// Sends a message, behind the riders, and a receipt and the counts of starts if those are due.
    /// They then share a packet.
    fn send(&mut self, message: ToLane) {
        if let Some(receipt) = self.inflow.poll_receipt(self.opened_at.elapsed()) {
            drop(self.outbox.send(ToLane::Request(Request::Received(receipt))));
            if !self.offered.is_empty() {
                let offered = Request::Offered(self.offered.drain().collect());
                drop(self.outbox.send(ToLane::Request(offered)));
            }
        }
        self.riders.drain(..).chain([message]).for_each(|message| drop(self.outbox.send(message)));
    }
}

/// A proof dates from its request: its reply may have waited for any time.
#[derive(Default)]
struct Proofs {
    asked: VecDeque<Instant>,
    answered: Option<Instant>,
}

pub struct Link {
    /// Tells it from the node's other links, earlier ones included.
    pub serial: u64,
    pub lane: Lane,
    pub path: Path,
    open: Mutex<Option<Open>>,
    pub(super) report: Mutex<Arc<Report>>,
    proofs: Mutex<Proofs>,
    pub(super) pings: Mutex<Pings>,
    /// Set while it is silent. It takes no new questions then, but may yet answer the old ones.
    pub(super) doubted: AtomicBool,
    pub(super) terms: Mutex<Heard>,
    /// Whether the latest ping was kept waiting.
    pub(super) is_slow: AtomicBool,
}

impl Link {
    pub(super) fn new(
        serial: u64,
        lane: Lane,
        path: Path,
        outbox: UnboundedSender<ToLane>,
        report: Arc<Report>,
        pings: Pings,
    ) -> Self {
        let (askers, inflow, opened_at) = (FxHashMap::default(), Inflow::default(), Instant::now());
        let (riders, offered) = (Vec::new(), FxHashMap::default());
        let open = Open {
            outbox,
            riders,
            next_number: 0,
            seen_number: 0,
            askers,
            inflow,
            offered,
            opened_at,
        };
        let open = Mutex::new(Some(open));
        let (report, doubted) = (Mutex::new(report), AtomicBool::new(false));
        Self {
            serial,
            lane,
            path,
            open,
            report,
            proofs: Mutex::default(),
            pings: Mutex::new(pings),
            doubted,
            terms: Mutex::default(),
            is_slow: AtomicBool::new(false),
        }
    }

    pub fn report(&self) -> Arc<Report> {
        self.report.lock().clone()
    }

    pub fn is_trusted(&self) -> bool {
        !self.doubted.load(Relaxed)
    }

    pub fn hears_directly(&self) -> bool {
        matches!(self.path, Path::Local | Path::Direct) && self.is_lively()
    }

    /// What a question and its answer take now, if that is known.
    pub fn round_trip(&self) -> Option<std::time::Duration> {
        self.pings.lock().round_trip()
    }

    pub(super) fn is_lively(&self) -> bool {
        self.is_trusted() && self.pings.lock().is_lively()
    }

    /// Whether a question has had no answer since before the last call.
    pub(super) fn is_kept_waiting(&self) -> bool {
        self.open.lock().as_mut().is_some_and(|open| {
            let old = std::mem::replace(&mut open.seen_number, open.next_number);
            open.askers.keys().any(|number| *number <= old)
        })
    }

    /// Whether messages wait on it.
    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Relaxed)
    }

    /// Counts a start, for the sequencer to hear of with a later message.
    pub(super) fn offer(&self, volume: &VolumeName) {
        if let Some(open) = &mut *self.open.lock()
            && open.offered.len() < OFFERED_VOLUMES_MAX
        {
            *open.offered.entry(volume.clone()).or_default() += 1;
        }
    }

    /// Counts replies that have arrived, for the sequencer's send window.
    pub(super) fn received(&self, bytes: usize) {
        if let Some(open) = &mut *self.open.lock()
            && let Some(receipt) = open.inflow.received(bytes, open.opened_at.elapsed())
        {
            open.send(ToLane::Request(Request::Received(receipt)));
        }
    }

    /// Sends a message that has no answer.
    pub fn send(&self, message: ToLane) {
        if let Some(open) = &mut *self.open.lock() {
            open.send(message);
        }
    }

    /// Sends a message with the link's next packet, or at the next [`Link::flush`].
    pub(super) fn send_later(&self, message: ToLane) {
        if let Some(open) = &mut *self.open.lock() {
            open.riders.push(message);
        }
    }

    pub(super) fn flush(&self) {
        if let Some(open) = &mut *self.open.lock()
            && let Some(last) = open.riders.pop()
        {
            open.send(last);
        }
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
        let mut open = self.open.lock();
        let open = open.as_mut()?;
        open.next_number += 1;
        open.askers.insert(open.next_number, asker);
        open.send(ToLane::Request(Request::Ask(open.next_number, question)));
        Some(Outstanding { link: self.clone(), number: Some(open.next_number) })
    }

    pub(super) fn deliver(&self, number: u64, answer: Result<Answer>) {
        if let Some(asker) = self.take_asker(number) {
            asker.tell(Some(answer));
        }
    }

    pub(super) fn close(&self) {
        let Some(open) = self.open.lock().take() else { return };
        // Copies go to the next sequencer in the order in which they went to this one.
        let mut askers = Vec::from_iter(open.askers);
        askers.sort_unstable_by_key(|(number, _)| *number);
        askers.into_iter().for_each(|(_, asker)| asker.tell(None));
    }

    fn take_asker(&self, number: u64) -> Option<Asker> {
        self.open.lock().as_mut()?.askers.remove(&number)
    }

    pub(super) fn ask_for_proof(&self) {
        self.proofs.lock().asked.push_back(Instant::now());
        self.send_later(ToLane::Request(Request::Prove));
    }

    pub(super) fn proved(&self) {
        let mut proofs = self.proofs.lock();
        proofs.answered = proofs.asked.pop_front();
    }

    /// When the latest proof that the sequencer still is one was asked for.
    pub(super) fn proven_at(&self) -> Option<Instant> {
        self.proofs.lock().answered
    }
}

/// Takes answers on the link's own task, in the order in which they arrive.
pub trait Recipient: Send + Sync {
    /// `None` if the link broke first. The question may have arrived all the same.
    fn answered(self: Arc<Self>, number: u64, answer: Option<Result<Answer>>);
}

enum Asker {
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
        self.number.and_then(|number| self.link.take_asker(number));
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
