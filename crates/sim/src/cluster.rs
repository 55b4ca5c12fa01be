//! Nodes that can be started, stopped and killed, with the store and the network between them.

use std::cell::{Cell, RefCell};
use std::{ops::Range, rc::Rc, sync::Arc, time::Duration};

use fencepost_bucket::{Identity, Store, prove_conditions};
use fencepost_core::{Error, Result};
use fencepost_engine::{Config, Engine};
use fencepost_log::{LogBucket, LogSetting};
use fencepost_service::{LaneStatus, Service};
use tokio::time::sleep;

use crate::world::{Disk, Interfaces, Process, SimStore, Wires, dice, ms, spawn, trace};
use crate::{Node, faults::both_ways};

/// Longer than any request may take.
const PATIENCE: Duration = Duration::from_secs(12);

type Configure = Box<dyn Fn(usize, &mut Config)>;

/// What a cluster is made of.
pub struct Setup {
    /// How many nodes there are.
    pub nodes: usize,
    /// The range of a frame's time on the network.
    pub network_latency_ms: Range<u64>,
    /// Changes a node's default configuration, each time that it starts.
    pub configure: Configure,
}

impl Setup {
    /// So many nodes with the default configuration, 1 ms apart.
    pub fn nodes(nodes: usize) -> Self {
        Self { nodes, network_latency_ms: 1..2, configure: Box::new(|_, _| {}) }
    }

    /// The same, with other configuration.
    pub fn configured(self, configure: impl Fn(usize, &mut Config) + 'static) -> Self {
        Self { configure: Box::new(configure), ..self }
    }

    /// The same, and each node names its zone.
    pub fn in_zones(self) -> Self {
        let before = self.configure;
        let configure = move |node, config: &mut Config| {
            config.zone = format!("z{}", crate::world::zone_of(node)).parse().expect("it is valid");
            before(node, config);
        };
        Self { configure: Box::new(configure), ..self }
    }
}

struct Machine {
    disk: Arc<Disk>,
    process: Process,
    engine: Option<Arc<Engine>>,
}

/// Every machine of a simulation.
pub struct Cluster {
    /// The object store.
    pub store: SimStore,
    /// Buckets that can become its log buckets: three, and one to replace any.
    pub logs: [SimStore; 4],
    /// The network between nodes.
    pub wires: Wires,
    /// What each node's link carries.
    pub interfaces: Interfaces,
    machines: RefCell<Vec<Machine>>,
    setup: Setup,
    /// Whether processes that start from now on can reach the log buckets.
    has_log_access: Cell<bool>,
}

/// The address that a node advertises.
pub fn address(node: usize) -> String {
    format!("n{node}")
}

fn log_location(number: usize) -> String {
    format!("log-{number}")
}

impl Cluster {
    /// Machines on which nothing runs yet.
    pub fn new(setup: Setup) -> Rc<Self> {
        let machine = |node| {
            let process = Process::new(node);
            process.kill();
            Machine { disk: Arc::default(), process, engine: None }
        };
        let interfaces = Interfaces::default();
        let store = SimStore::behind(interfaces.clone());
        Rc::new(Self {
            logs: std::array::from_fn(|number| store.log_bucket(number)),
            store,
            wires: Wires::new(setup.network_latency_ms.clone(), interfaces.clone()),
            interfaces,
            machines: RefCell::new((0..setup.nodes).map(machine).collect()),
            setup,
            has_log_access: Cell::new(false),
        })
    }

    /// The nodes' numbers.
    pub fn numbers(&self) -> Range<usize> {
        0..self.setup.nodes
    }

    /// A node's latest process, which may be dead.
    pub fn process(&self, node: usize) -> Process {
        self.machines.borrow()[node].process.clone()
    }

    /// A node's disk.
    pub fn disk(&self, node: usize) -> Arc<Disk> {
        self.machines.borrow()[node].disk.clone()
    }

    /// A node that has started and not died since. It may be paused.
    pub fn serving(&self, node: usize) -> Option<Node> {
        let Machine { process, engine, .. } = &self.machines.borrow()[node];
        Some(Node { process: process.clone(), engine: engine.clone()?, patience: PATIENCE })
    }

    /// A node that is known to serve.
    pub fn node(&self, node: usize) -> Node {
        self.serving(node).expect("the node serves")
    }

    /// Waits until a node drawn at random serves.
    pub async fn any_node(&self) -> Node {
        loop {
            match self.serving(dice::within(self.numbers())) {
                Some(node) => return node,
                None => sleep(ms(50)).await,
            }
        }
    }

    /// The lanes as a node sees them, each with the number of its sequencer.
    pub fn lanes_seen_by(&self, node: usize) -> Vec<(usize, LaneStatus)> {
        let lanes = self.serving(node).into_iter().flat_map(|node| node.engine.status().lanes);
        lanes.filter_map(|lane| Some((self.number_of(&lane.sequencer)?, lane))).collect()
    }

    /// The number of the node at an address.
    pub fn number_of(&self, at: &str) -> Option<usize> {
        self.numbers().find(|node| address(*node) == at)
    }

    /// How many lanes have shards, as far as a node knows.
    pub fn lanes_known_to(&self, node: usize) -> usize {
        self.serving(node).map_or(0, |node| node.engine.status().lanes.len())
    }

    /// The store as an operator's tool reaches it, from a machine that no fault singles out.
    pub fn operator(&self) -> Store {
        self.store_of(Process::new(self.setup.nodes))
    }

    fn store_of(&self, process: Process) -> Store {
        let (logs, host) = (self.logs.clone(), Arc::new(process.clone()));
        let store = Store::new(self.store.bucket(&process), host);
        if !self.has_log_access.get() {
            return store;
        }
        store.reaching(move |location| {
            let number = (0..logs.len()).find(|number| log_location(*number) == location);
            Ok(logs[number.expect("no other location is ever named")].bucket(&process))
        })
    }

    /// Has new epochs use these of [`Cluster::logs`], as `fencepost log-buckets` does. The first call
    /// must come before any node starts.
    pub async fn set_log_buckets(&self, numbers: &[usize]) -> Result<()> {
        self.has_log_access.set(true);
        let (store, mut buckets) = (self.operator(), Vec::new());
        Identity::establish(&store).await?;
        for number in numbers {
            buckets.push(LogBucket::establish(&store, &log_location(*number)).await?);
        }
        LogSetting::switch(&store, &buckets).await.map(drop)
    }

    /// Starts a node as the binary does, unless it runs. Fails if it refuses the store.
    pub async fn start(&self, node: usize) -> Result<()> {
        if self.process(node).is_alive() {
            return Ok(());
        }
        trace::tell(format_args!("START n{node}"));
        let process = Process::on(node, self.process(node).processor);
        self.machines.borrow_mut()[node].process = process.clone();
        self.wires.listen(address(node), &process, None);
        let store = self.store_of(process.clone());
        let mut config = Config::new(address(node));
        config.disk = Some(self.disk(node));
        (self.setup.configure)(node, &mut config);
        let boot = async {
            config.store_id = loop {
                match join(&store).await {
                    Ok(identity) => break identity.id,
                    Err(error @ Error::Invalid(_)) => return Err(error),
                    Err(_) => sleep(ms(200)).await,
                }
            };
            let engine = Engine::start(config, store, self.wires.network(&process));
            self.wires.listen(address(node), &process, Some(engine.clone()));
            self.machines.borrow_mut()[node].engine = Some(engine);
            Ok(())
        };
        process.run(boot).await.unwrap_or(Ok(()))
    }

    /// Starts a node in the background.
    pub fn launch(self: &Rc<Self>, node: usize) {
        let cluster = self.clone();
        spawn(async move { cluster.start(node).await.expect("the store is sound") }).forget();
    }

    /// Starts every node that does not run, all at once, and waits until each serves.
    pub async fn start_all(self: &Rc<Self>) {
        self.numbers().for_each(|node| self.launch(node));
        while self.numbers().any(|node| self.serving(node).is_none()) {
            sleep(ms(20)).await;
        }
    }

    /// Kills a node's process, as `kill -9` does.
    pub fn kill(&self, node: usize) {
        trace::tell(format_args!("KILL n{node}"));
        let process = self.process(node);
        process.kill();
        self.wires.listen(address(node), &process, None);
        let _engine = self.machines.borrow_mut()[node].engine.take();
    }

    /// Stops a node cleanly.
    pub async fn stop(&self, node: usize) {
        trace::tell(format_args!("STOP n{node}"));
        let Some(serving) = self.serving(node) else { return };
        serving.clone().within(Duration::MAX).call("stop", serving.engine.stop()).await;
        if serving.process.is_alive() {
            self.kill(node);
        }
    }

    /// Cuts every link between two sets of nodes, both ways.
    pub fn cut(&self, left: &[usize], right: &[usize]) {
        both_ways(left, right).into_iter().for_each(|(from, to)| self.wires.cut(from, to));
    }

    /// Undoes [`Cluster::cut`].
    pub fn mend(&self, left: &[usize], right: &[usize]) {
        both_ways(left, right).into_iter().for_each(|(from, to)| self.wires.mend(from, to));
    }

    /// Kills every node, wipes every disk, and starts them again.
    pub async fn restart_cold(self: &Rc<Self>) {
        for node in self.numbers() {
            self.kill(node);
            self.disk(node).wipe();
        }
        self.start_all().await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // An engine holds the network, which holds the engine.
        self.numbers().for_each(|node| self.kill(node));
    }
}

async fn join(store: &Store) -> Result<Identity> {
    prove_conditions(store).await?;
    Identity::establish(store).await
}
