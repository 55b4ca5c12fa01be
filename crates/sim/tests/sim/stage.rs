//! What the scripts share.

use std::{rc::Rc, sync::Arc, time::Duration};

use fencepost_bucket::{Store, envelope::Stored};
use fencepost_consumers::LanePlan;
use fencepost_core::{Changes, Lane, Lsn, PAGE_BYTES, PageNo, Proposal, VolumeName, Write};
use fencepost_log::{Content, Manifest, Slot};
use fencepost_service::{Outcome, Transaction};
use fencepost_sim::world::{Fate, Kind, Process, Request, SimStore, dice, ms, now};
use fencepost_sim::{Clients, Cluster, Setup, sale};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub const SEGMENTS: &str = "shards/";

pub fn shop() -> VolumeName {
    "shop".parse().unwrap()
}

pub fn three_nodes() -> Setup {
    Setup::nodes(3)
}

/// Nodes that flush, merge and collect within a second or two.
pub fn brisk(nodes: usize) -> Setup {
    Setup::nodes(nodes).configured(|_, config| fencepost_sim::compact_briskly(config))
}

/// Starts the cluster and makes the shop. Gives its sequencer, and the other nodes.
pub async fn open_shop(clients: &Rc<Clients>) -> (usize, Vec<usize>) {
    let cluster = &clients.cluster;
    cluster.start_all().await;
    for node in cluster.numbers() {
        sell(clients, node).await;
    }
    // Time for the sequencer to choose a standby.
    sleep(ms(3000)).await;
    let sequencer = sequencer(cluster).await;
    (sequencer, cluster.numbers().filter(|node| *node != sequencer).collect())
}

/// One commit, which must succeed.
pub async fn sell(clients: &Clients, node: usize) -> Lsn {
    let sold = clients.sell(&clients.cluster.node(node), &shop()).await;
    sold.expect("the node answers").expect("the commit is saved")
}

pub async fn sell_many(clients: &Clients, node: usize, count: usize) {
    for _ in 0..count {
        sell(clients, node).await;
    }
}

/// A commit on the head that replaces these pages. From 256 of them on, it is uploaded.
pub fn whole_pages(clients: &Clients, pages: std::ops::Range<u32>) -> Proposal {
    let page = bytes::Bytes::from(dice::any().to_le_bytes().repeat(PAGE_BYTES / 8));
    let changes =
        Changes::of(pages.map(|number| Write::whole(number, page.clone())).collect()).unwrap();
    Proposal { changes, ..sale(&shop(), clients.acknowledged(&shop())) }
}

/// The same commit, as one that has read nothing.
pub fn blind(proposal: Proposal) -> Proposal {
    Proposal { reads: Some(Default::default()), ..proposal }
}

/// Ends an attempt with a commit that has read these pages and must lose. Gives the next attempt.
pub async fn lose(attempt: Box<dyn Transaction>, reads: &[PageNo]) -> Box<dyn Transaction> {
    let (base, reads) = (attempt.base(), Some(reads.iter().copied().collect()));
    let proposal = Proposal { base, reads, ..sale(&shop(), base.lsn) };
    match attempt.commit(proposal, Some(ms(500))).await.unwrap() {
        Outcome::Again(next) => next,
        Outcome::Done(lsn) => panic!("a commit that had to lose was saved at {lsn}"),
    }
}

/// Commits until something has come about.
pub async fn sell_until(clients: &Clients, node: usize, what: &str, done: impl Fn() -> bool) {
    let deadline = now() + ms(120_000);
    while !done() {
        assert!(now() < deadline, "waited in vain until {what}");
        sell(clients, node).await;
    }
}

pub async fn timed<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let began = now();
    (work.await, now() - began)
}

pub async fn manifest(cluster: &Cluster) -> Manifest {
    Manifest::load(&cluster.operator(), Lane::FIRST).await.unwrap()
}

/// As `fencepost lanes --min-lanes` does.
pub async fn set_min_lanes(cluster: &Cluster, lanes: u8) {
    let set = |plan: &mut LanePlan| plan.min_lanes = lanes.try_into().ok();
    LanePlan::update(&cluster.operator(), set).await.unwrap();
}

/// The node that the first lane's manifest names.
pub async fn sequencer(cluster: &Cluster) -> usize {
    manifest(cluster).await.sequencer.unwrap()[1..].parse().unwrap()
}

pub fn standby(cluster: &Cluster, seen_by: usize) -> usize {
    cluster.lanes_seen_by(seen_by)[0].1.standby.as_ref().unwrap()[1..].parse().unwrap()
}

/// Checks the bucket as it is at this instant, since `verify` is for one that nobody writes to.
pub async fn verify(cluster: &Cluster) {
    let (copy, process) = (SimStore::default(), Process::new(0));
    for key in cluster.store.keys("") {
        copy.tamper(&key, cluster.store.read(&key));
    }
    fencepost_log::verify(&Store::new(copy.bucket(&process), Arc::new(process))).await.unwrap();
}

pub fn content(key: &str, bytes: &[u8]) -> Option<Content> {
    Slot::open(key, bytes).ok().map(|slot| slot.content)
}

pub fn puts_commits(request: Request<'_>) -> bool {
    matches!(content(request.key, request.body), Some(Content::Commits { .. }))
}

pub fn puts_a_fence(request: Request<'_>) -> bool {
    matches!(content(request.key, request.body), Some(Content::Fence(_)))
}

/// Not the key that a node probes, which is in no shard's folder.
pub fn touches_a_segment(kind: Kind, request: Request<'_>) -> bool {
    request.kind == kind && request.key.strip_prefix(SEGMENTS).is_some_and(|key| key.contains('/'))
}

/// Catches chosen requests, and notes their keys.
pub struct Trap {
    caught: Arc<Mutex<Vec<String>>>,
    rule: CancellationToken,
    release: CancellationToken,
}

impl Trap {
    /// `fate` is given a token that [`Trap::release`] cancels, and how many came before.
    pub fn new(
        cluster: &Cluster,
        fits: impl Fn(Request<'_>) -> bool + Send + 'static,
        fate: impl Fn(&CancellationToken, usize) -> Option<Fate> + Send + 'static,
    ) -> Self {
        let (caught, release) = (Arc::<Mutex<Vec<String>>>::default(), CancellationToken::new());
        let (keys, token) = (caught.clone(), release.clone());
        let rule = cluster.store.intercept(move |request| {
            let mut keys = fits(request).then(|| keys.lock())?;
            keys.push(request.key.into());
            fate(&token, keys.len() - 1)
        });
        Self { caught, rule, release }
    }

    /// Lets the requests through.
    pub fn watch(cluster: &Cluster, fits: impl Fn(Request<'_>) -> bool + Send + 'static) -> Self {
        Self::new(cluster, fits, |_, _| None)
    }

    /// Holds the requests back.
    pub fn hold(cluster: &Cluster, fits: impl Fn(Request<'_>) -> bool + Send + 'static) -> Self {
        Self::new(cluster, fits, |token, _| Some(Fate::Held(token.clone())))
    }

    /// Holds back a node's request, and pauses the node as it sends it.
    pub fn freeze(
        cluster: &Cluster,
        node: usize,
        fits: impl Fn(Request<'_>) -> bool + Send + 'static,
    ) -> Self {
        let process = cluster.process(node);
        let fate = move |token: &CancellationToken, _| {
            process.pause();
            Some(Fate::Held(token.clone()))
        };
        Self::new(cluster, move |request| request.node == node && fits(request), fate)
    }

    pub fn keys(&self) -> Vec<String> {
        self.caught.lock().clone()
    }

    /// Waits for the first request, and gives its key.
    pub async fn sprung(&self) -> String {
        let deadline = now() + ms(60_000);
        while self.caught.lock().is_empty() {
            assert!(now() < deadline, "no request fell into the trap");
            sleep(ms(1)).await;
        }
        self.keys().remove(0)
    }

    /// Catches no more, and goes on holding what it has.
    pub fn disarm(&self) {
        self.rule.cancel();
    }

    /// Catches no more, and gives what was held time to land.
    pub async fn release(&self) {
        self.rule.cancel();
        self.release.cancel();
        sleep(ms(100)).await;
    }
}
