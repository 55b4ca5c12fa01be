//! The cluster under test: one that the benchmark starts, or one that runs already.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fencepost_client::Client;
use fencepost_cluster::{Cluster, Control, Delay, Fault, FaultKind, Stats, StoreKind};
use fencepost_core::Shard;
use rand::{SeedableRng, rngs::SmallRng};
use serde::Deserialize;

use crate::http::Http;
use crate::{Options, Scenario, access::Access, options::cores};

/// How many other nodes a client falls back on.
const SPARE_NODES: usize = 7;
/// Nodes go to the zones in turn.
pub const ZONES: usize = 3;

pub struct Rig {
    pub options: Options,
    pub seed: u64,
    pub urls: Vec<String>,
    pub http: Http,
    pub access: fencepost_client::Options,
    cluster: Option<Cluster>,
    store: Option<Control>,
}

/// What a scenario needs of a cluster that the benchmark starts.
#[derive(Clone, Copy, Default)]
pub struct Needs {
    /// Nodes that carry lanes, which are numbered first. By default, `--nodes`.
    pub sequencers: Option<usize>,
    /// Nodes that carry none.
    pub edges: usize,
    /// Whether links between nodes can be cut and delayed.
    pub proxies: bool,
}

#[derive(Deserialize)]
pub struct Lane {
    #[serde(rename = "lane")]
    pub number: u8,
    pub epoch: u32,
    pub sequencer: String,
    pub commits_per_s: f64,
    #[serde(default)]
    pub shard_numbers: Vec<Shard>,
}

#[derive(Deserialize)]
struct Status {
    lanes: Vec<Lane>,
}

impl Rig {
    /// The nodes of `--node`, or else a new cluster.
    pub async fn any(options: &Options) -> Result<Self> {
        let running = &options.running;
        if running.node.is_empty() {
            return Self::own(options, Needs::default()).await;
        }
        fencepost_bucket::raise_open_file_limit();
        let urls = fencepost_client::node_urls(&running.node.join(","))?;
        let stray = running.failing.iter().find(|node| usize::from(**node) >= urls.len());
        ensure!(stray.is_none(), "--failing takes the numbers 0 to {}", urls.len() - 1);
        let (addresses, parts) = (running.beside.len(), options.part().count);
        ensure!(
            addresses == 0 || (addresses == parts && parts <= urls.len()),
            "--beside needs one address, and --node one URL, for each of the {parts} parts"
        );
        let store =
            (!running.store_url.is_empty()).then(|| Control::new(&running.store_url.join(",")));
        let store = store.transpose()?.map(|store| match &running.store_secret {
            Some(secret) => store.with_secret(secret),
            None => store,
        });
        let (token, ca_file) = (running.token.clone(), running.ca_file.clone());
        let rig = Self::new(options, urls, None, store, Access { token, ca_file })?;
        rig.store_stats().await.map(|_| rig)
    }

    pub async fn own(options: &Options, needs: Needs) -> Result<Self> {
        ensure!(
            options.running.node.is_empty(),
            "this scenario starts its own nodes: leave --node out"
        );
        let own = &options.own;
        let mut cluster = Cluster::start_store(fencepost_cluster::Options {
            store: if own.disk { StoreKind::Disk } else { StoreKind::Memory },
            store_processes: own.store_processes.into(),
            latency: own.latency,
            tail: own.tail,
            log_latency: own.log_latency(),
            dir: own.dir.clone(),
            proxies: needs.proxies,
            node_cores: own.node_cores.clone(),
            node_args: own
                .node_arg
                .iter()
                .cloned()
                .chain(own.tls.then(|| "--guard".into()))
                .collect(),
            ..fencepost_cluster::Options::new(options.binary()?, 0)
        })
        .await?;
        let sequencers = needs.sequencers.unwrap_or(own.nodes.into());
        for node in 0..sequencers + needs.edges {
            let zone = options.is_worst_day().then(|| format!("--zone=zone-{}", node % ZONES));
            let args =
                zone.as_deref().into_iter().chain((node >= sequencers).then_some("--no-lanes"));
            cluster.spawn_node(&Vec::from_iter(args))?;
        }
        cluster.wait_for_all().await?;
        cluster.use_log_buckets().await?;
        if let Some(mode) = &own.transactions {
            cluster.administer("transactions", std::iter::once(mode.clone())).await?;
        }
        if let Some((log, latency)) = cluster.store().logs().first().zip(own.log_latency()) {
            log.control().set_delay(Delay { spells: own.spells, ..latency.into() }).await?;
        }
        cluster.control().set_delay(own.delay()).await?;
        let throttle = own.throttle.map(|share| Fault::new(FaultKind::SlowDown).share(share));
        cluster.control().set_faults(throttle.as_slice()).await?;
        let (mut urls, store, mut access) =
            (cluster.urls(), cluster.control().clone(), Access::default());
        if own.tls {
            access = Access::issue(&cluster)?;
            urls = urls.iter().map(|url| url.replace("http:", "https:")).collect();
        }
        Self::new(options, urls, Some(cluster), Some(store), access)
    }

    fn new(
        options: &Options,
        urls: Vec<String>,
        cluster: Option<Cluster>,
        store: Option<Control>,
        Access { token, ca_file }: Access,
    ) -> Result<Self> {
        let timeout = Duration::from_secs_f64(options.patience_s());
        let access = fencepost_client::Options { token, ca_file, timeout, token_file: None };
        // Kept within what JSON readers hold exactly.
        let seed = options.seed.unwrap_or_else(|| rand::random::<u64>() >> 16);
        let http = Http::new(&access)?;
        Ok(Self { options: options.clone(), seed, urls, http, cluster, store, access })
    }

    /// The cluster, if the benchmark started it.
    pub fn cluster(&self) -> Option<&Cluster> {
        self.cluster.as_ref()
    }

    pub fn cluster_mut(&mut self) -> &mut Cluster {
        self.cluster.as_mut().expect("scenarios that steer nodes use `Rig::own`")
    }

    /// How many threads the clients of the traffic get.
    pub fn threads(&self) -> usize {
        let options = &self.options;
        let load = options.scale() * options.traffic.rate / options.part().count as f64;
        // A third of the sales then take ten requests each.
        let load = if options.is_interactive() { 4.0 * load } else { load };
        // A part that runs beside a node takes cores from it.
        let pairs = if options.running.beside.is_empty() { 1.0 + 7.0 * load } else { 8.0 * load };
        let pairs = (pairs.ceil() as usize).clamp(1, self.urls.len().min(cores()));
        options.threads.map_or(2 * pairs, usize::from)
    }

    /// A node's URL, and those that its clients fall back on.
    pub fn route(&self, node: usize) -> Vec<String> {
        self.route_numbers(node).map(|node| self.urls[node].clone()).collect()
    }

    /// The same nodes, by number. Those in other zones come first, if a zone is going to fail.
    pub fn route_numbers(&self, node: usize) -> impl Iterator<Item = usize> {
        let mut rng = SmallRng::seed_from_u64(self.seed ^ node as u64);
        let others = self.urls.len() - 1;
        let steps = rand::seq::index::sample(&mut rng, others, others.min(SPARE_NODES));
        let mut spares = Vec::from_iter(steps.iter().map(|step| (node + 1 + step) % (others + 1)));
        if self.options.is_worst_day() {
            spares.sort_by_key(|spare| spare % ZONES == node % ZONES);
        }
        std::iter::once(node).chain(spares)
    }

    /// A new connection to one node.
    pub fn client(&self, node: usize) -> Result<Client> {
        Ok(Client::with_options(&self.route(node).join(","), self.access.clone())?)
    }

    /// A new connection to each node.
    pub fn clients(&self) -> Result<Vec<Client>> {
        (0..self.urls.len()).map(|node| self.client(node)).collect()
    }

    /// The store's counts, if it is a stand-in that the benchmark knows.
    pub async fn store_stats(&self) -> Result<Option<Stats>> {
        let Some(store) = &self.store else { return Ok(None) };
        let mut stats = store.stats().await.context("cannot read the store's counts")?;
        // The log buckets are part of the bill. One that fails gives no counts, or starts them again.
        let steady = self.cluster.iter().filter(|_| self.options.scenario != Scenario::LoseLog);
        for log in steady.flat_map(|cluster| cluster.store().logs()) {
            stats = stats.plus(&log.control().stats().await?);
        }
        Ok(Some(stats))
    }

    /// The store's counts, for a scenario that is about them.
    pub async fn counts(&self) -> Result<Stats> {
        self.store_stats().await?.context("this scenario counts store requests: give --store-url")
    }

    /// The lanes, from the first node that answers.
    pub async fn lanes(&self) -> Result<Vec<Lane>> {
        let mut answer = Err(anyhow::anyhow!("there is no node"));
        for url in self.route(0) {
            answer = self.http.json::<Status>(&format!("{url}/v1/status")).await;
            if answer.is_ok() {
                break;
            }
        }
        Ok(answer.context("cannot read the cluster's status")?.lanes)
    }
}
