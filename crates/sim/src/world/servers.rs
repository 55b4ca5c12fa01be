//! The machines of a store. Each has the keys that hash to it, an interface and a processor.
//!
//! A request needs a connection to itself. One that is given up loses it, and a later one has to
//! open another.

use std::hash::BuildHasher;
use std::{sync::Arc, time::Duration};

use fencepost_bucket::Pace;
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Capacity, Cost, Interfaces, Kind, Processor, Way, trace};

/// Their interfaces are numbered from here, past those of any cluster's nodes.
const FIRST_INTERFACE: usize = 1 << 20;
/// Opening a connection and closing it takes so many packets each way.
const CONNECTION_PACKETS: usize = 3;

struct Server {
    interface: usize,
    processor: Processor,
    /// Cancelled while it runs.
    thawed: Mutex<CancellationToken>,
    /// For each node, its connections that carry no request.
    idle: Mutex<FxHashMap<usize, usize>>,
}

/// All machines of the store.
#[derive(Clone)]
pub struct Servers {
    all: Arc<[Server]>,
    interfaces: Interfaces,
}

impl Servers {
    /// So many machines, each with these cores and this capacity each way.
    pub fn new(count: usize, cores: f64, capacity: Capacity, interfaces: Interfaces) -> Self {
        let server = |interface| {
            let (processor, thawed) = (Processor::default(), CancellationToken::new());
            processor.limit(cores);
            thawed.cancel();
            interfaces.limit(interface, Way::In, Some(capacity));
            interfaces.limit(interface, Way::Out, Some(capacity));
            Server { interface, processor, thawed: thawed.into(), idle: Mutex::default() }
        };
        Self { all: (FIRST_INTERFACE..).take(count).map(server).collect(), interfaces }
    }

    /// Has one machine keep its requests and answers, until the token is cancelled.
    pub fn freeze(&self, server: usize) -> CancellationToken {
        let thawed = CancellationToken::new();
        *self.all[server].thawed.lock() = thawed.clone();
        thawed
    }

    /// Takes connections for a request. A listing goes to every machine, and a bulk delete to each
    /// that has one of its keys.
    pub(super) fn exchange(self, node: usize, kind: Kind, keys: &str) -> Exchange {
        trace::count(if kind == Kind::Get { "servers: read" } else { "servers: write" });
        let place = |key| FxBuildHasher.hash_one(key) as usize % self.all.len();
        let mut places: Vec<_> = match kind {
            Kind::List => (0..self.all.len()).collect(),
            _ => keys.split(' ').map(place).collect(),
        };
        places.sort_unstable();
        places.dedup();
        let connect = |place: usize| {
            let idle = &mut *self.all[place].idle.lock();
            let idle = idle.entry(node).or_default();
            let is_new = *idle == 0;
            *idle = idle.saturating_sub(1);
            (place, is_new)
        };
        Exchange { connections: places.into_iter().map(connect).collect(), servers: self, node }
    }
}

/// One request and its answer.
#[derive(Clone)]
pub(super) struct Exchange {
    servers: Servers,
    node: usize,
    /// Each with its machine, and whether it has to be opened.
    connections: Vec<(usize, bool)>,
}

impl Exchange {
    /// Waits until the store has taken the request in. That goes on whatever becomes of its sender.
    pub fn request(&self, bytes: usize, pace: Pace) -> impl Future<Output = ()> + use<> {
        let (this, bytes) = (self.clone(), bytes / self.connections.len());
        async move {
            let send = async |&(place, is_new): &(usize, bool)| {
                let server = &this.servers.all[place];
                if is_new {
                    this.open(server).await;
                }
                let sender =
                    this.servers.interfaces.sender(Some(this.node), Some(server.interface));
                sender.deliver_paced(bytes, pace).await;
                server.work(Cost::request(bytes)).await;
            };
            join_all(this.connections.iter().map(send)).await;
        }
    }

    /// Waits until the answer is back, and frees the connections.
    pub async fn answer(self, bytes: usize) {
        let bytes = bytes / self.connections.len();
        let send = async |place: usize| {
            let server = &self.servers.all[place];
            server.work(Cost::message(bytes)).await;
            self.carry(server.interface, self.node, bytes).await;
            *server.idle.lock().entry(self.node).or_default() += 1;
        };
        join_all(self.connections.iter().map(|connection| connection.0).map(send)).await;
    }

    async fn open(&self, server: &Server) {
        trace::count("servers: connection");
        let ways = [(self.node, server.interface), (server.interface, self.node)];
        let packets = ways.repeat(CONNECTION_PACKETS).into_iter();
        join_all(packets.map(|(from, to)| self.carry(from, to, 1))).await;
        server.work(Cost::CONNECTION).await;
    }

    fn carry(&self, from: usize, to: usize, bytes: usize) -> impl Future<Output = ()> + use<> {
        self.servers.interfaces.sender(Some(from), Some(to)).deliver(bytes)
    }
}

impl Server {
    async fn work(&self, cost: Duration) {
        let thawed = self.thawed.lock().clone();
        thawed.cancelled().await;
        self.processor.spend(cost);
        let lag = self.processor.lag();
        if !lag.is_zero() {
            sleep(lag).await;
        }
    }
}
