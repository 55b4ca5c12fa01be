//! What a node knows of one link: its open questions, receipts, proofs, loans and pings.
//!
//! It does no I/O and is told the time, which counts from the link's opening.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use fencepost_core::VolumeName;
use fencepost_sequencer::{Borrowed, Question, Reply, Request, flow::Inflow};
use rustc_hash::FxHashMap;

use super::{admission::Heard, pings::Pings};
use crate::transport::{FromLane, Outbox, Path, Report, Time, ToLane};

/// Starts are not counted while this many volumes' counts wait to be sent.
const OFFERED_VOLUMES_MAX: usize = 4096;

/// `A` is whoever waits for an answer.
pub struct State<A> {
    /// `None` once the link has closed.
    outbox: Option<Outbox<ToLane>>,
    /// Messages that wait to share a packet with the next.
    riders: Vec<ToLane>,
    next_number: u64,
    /// `next_number` when [`State::is_kept_waiting`] last looked.
    seen_number: u64,
    askers: FxHashMap<u64, A>,
    borrowed: Borrowed,
    takes_stamps: bool,
    /// Whether the sequencer takes this node's clock for a second one.
    tells_time: bool,
    machine: Option<u32>,
    inflow: Inflow,
    /// Starts that the sequencer has not been told of.
    offered: FxHashMap<VolumeName, u32>,
    /// A proof dates from its request: its reply may have waited for any time.
    proofs_asked: VecDeque<Duration>,
    /// When the latest proof that the sequencer still is one was asked for.
    pub proven_at: Option<Duration>,
    pub report: Arc<Report>,
    pub pings: Pings,
    pub terms: Heard,
}

impl<A> State<A> {
    pub fn new(
        path: Path,
        outbox: Outbox<ToLane>,
        report: Arc<Report>,
        pings: Pings,
        machine: Option<u32>,
    ) -> Self {
        Self {
            outbox: Some(outbox),
            riders: Vec::new(),
            next_number: 0,
            seen_number: 0,
            askers: FxHashMap::default(),
            borrowed: Borrowed::default(),
            takes_stamps: path != Path::Local,
            tells_time: path != Path::Local,
            machine,
            inflow: Inflow::default(),
            offered: FxHashMap::default(),
            proofs_asked: VecDeque::new(),
            proven_at: None,
            report,
            pings,
            terms: Heard::default(),
        }
    }

    /// Sends a message, behind the riders, and a receipt and the counts of starts if those are due.
    /// They then share a packet.
    pub fn send(&mut self, message: ToLane, now: Duration) {
        let Some(outbox) = &self.outbox else { return };
        if let Some(receipt) = self.inflow.poll_receipt(now) {
            outbox.send(ToLane::Request(Request::Received(receipt)));
            if !self.offered.is_empty() {
                outbox.send(ToLane::Request(Request::Offered(self.offered.drain().collect())));
            }
        }
        self.riders.drain(..).for_each(|rider| outbox.send(rider));
        outbox.send(message);
    }

    /// Sends a message with the link's next packet, or at the next [`State::flush`].
    pub fn send_later(&mut self, message: ToLane) {
        self.riders.push(message);
    }

    pub fn flush(&mut self, now: Duration) {
        if let Some(last) = self.riders.pop() {
            self.send(last, now);
        }
    }

    /// Sends a question, and gives its number. `None` if the link has closed.
    pub fn ask(&mut self, asker: A, question: Question, now: Duration) -> Option<u64> {
        self.outbox.as_ref()?;
        self.next_number += 1;
        self.askers.insert(self.next_number, asker);
        if self.takes_stamps {
            self.borrowed.asked(self.next_number, &question);
        }
        let needs_lease = question.needs_lease();
        self.send(ToLane::Request(Request::Ask(self.next_number, question)), now);
        if needs_lease {
            self.tell_time(None, now);
        }
        Some(self.next_number)
    }

    pub fn tell_time(&mut self, round: Option<u64>, now: Duration) {
        self.time(round, now).into_iter().for_each(|time| self.send(time, now));
    }

    /// The sequencer needs a recent reading from before its proof, to date that by this node's clock.
    pub fn tell_time_later(&mut self, now: Duration) {
        self.riders.extend(self.time(None, now));
    }

    fn time(&self, round: Option<u64>, elapsed: Duration) -> Option<ToLane> {
        self.tells_time.then_some(ToLane::Time(Time { elapsed, machine: self.machine, round }))
    }

    pub fn take_asker(&mut self, number: u64) -> Option<A> {
        self.askers.remove(&number)
    }

    /// Whether a question has had no answer since before the last call.
    pub fn is_kept_waiting(&mut self) -> bool {
        let old = mem::replace(&mut self.seen_number, self.next_number);
        self.askers.keys().any(|number| *number <= old)
    }

    /// Counts a start, for the sequencer to hear of with a later message.
    pub fn offer(&mut self, volume: &VolumeName) {
        if self.offered.len() < OFFERED_VOLUMES_MAX {
            *self.offered.entry(volume.clone()).or_default() += 1;
        }
    }

    pub fn ask_for_proof(&mut self, now: Duration) {
        self.proofs_asked.push_back(now);
        self.send_later(ToLane::Request(Request::Prove));
    }

    /// Call it only once the commits before the proof are in their replicas.
    pub fn proved(&mut self) {
        self.proven_at = self.proofs_asked.pop_front();
    }

    /// Counts what has arrived for the sequencer's send window, and puts back what the sequencer
    /// left out because this node has it.
    pub fn receive(&mut self, batch: &mut [FromLane], now: Duration) {
        let (mut bytes, mut has_answer) = (0, false);
        for message in batch {
            if let FromLane::Reply(reply) = message {
                bytes += reply.size_bytes();
                has_answer |= matches!(reply, Reply::Answer(..) | Reply::Fresh(_));
                self.borrowed.complete(reply);
            }
        }
        self.pings.heard(has_answer);
        if let Some(receipt) = self.inflow.received(bytes, now) {
            self.send(ToLane::Request(Request::Received(receipt)), now);
        }
    }

    /// Gives those who still wait, so that their copies go to the next sequencer in the order in
    /// which they went to this one.
    pub fn close(&mut self) -> impl Iterator<Item = A> + use<A> {
        self.outbox = None;
        let mut askers = Vec::from_iter(self.askers.drain());
        askers.sort_unstable_by_key(|(number, _)| *number);
        askers.into_iter().map(|(_, asker)| asker)
    }
}
