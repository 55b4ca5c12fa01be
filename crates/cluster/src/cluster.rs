//! A store and its nodes, started and stopped together.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::process::{Process, isolated};
use crate::{Control, Links, Node, Options, Store, port::Port};

const PROBE_TIME_MAX: Duration = Duration::from_secs(5);
/// A node that takes longer to hand its lanes over is killed.
const STOP_TIME_MAX: Duration = Duration::from_secs(5);

/// What a restarted node finds in its cache directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// What it left there.
    Old,
    /// Nothing.
    Empty,
}

/// Real processes, which are killed when this is dropped. Nodes are numbered from 0.
pub struct Cluster {
    nodes: Vec<Node>,
    store: Store,
    links: Links,
    options: Options,
    http: reqwest::Client,
    dir: PathBuf,
    /// Last, so that it is removed after the processes have gone.
    temporary: Option<TempDir>,
}

impl Cluster {
    /// Starts the store, then all nodes at once, and waits until each serves.
    pub async fn start(options: Options) -> Result<Self> {
        let nodes = options.nodes;
        let is_kept = options.dir.is_some();
        let mut cluster = Self::start_store(options).await?;
        if is_kept && !cluster.store.logs().is_empty() {
            // The stores have new ports each time. This fails on a folder that is new.
            drop(cluster.administer("log-buckets", ["--moved".into()].into_iter()).await);
        }
        for _ in 0..nodes {
            cluster.spawn_node(&[])?;
        }
        cluster.wait_for_all().await?;
        cluster.use_log_buckets().await?;
        Ok(cluster)
    }

    /// Puts the log on the store's log buckets, if it has any. A node must have started.
    pub async fn use_log_buckets(&self) -> Result<()> {
        if self.store.logs().is_empty() {
            return Ok(());
        }
        self.administer("log-buckets", self.store.logs().iter().map(Store::url)).await
    }

    /// Runs one of the operator's commands on the store, and fails if that does.
    pub async fn administer(&self, name: &str, args: impl Iterator<Item = String>) -> Result<()> {
        let mut command = self.command();
        command.args([name, "--store", &self.store.url()]).args(args);
        let process = Process::spawn(command, &self.dir.join(format!("{name}.log")))?;
        ensure!(process.wait(Duration::MAX).await?.success(), "{}", process.log());
        Ok(())
    }

    /// Starts the store alone. [`Cluster::spawn_node`] adds the nodes.
    pub async fn start_store(options: Options) -> Result<Self> {
        fencepost_bucket::raise_open_file_limit();
        let (dir, temporary) = match &options.dir {
            Some(dir) => (dir.clone(), None),
            None => {
                let temporary = TempDir::with_prefix("fencepost-")?;
                (temporary.path().into(), Some(temporary))
            }
        };
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir);
        made.with_context(|| format!("cannot make the directory {}", dir.display()))?;
        let http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0);
        let http = http.timeout(PROBE_TIME_MAX).build()?;
        let store = Store::start(&options, &dir, &http).await?;
        Ok(Self {
            nodes: Default::default(),
            store,
            links: Default::default(),
            options,
            http,
            dir,
            temporary,
        })
    }

    /// Starts one more node, with more arguments of its own, and gives its number. It does not wait.
    pub fn spawn_node(&mut self, args: &[&str]) -> Result<usize> {
        let index = self.nodes.len();
        let number = self.options.first_port.map_or(0, |first| usize::from(first) + index);
        let port = Port::reserve(number.try_into().context("the last port is 65535")?)?;
        let args = args.iter().map(|arg| (*arg).into()).collect();
        let setting = (&self.options, &self.store, &self.links, &*self.dir);
        self.nodes.push(Node::spawn(index, port, args, setting)?);
        Ok(index)
    }

    /// Waits until a node serves. It fails at once if the node exits.
    pub async fn wait_for(&self, index: usize) -> Result<()> {
        let node = &self.nodes[index];
        node.process().wait_for(&self.http, &format!("{}/healthz", node.url())).await
    }

    /// Waits until every node serves.
    pub async fn wait_for_all(&self) -> Result<()> {
        try_join_all((0..self.nodes.len()).map(|index| self.wait_for(index))).await.map(drop)
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// One node.
    pub fn node(&self, index: usize) -> &Node {
        &self.nodes[index]
    }

    /// Where clients reach each node.
    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(Node::url).collect()
    }

    /// The object store.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Sets the store's faults and reads its counts.
    pub fn control(&self) -> &Control {
        self.store.control()
    }

    /// The network between nodes.
    ///
    /// # Panics
    /// Without [`Options::proxies`].
    pub fn links(&self) -> &Links {
        assert!(self.options.proxies, "links can be steered only with Options::proxies");
        &self.links
    }

    /// The directory that holds the logs, the caches and the store's files.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The `fencepost` binary with the store's `AWS_` variables, for `verify` and the like.
    pub fn command(&self) -> Command {
        let mut command = isolated(&self.options.binary);
        command.envs(self.store.env("tool")).envs(self.store.log_env());
        command
    }

    /// Sends SIGKILL to a node, and returns once it has gone.
    pub fn kill(&self, index: usize) {
        self.nodes[index].process().kill();
    }

    /// Sends SIGKILL to every node at once.
    pub fn kill_all(&self) {
        self.kill_together(0..self.nodes.len());
    }

    /// The same for some of them.
    pub fn kill_together(&self, indexes: std::ops::Range<usize>) {
        let nodes = &self.nodes[indexes];
        nodes.iter().for_each(|node| node.process().signal(Signal::KILL));
        nodes.iter().for_each(|node| node.process().kill());
    }

    /// Kills a node if it runs, and starts it on the same address. It does not wait.
    pub fn respawn(&mut self, index: usize, disk: Disk) -> Result<()> {
        self.kill(index);
        let node = &mut self.nodes[index];
        if disk == Disk::Empty
            && let Err(error) = fs::remove_dir_all(node.cache_dir())
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error.into());
        }
        node.respawn(&self.options, &self.store)
    }

    /// Kills a node if it runs, starts it on the same address, and waits until it serves.
    pub async fn restart(&mut self, index: usize, disk: Disk) -> Result<()> {
        self.respawn(index, disk)?;
        self.wait_for(index).await
    }

    /// Kills every node, then starts them all at once and waits until they serve.
    pub async fn restart_all(&mut self, disk: Disk) -> Result<()> {
        self.kill_all();
        (0..self.nodes.len()).try_for_each(|index| self.respawn(index, disk))?;
        self.wait_for_all().await
    }

    /// Kills the stand-in if it runs, and starts it on the same address, with no faults.
    pub async fn restart_store(&mut self) -> Result<()> {
        self.store.restart(&self.http).await
    }

    /// The same for a log bucket's. One that is kept in memory comes back empty.
    pub async fn restart_log(&mut self, index: usize) -> Result<()> {
        self.store.log_mut(index).restart(&self.http).await
    }

    /// Tells every node to stop, and kills those that take too long. The store goes on.
    pub async fn stop_nodes(&self) {
        join_all(self.nodes.iter().map(|node| node.process().terminate(STOP_TIME_MAX))).await;
        self.kill_all();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all();
        if std::thread::panicking()
            && let Some(temporary) = self.temporary.take()
        {
            self.nodes.iter().for_each(|node| drop(fs::remove_dir_all(node.cache_dir())));
            eprintln!("the cluster's logs are kept in {}", temporary.keep().display());
        }
    }
}
