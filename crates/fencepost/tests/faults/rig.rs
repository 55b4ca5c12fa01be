//! A cluster with clients at work on it.

use std::sync::Arc;
use std::time::Duration;

use fencepost_check::{Answer, Span, Verdict};
use fencepost_client::{Detail, Follow};
use fencepost_cluster::{Cluster, Disk, Latency, Options};
use fencepost_core::{Lsn, Write};
use fencepost_service::Status;
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::clients::{PAGES, Site, checked, proposal};
use crate::record::{Calls, Kind, Recorder, Volume};
use crate::waiting::{PATIENCE, POLL_GAP, eventually, patiently};

pub const BINARY: &str = env!("CARGO_BIN_EXE_fencepost");
pub const NODES: usize = 4;
/// What a node promises for every request, whatever has failed.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);
const TAKEOVER_TIME_MAX: Duration = Duration::from_secs(2);
const CONTENDED_VOLUMES: usize = 3;

pub fn options() -> Options {
    Options {
        latency: Latency::TYPICAL,
        proxies: true,
        // The same on any machine, as several clusters run at once.
        node_env: vec![("FENCEPOST_THREADS".into(), "2".into())],
        ..Options::new(BINARY, NODES)
    }
}

pub struct Rig {
    pub cluster: Cluster,
    pub volumes: Vec<Arc<Volume>>,
    pub sites: Vec<Site>,
    recorder: Arc<Recorder>,
    writers: JoinSet<()>,
    subscribers: JoinSet<()>,
    stop: CancellationToken,
    writers_ended: CancellationToken,
}

impl Rig {
    pub async fn start() -> Self {
        Self::on(Cluster::start(options()).await.unwrap(), 3).await
    }

    /// Gives each node some volumes of its own, and writers on the contended ones.
    pub async fn on(cluster: Cluster, volumes_per_node: usize) -> Self {
        let (recorder, stop) = (Arc::new(Recorder::new()), CancellationToken::new());
        let urls = cluster.urls();
        let site = |node| Site::new(node, &urls, recorder.clone(), stop.clone());
        let sites: Vec<_> = (0..urls.len()).map(site).collect();
        let count = CONTENDED_VOLUMES + sites.len() * volumes_per_node;
        let volumes = join_all((0..count).map(|number| create(&sites, number))).await;
        let (contended, own) = volumes.split_at(CONTENDED_VOLUMES);
        let (mut writers, mut subscribers, writers_ended) =
            <(JoinSet<_>, JoinSet<_>, CancellationToken)>::default();
        for (site, own) in sites.iter().zip(own.chunks(volumes_per_node)) {
            for volume in own {
                writers.spawn(site.clone().transact(volume.clone(), Kind::Alone));
            }
            for volume in contended.iter().chain(contended) {
                writers.spawn(site.clone().transact(volume.clone(), Kind::Contended));
            }
            for volume in [&contended[0], &own[0], &own[1]] {
                writers.spawn(site.clone().post(volume.clone()));
            }
            writers.spawn(site.clone().read(volumes.clone()));
            subscribers.spawn(site.subscribe(volumes.clone(), writers_ended.clone()).await);
        }
        let rig =
            Self { cluster, volumes, sites, recorder, writers, subscribers, stop, writers_ended };
        rig.all_serve().await;
        rig.run_for(1.0).await;
        rig
    }

    pub fn now(&self) -> u64 {
        self.recorder.now()
    }

    /// Lets the clients work, and gives that time.
    pub async fn run_for(&self, seconds: f64) -> Span {
        let began = self.now();
        sleep(Duration::from_secs_f64(seconds)).await;
        began..self.now()
    }

    /// The calls that have ended.
    pub fn calls(&self) -> Calls {
        Calls(self.recorder.calls.lock().clone())
    }

    /// Waits until every kind of client has begun and completed a call on each of these nodes.
    pub async fn serve(&self, nodes: &[usize]) {
        let since = self.now();
        loop {
            sleep(POLL_GAP).await;
            let calls = self.recorder.calls.lock();
            let recent = calls.iter().rev().take_while(|call| call.span.end >= since);
            let recent = Calls(recent.cloned().collect());
            let unserved = recent.inside(&(since..u64::MAX)).unserved(nodes);
            if unserved.is_empty() {
                return;
            }
            let waited = Duration::from_micros(self.now() - since);
            assert!(waited < PATIENCE, "no success for {unserved:?}; {}", recent.failures());
        }
    }

    pub async fn all_serve(&self) {
        self.serve(&Vec::from_iter(0..self.sites.len())).await;
    }

    pub fn others(&self, node: usize) -> Vec<usize> {
        (0..self.sites.len()).filter(|other| *other != node).collect()
    }

    pub async fn status(&self, node: usize) -> Status {
        let http = reqwest::Client::builder().no_proxy().timeout(ANSWER_TIME_MAX).build().unwrap();
        let reply = http.get(format!("{}/v1/status", self.cluster.node(node).url())).send().await;
        reply.unwrap().error_for_status().unwrap().json().await.unwrap()
    }

    /// The sequencer of each lane, as one node sees them. The busiest comes first.
    pub async fn sequencers(&self, asked: usize) -> Vec<usize> {
        let mut lanes = self.status(asked).await.lanes;
        lanes.sort_by(|a, b| b.commits_per_s.total_cmp(&a.commits_per_s));
        let index = |address: &str| {
            let nodes = self.cluster.nodes();
            nodes.iter().position(|node| address.ends_with(&node.advertised().to_string()))
        };
        lanes.iter().filter_map(|lane| index(&lane.sequencer)).collect()
    }

    /// A sequencer that wakes from a pause may serve until its successor's fence lands. So a lane
    /// can be between two of them just after every client was served.
    async fn sequencers_after_takeover(&self) -> Vec<usize> {
        let began = Instant::now();
        loop {
            let sequencers = self.sequencers(0).await;
            assert!(began.elapsed() < TAKEOVER_TIME_MAX, "no sequencer was named in time");
            if !sequencers.is_empty() {
                return sequencers;
            }
            sleep(POLL_GAP).await;
        }
    }

    pub async fn sequencer(&self) -> usize {
        self.sequencers_after_takeover().await[0]
    }

    /// A node that carries no lane.
    pub async fn edge(&self) -> usize {
        let sequencers = self.sequencers_after_takeover().await;
        (0..self.sites.len()).find(|node| !sequencers.contains(node)).expect("an edge")
    }

    /// Heals, demands progress on every node, and stops the clients.
    pub async fn stop_clients(&mut self) {
        self.cluster.control().heal().await.unwrap();
        self.cluster.links().heal();
        if !self.stop.is_cancelled() {
            self.all_serve().await;
        }
        self.stop.cancel();
        patiently("writers end", std::mem::take(&mut self.writers).join_all()).await;
        self.writers_ended.cancel();
        patiently("feeds catch up", std::mem::take(&mut self.subscribers).join_all()).await;
    }

    /// Checks all that clients saw against the bucket alone. The cluster lives on in the result,
    /// so that a later failure keeps its logs.
    pub async fn finish(mut self) -> (Calls, Cluster) {
        self.stop_clients().await;
        let calls = self.calls();
        self.assert_no_node_crashed();
        self.cluster.restart_all(Disk::Empty).await.unwrap();
        // Connections to the killed processes would fail once.
        let site = Site::new(0, &self.cluster.urls(), self.recorder.clone(), self.stop.clone());
        self.repeat_old_commits(&site).await;
        let audits = join_all(self.volumes.iter().map(|volume| audit(&site, volume)));
        let mut verdict = Verdict::default();
        for (volume, part) in self.volumes.iter().zip(patiently("history is read", audits).await) {
            verdict.absorb(&volume.name, part);
        }
        println!("{verdict}");
        assert!(verdict.is_clean(), "{verdict}");
        self.assert_no_node_crashed();
        self.cluster.kill_all();
        let mut verify = self.cluster.command();
        let verified = verify.args(["verify", "--store", &self.cluster.store().url()]).output();
        assert!(verified.as_ref().unwrap().status.success(), "{verified:?}");
        (calls, self.cluster)
    }

    fn assert_no_node_crashed(&self) {
        for node in self.cluster.nodes() {
            let (name, log) = (node.name(), node.process().log());
            assert_eq!(node.process().exit_status(), None, "{name} has ended:\n{log}");
            assert!(!log.contains("panicked"), "{name} panicked:\n{log}");
        }
    }

    async fn repeat_old_commits(&self, site: &Site) {
        let posted = std::mem::take(&mut *self.recorder.posted.lock());
        let sample = posted.iter().step_by(posted.len().div_ceil(20)).enumerate();
        let repeats = sample.map(async |(number, (proposal, lsn))| {
            let volume = self.volumes.iter().find(|v| v.name == proposal.volume.as_str()).unwrap();
            let answer = site.send(number % self.sites.len(), Kind::Repost, volume, proposal).await;
            assert_eq!(answer, Answer::Saved(*lsn), "{:?}", self.calls().0.last());
        });
        join_all(repeats).await;
    }
}

async fn create(sites: &[Site], number: usize) -> Arc<Volume> {
    let (record, acknowledged) = Default::default();
    let volume = Volume { name: format!("store-{number}"), record, acknowledged };
    let noise = |page| Write::whole(page, rand::random_iter::<u8>().take(4096).collect());
    let mut writes: Vec<_> = (0..PAGES).map(noise).collect();
    writes[0] = Write::whole(0, fencepost_core::zero_page());
    let first = proposal(&volume, Lsn::EMPTY, writes);
    let node = number % sites.len();
    let saved =
        async || sites[0].send(node, Kind::Repost, &volume, &first).await == Answer::Saved(Lsn(1));
    eventually("a volume is created", saved).await;
    Arc::new(volume)
}

async fn audit(site: &Site, volume: &Volume) -> Verdict {
    site.read_at(volume, None).await;
    let head = site.client.head(&volume.name).await.unwrap().lsn;
    let follow = Follow::new().volume(&volume.name, Some(Lsn::EMPTY)).detail(Detail::Changes);
    let mut feed = site.client.follow(follow).await.unwrap();
    let mut history = Vec::new();
    while history.len() < head.0 as usize {
        history.push(feed.next().await.unwrap().expect("a feed has no end"));
    }
    volume.record.lock().check(history.iter().map(checked))
}
