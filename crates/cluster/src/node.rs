//! One node of a cluster.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::process::{Process, isolated, pin};
use crate::{Links, Options, Store, port::Port, proxy::Proxy};

/// A node's place in the cluster, and its latest process.
pub struct Node {
    seat: Seat,
    process: Process,
}

/// What stays the same when a node restarts.
struct Seat {
    name: String,
    port: Port,
    proxy: Option<Proxy>,
    cache_dir: PathBuf,
    args: Vec<String>,
}

impl Seat {
    fn spawn(&self, options: &Options, store: &Store) -> Result<Process> {
        let mut command: Command = isolated(&options.binary);
        command.args(["node", "--store", &store.url(), "--listen", &self.port.address.to_string()]);
        command.arg("--cache-dir").arg(&self.cache_dir);
        if let Some(proxy) = &self.proxy {
            command.args(["--advertise", &proxy.address.to_string()]);
        }
        command.args(&options.node_args).args(&self.args);
        command
            .envs(store.env(&self.name))
            .envs(store.log_env())
            .envs(options.node_env.iter().cloned());
        if let Some(cores) = &options.node_cores {
            pin(&mut command, cores.clone());
        }
        Process::spawn(command, &self.cache_dir.with_extension("log"))
    }
}

impl Node {
    pub(crate) fn spawn(
        index: usize,
        port: Port,
        args: Vec<String>,
        (options, store, links, dir): (&Options, &Store, &Links, &Path),
    ) -> Result<Self> {
        let proxy =
            options.proxies.then(|| Proxy::start(index, port.address, links)).transpose()?;
        let name = format!("node-{index}");
        let seat = Seat { cache_dir: dir.join(&name), name, port, proxy, args };
        Ok(Self { process: seat.spawn(options, store)?, seat })
    }

    pub(crate) fn respawn(&mut self, options: &Options, store: &Store) -> Result<()> {
        self.process = self.seat.spawn(options, store)?;
        Ok(())
    }

    /// `node-0` and so on. It is also the node's access key id at the stand-in.
    pub fn name(&self) -> &str {
        &self.seat.name
    }

    /// Where clients reach the node. No proxy is in the way.
    pub fn url(&self) -> String {
        self.seat.port.url()
    }

    /// The address by which its peers know it.
    pub fn advertised(&self) -> SocketAddr {
        self.seat.proxy.as_ref().map_or(self.seat.port.address, |proxy| proxy.address)
    }

    /// Its `--cache-dir`.
    pub fn cache_dir(&self) -> &Path {
        &self.seat.cache_dir
    }

    /// Its latest process: signals, usage and log.
    pub fn process(&self) -> &Process {
        &self.process
    }
}
