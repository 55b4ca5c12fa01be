//! Each machine's network interface: what it has carried, and how much it can.
//!
//! An interface is one queue in each direction, shared by all of the machine's connections, those to
//! the store too. A sender behaves roughly like TCP. It keeps a bounded number of bytes in that
//! queue, and sends a lost segment again: soon the first time, and then after timeouts that double.
//! TCP's own acknowledgements are not counted.

use std::{collections::VecDeque, pin::pin, sync::Arc, time::Duration};

use fencepost_bucket::Pace;
use futures::StreamExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::{dice, ms, trace};

/// A jumbo frame, as between the machines of a cloud.
pub(super) const PACKET_BYTES: usize = 8934;
const HEADER_BYTES: usize = 66;
/// What joins a queue, or is lost, as a whole.
const SEGMENT_BYTES: usize = 4 * PACKET_BYTES;
/// The most that one connection keeps in the queues.
const WINDOW_BYTES: usize = 128 << 10;
const FAST_RETRANSMIT: Duration = ms(10);
const RETRANSMIT_TIMEOUT: Duration = ms(200);

/// What one direction of an interface carries.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Headers included.
    pub bytes_per_s: f64,
    /// Of any size.
    pub packets_per_s: f64,
    /// A segment that would wait for longer is lost. So a long buffer makes a full interface delay
    /// its traffic, and a short one makes it lose some.
    pub buffer: Duration,
}

/// What has passed an interface in one direction.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Carried {
    pub bytes: u64,
    pub packets: u64,
    pub segments_lost: u64,
}

/// A direction, as seen from the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Way {
    Out,
    In,
}

#[derive(Default)]
struct Queue {
    capacity: Option<Capacity>,
    /// The median of a random delay, which is ten times as long for one segment in a hundred.
    jitter: Duration,
    empty_at: Option<Instant>,
    lifted: CancellationToken,
    carried: Carried,
}

impl Queue {
    /// Takes a segment one queue further. `None` if it is lost.
    fn pass(&mut self, mut passage: Passage, payload_bytes: usize) -> Option<Passage> {
        let packets = payload_bytes.div_ceil(PACKET_BYTES);
        let bytes = payload_bytes + packets * HEADER_BYTES;
        if let Some(Capacity { bytes_per_s, packets_per_s, buffer }) = self.capacity {
            // It takes its place now. A place that it took for when it has left the sender's queue
            // would hold up what other senders have for the same receiver.
            let now = Instant::now();
            let starts_at = self.empty_at.map_or(now, |empty_at| empty_at.max(now));
            if starts_at - now > buffer {
                self.carried.segments_lost += 1;
                trace::count("network: lost segment");
                return None;
            }
            let seconds = (bytes as f64 / bytes_per_s).max(packets as f64 / packets_per_s);
            let at = *self.empty_at.insert(starts_at + Duration::from_secs_f64(seconds));
            if at >= passage.at {
                passage = Passage { at, lifted: Some(self.lifted.clone()) };
            }
        }
        if !self.jitter.is_zero() {
            let quantile: f64 = dice::within(0.0..0.999);
            passage.at += self.jitter.mul_f64((quantile / (1.0 - quantile)).sqrt());
        }
        self.carried.bytes += bytes as u64;
        self.carried.packets += packets as u64;
        Some(passage)
    }
}

/// The interfaces of all nodes. They have no limit until they are given one.
#[derive(Clone, Default)]
pub struct Interfaces {
    queues: Arc<Mutex<FxHashMap<(usize, Way), Queue>>>,
}

impl Interfaces {
    /// Limits one direction of a node's interface. Lifting the limit empties its queue at once.
    pub fn limit(&self, node: usize, way: Way, capacity: Option<Capacity>) {
        let queues = &mut *self.queues.lock();
        let queue = queues.entry((node, way)).or_default();
        queue.capacity = capacity;
        if capacity.is_none() {
            queue.empty_at = None;
            std::mem::take(&mut queue.lifted).cancel();
        }
    }

    /// Delays all that a node sends by a random time with this median, as a busy host's network does.
    pub fn jitter(&self, node: usize, median: Duration) {
        self.queues.lock().entry((node, Way::Out)).or_default().jitter = median;
    }

    /// What has passed since the simulation began.
    pub fn carried(&self, node: usize, way: Way) -> Carried {
        self.queues.lock().get(&(node, way)).map(|queue| queue.carried).unwrap_or_default()
    }

    /// One direction of a connection. `None` stands for a store that has no limit.
    pub(super) fn sender(&self, from: Option<usize>, to: Option<usize>) -> Sender {
        let queues = [from.zip(Some(Way::Out)), to.zip(Some(Way::In))];
        Sender { interfaces: self.clone(), queues, in_flight: VecDeque::new(), in_flight_bytes: 0 }
    }
}

/// When something will have passed the queues.
#[derive(Clone)]
pub(super) struct Passage {
    at: Instant,
    /// Cancelled if the queue that holds it up is emptied sooner.
    lifted: Option<CancellationToken>,
}

impl Passage {
    fn at_once() -> Self {
        Self { at: Instant::now(), lifted: None }
    }

    /// Waits until `latency` after it. It does not yield if that moment has come.
    pub async fn wait(self, latency: Duration) {
        let at = self.at + latency;
        match self.lifted {
            _ if at <= Instant::now() => {}
            Some(lifted) => drop(lifted.run_until_cancelled(sleep_until(at)).await),
            None => sleep_until(at).await,
        }
    }
}

pub(super) struct Sender {
    interfaces: Interfaces,
    queues: [Option<(usize, Way)>; 2],
    /// Segments, with their sizes.
    in_flight: VecDeque<(Passage, usize)>,
    in_flight_bytes: usize,
}

impl Sender {
    /// Waits until the last byte is in the queues.
    pub async fn write(&mut self, bytes: usize) -> Passage {
        let mut passage = Passage::at_once();
        for offset in (0..bytes).step_by(SEGMENT_BYTES) {
            let segment_bytes = SEGMENT_BYTES.min(bytes - offset);
            while self.in_flight_bytes >= WINDOW_BYTES
                && let Some((oldest, oldest_bytes)) = self.in_flight.pop_front()
            {
                self.in_flight_bytes -= oldest_bytes;
                oldest.wait(Duration::ZERO).await;
            }
            passage = self.write_segment(segment_bytes).await;
            if passage.lifted.is_some() {
                self.in_flight.push_back((passage.clone(), segment_bytes));
                self.in_flight_bytes += segment_bytes;
            }
        }
        passage
    }

    /// Waits until the last byte has passed the queues.
    pub async fn deliver(mut self, bytes: usize) {
        self.write(bytes).await.wait(Duration::ZERO).await;
    }

    /// The same, for bytes that leave at a pace.
    pub async fn deliver_paced(mut self, bytes: usize, pace: Pace) {
        if pace == Pace::default() {
            return self.deliver(bytes).await;
        }
        let (mut pieces, mut passage) = (pin!(pace.ranges(bytes)), Passage::at_once());
        while let Some(piece) = pieces.next().await {
            passage = self.write(piece.len()).await;
        }
        passage.wait(Duration::ZERO).await;
    }

    async fn write_segment(&self, bytes: usize) -> Passage {
        let mut timeout = FAST_RETRANSMIT;
        loop {
            let passage = {
                let all = &mut *self.interfaces.queues.lock();
                let pass = |so_far, queue: &_| all.entry(*queue).or_default().pass(so_far, bytes);
                self.queues.iter().flatten().try_fold(Passage::at_once(), pass)
            };
            if let Some(passage) = passage {
                return passage;
            }
            sleep(timeout.mul_f64(dice::within(1.0..1.25))).await;
            timeout = RETRANSMIT_TIMEOUT.max(timeout * 2);
        }
    }
}
