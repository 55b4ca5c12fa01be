//! The network between nodes. Like TCP, a cut link holds frames back until it heals or is reset.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::Host;
use fencepost_service::{Connection, Network, OTHER_PROTOCOL, Peer};
use futures::channel::{mpsc, oneshot};
use futures::future::select;
use futures::{StreamExt, sink};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::interfaces::{Interfaces, Passage, Sender};
use super::{Cost, Process, dice, ms, scheduler::detach, trace};

/// A frame's length goes before it.
const FRAMING_BYTES: usize = 4;
/// The HTTP headers of a dial or a call, each way.
const HEADERS_BYTES: usize = 200;

/// Machines go to the zones in turn, whether or not their nodes are told so.
pub fn zone_of(node: usize) -> usize {
    node % 3
}

fn count_crossing(from: usize, to: usize, bytes: usize) {
    if zone_of(from) != zone_of(to) {
        trace::add("network: byte between zones", bytes as u64);
    }
}

#[derive(Default)]
struct State {
    listeners: BTreeMap<String, (Process, Option<Arc<dyn Peer>>)>,
    /// How many faults hold back what one node sends to another.
    cuts: BTreeMap<(usize, usize), u32>,
    /// A node that speaks another protocol than the rest.
    stranger: Option<usize>,
    resets: BTreeMap<usize, CancellationToken>,
    latency_ms: Range<u64>,
}

/// The links between all nodes.
#[derive(Clone)]
pub struct Wires {
    state: Arc<Mutex<State>>,
    healed: Arc<Notify>,
    interfaces: Interfaces,
}

impl Wires {
    /// Links on which a frame takes this long, one way.
    pub fn new(latency_ms: Range<u64>, interfaces: Interfaces) -> Self {
        let state = Arc::new(Mutex::new(State { latency_ms, ..State::default() }));
        Self { state, healed: Arc::default(), interfaces }
    }

    /// The network as one process reaches it.
    pub fn network(&self, process: &Process) -> Arc<dyn Network> {
        Arc::new(Reach { wires: self.clone(), process: process.clone() })
    }

    /// Sends connections for `address` to `peer`, or refuses them.
    pub fn listen(&self, address: String, process: &Process, peer: Option<Arc<dyn Peer>>) {
        let _former = self.state.lock().listeners.insert(address, (process.clone(), peer));
    }

    /// Changes how long a frame takes from now on.
    pub fn set_latency(&self, latency_ms: Range<u64>) {
        self.state.lock().latency_ms = latency_ms;
    }

    /// Holds back what `from` sends to `to`, until it is mended as often as it was cut.
    pub fn cut(&self, from: usize, to: usize) {
        *self.state.lock().cuts.entry((from, to)).or_default() += 1;
    }

    /// Undoes one cut.
    pub fn mend(&self, from: usize, to: usize) {
        self.state.lock().cuts.entry((from, to)).and_modify(|cuts| *cuts -= 1);
        self.healed.notify_waiters();
    }

    /// Has this node and the others refuse each other's dials, as nodes of two protocols do.
    pub fn estrange(&self, node: usize) {
        self.state.lock().stranger = Some(node);
    }

    /// Breaks every connection of a node, which loses the frames on their way.
    pub fn reset(&self, node: usize) {
        self.state.lock().resets.remove(&node).inspect(|reset| reset.cancel());
    }

    fn delay(&self) -> Duration {
        ms(dice::within(self.state.lock().latency_ms.clone()))
    }

    async fn open(&self, from: usize, to: usize) {
        while self.state.lock().cuts.get(&(from, to)).is_some_and(|cuts| *cuts > 0) {
            self.healed.notified().await;
        }
    }

    async fn cross(&self, from: usize, to: usize, bytes: usize) {
        count_crossing(from, to, bytes);
        self.interfaces.sender(Some(from), Some(to)).deliver(bytes).await;
        sleep(self.delay()).await;
        self.open(from, to).await;
    }

    /// One direction of a connection, as a [`Connection`] from the sender to the receiver.
    fn pipe(&self, from: &Process, to: &Process) -> Connection {
        let (sink, mut sent) = mpsc::unbounded::<(Passage, Duration, Bytes)>();
        let (deliver, stream) = mpsc::unbounded::<Bytes>();
        let reset = |node| self.state.lock().resets.entry(node).or_default().clone();
        let resets = [reset(from.node), reset(to.node)];
        let sender = self.interfaces.sender(Some(from.node), Some(to.node));
        let (sends, receives) = (from.processor.clone(), to.processor.clone());
        let (wires, from, to) = (self.clone(), from.clone(), to.clone());
        detach(async move {
            let carry = async {
                while let Some((passage, latency, frame)) = sent.next().await {
                    passage.wait(latency).await;
                    wires.open(from.node, to.node).await;
                    count_crossing(from.node, to.node, frame.len());
                    if deliver.unbounded_send(frame).is_err() {
                        break;
                    }
                }
            };
            let reset = select(Box::pin(resets[0].cancelled()), Box::pin(resets[1].cancelled()));
            let broken = select(Box::pin(from.killed()), reset);
            select(broken, Box::pin(carry)).await;
            // The end of a connection is news that has to travel too.
            wires.cross(from.node, to.node, 0).await;
        });
        let send = |(wires, mut sender, sink): (Self, Sender, mpsc::UnboundedSender<_>),
                    frame: Bytes| async move {
            trace::count("network: frame");
            trace::add("network: byte", frame.len() as u64);
            let passage = sender.write(FRAMING_BYTES + frame.len()).await;
            sink.unbounded_send((passage, wires.delay(), frame))
                .map_err(|_| io::ErrorKind::BrokenPipe)?;
            Ok((wires, sender, sink))
        };
        let sink = sink::unfold((self.clone(), sender, sink), move |state, frame: Bytes| {
            sends.spend(Cost::message(frame.len()));
            send(state, frame)
        });
        let stream = stream.inspect(move |frame| receives.spend(Cost::message(frame.len())));
        Connection { sink: Box::pin(sink), stream: stream.boxed() }
    }
}

struct Reach {
    wires: Wires,
    process: Process,
}

impl Reach {
    async fn dial(&self, address: &str, bytes: usize) -> io::Result<(Process, Arc<dyn Peer>)> {
        let listener = || self.wires.state.lock().listeners.get(address).cloned();
        let (here, there) = (self.process.node, listener().ok_or(io::ErrorKind::NotFound)?.0.node);
        trace::count("network: dial");
        self.process.processor.spend(Cost::request(bytes));
        self.wires.cross(here, there, HEADERS_BYTES + bytes).await;
        let found = listener().filter(|(process, _)| process.is_alive());
        found.iter().for_each(|(process, _)| process.processor.spend(Cost::request(bytes)));
        self.wires.cross(there, here, HEADERS_BYTES).await;
        let found = found.and_then(|(process, peer)| Some((process, peer?)));
        let stranger = self.wires.state.lock().stranger;
        if found.is_some() && (stranger == Some(here)) != (stranger == Some(there)) {
            return Err(OTHER_PROTOCOL.into());
        }
        found.ok_or(io::ErrorKind::ConnectionRefused.into())
    }
}

#[async_trait]
impl Network for Reach {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let (other, peer) = self.dial(address, 0).await?;
        trace::count("network: connection");
        trace::tell(format_args!("connects to {address}"));
        let (out, back) =
            (self.wires.pipe(&self.process, &other), self.wires.pipe(&other, &self.process));
        let theirs = Connection { sink: back.sink, stream: out.stream };
        other.spawn(Box::pin(async move { peer.accept(theirs) }));
        Ok(Connection { sink: out.sink, stream: back.stream })
    }

    async fn call(&self, address: &str, question: Bytes) -> io::Result<Bytes> {
        let (other, peer) = self.dial(address, question.len()).await?;
        trace::count("network: call");
        let (reply, answer) = oneshot::channel();
        other.spawn(Box::pin(async move { drop(reply.send(peer.answer(question).await)) }));
        let answer = answer.await.map_err(io::Error::other);
        let bytes = answer.as_ref().map_or(0, Bytes::len);
        trace::add("network: byte of an answer", bytes as u64);
        other.processor.spend(Cost::message(bytes));
        self.wires.cross(other.node, self.process.node, bytes).await;
        self.process.processor.spend(Cost::message(bytes));
        answer
    }
}
