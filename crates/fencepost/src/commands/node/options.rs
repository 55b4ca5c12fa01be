//! A node's options, and what follows from them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::{num::NonZeroUsize, path::PathBuf};

use anyhow::{Context, ensure};
use bytesize::{ByteSize, GIB};
use clap::builder::BoolishValueParser;
use fencepost_access::{Keys, Tls};
use http::{Uri, uri::Authority};

use crate::commands::store_options::StoreOptions;

/// With more, the one loop is the limit. A thread that has no work costs no CPU.
const THREADS_DEFAULT_MAX: usize = 16;
/// The allocator keeps memory for each thread. The fixed part of a node's memory covers this many,
/// and it gets more only with this much for each.
const THREADS_OF_SMALL_NODE: usize = 4;
const MEMORY_BYTES_PER_THREAD: u64 = 2 * GIB;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub store: StoreOptions,

    /// The one port for HTTP, gRPC and other nodes. Beyond loopback it demands tokens and TLS.
    #[arg(long, env = "FENCEPOST_LISTEN", value_name = "HOST:PORT", value_parser = socket)]
    pub listen: SocketAddr,

    /// A folder for this node's disk cache. It may be deleted whenever the node is stopped.
    #[arg(long, env = "FENCEPOST_CACHE_DIR", value_name = "DIR")]
    pub cache_dir: PathBuf,

    /// Where other nodes reach this one [default: as --listen, with the host's name for 0.0.0.0].
    #[arg(long, env = "FENCEPOST_ADVERTISE", value_name = "HOST:PORT", value_parser = authority)]
    advertise: Option<Authority>,

    /// This node's availability zone, such as eu-west-1a. Nodes then keep their standbys in other
    /// zones, and their traffic in their own [default: none].
    #[arg(long, env = "FENCEPOST_ZONE", value_name = "NAME")]
    pub zone: Option<fencepost_engine::Zone>,

    /// Promise that every earlier node with this --advertise has ended, as a StatefulSet does. One
    /// that died with its disk then needs no --gone.
    #[arg(long, env = "FENCEPOST_EXCLUSIVE_ADDRESS", requires = "advertise")]
    #[arg(value_parser = BoolishValueParser::new())]
    pub exclusive_address: bool,

    #[command(flatten)]
    pub memory: super::memory::Options,

    /// Disk for cached pages, in --cache-dir [default: a quarter of the free space].
    #[arg(long, env = "FENCEPOST_DISK_CACHE_SIZE", value_name = "SIZE")]
    pub disk_cache_size: Option<ByteSize>,

    /// Be a thin edge node: serve clients, but leave the lanes to other nodes.
    #[arg(long, env = "FENCEPOST_NO_LANES", value_parser = BoolishValueParser::new())]
    pub no_lanes: bool,

    /// The commits a second for which one lane is planned, unless `fencepost lanes` has set it. Give
    /// every node the same [default: 8000].
    #[arg(long, env = "FENCEPOST_LANE_RATE", value_name = "N")]
    pub lane_rate: Option<std::num::NonZeroU32>,

    /// For tests: a consumer with more volumes than this is stored by shard, and a feed by prefix with
    /// more keeps no replica of the quiet ones.
    #[arg(long, env = "FENCEPOST_MANY_VOLUMES", value_name = "N", hide = true)]
    pub many_volumes: Option<usize>,

    /// The most puts of commits that each of this node's lanes starts in a second. Fewer cost less, and
    /// make commits wait longer. A lane needs them all only on a very fast bucket [default: 500].
    #[arg(long, env = "FENCEPOST_LANE_PUTS", value_name = "N", value_parser = clap::value_parser!(u32).range(10..=10_000))]
    pub lane_puts: Option<u32>,

    /// Keep at least this many lanes, unless `fencepost lanes` has set it. Give every node the same.
    #[arg(long, env = "FENCEPOST_MIN_LANES", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    pub min_lanes: u8,

    /// How long to go on serving after the signal to stop, while /readyz fails. It applies only if
    /// something has asked for /readyz in the last minute.
    #[arg(long, env = "FENCEPOST_DRAIN", default_value = "10s")]
    #[arg(value_parser = crate::commands::values::duration)]
    pub drain: std::time::Duration,

    /// How long a read in SQL may run on spare CPU, with its sorts in --cache-dir. Without this it
    /// fails at a request's limits.
    // It lets a GROUP BY over a whole shop finish. It is off because one endless query holds a
    // place for all that time, and other shops' long reads wait. Turn it on for nodes that serve only
    // trusted analysts. See journal/reports.md.
    #[arg(long, env = "FENCEPOST_REPORT_TIME", value_name = "TIME")]
    #[arg(value_parser = crate::commands::values::duration)]
    pub report_time: Option<std::time::Duration>,

    /// Threads that serve requests [default: one for each core, up to 16. More than 4 only
    /// with 2GiB of --memory for each].
    #[arg(long, env = "FENCEPOST_THREADS")]
    threads: Option<NonZeroUsize>,

    /// Nobody untrusted can watch this network, so do without TLS. Tokens are still needed.
    #[arg(long, env = "FENCEPOST_PRIVATE_NETWORK", value_parser = BoolishValueParser::new())]
    private_network: bool,

    /// Guard a loopback port like any other, as when a proxy or a tunnel leads to it.
    #[arg(long, env = "FENCEPOST_GUARD", value_parser = BoolishValueParser::new())]
    guard: bool,

    /// Further names for the node's own certificate, such as a load balancer's.
    #[arg(long, env = "FENCEPOST_TLS_NAME", value_name = "HOST,...", value_delimiter = ',', value_parser = host_name)]
    tls_name: Vec<String>,

    /// A PEM certificate chain to show to clients, read again on SIGHUP [default: one from the store's own authority].
    #[arg(long, env = "FENCEPOST_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// The PEM private key of --tls-cert.
    #[arg(long, env = "FENCEPOST_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Args {
    pub fn threads(&self, memory_bytes: u64) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.map_or(default_threads(cores, memory_bytes), usize::from)
    }

    pub fn is_guarded(&self) -> bool {
        self.guard || !self.listen.ip().to_canonical().is_loopback()
    }

    pub fn demands_tls(&self) -> bool {
        self.is_guarded() && !self.private_network
    }

    /// What other nodes dial. `bound` has the real port, even if --listen gave 0.
    pub fn address(&self, bound: SocketAddr) -> String {
        let scheme = if self.demands_tls() { "https://" } else { "" };
        match &self.advertise {
            Some(given) => format!("{scheme}{given}"),
            None if bound.ip().is_unspecified() => format!("{scheme}{}:{}", host(), bound.port()),
            None => format!("{scheme}{bound}"),
        }
    }

    pub fn tls(&self, keys: &Keys) -> anyhow::Result<Tls> {
        let mut names = Vec::from(["localhost", "127.0.0.1", "::1"].map(String::from));
        names.extend(self.tls_name.iter().cloned());
        names.extend([host(), self.listen.ip().to_string()]);
        names.extend(
            self.advertise.iter().map(|given| given.host().trim_matches(['[', ']']).into()),
        );
        Ok(Tls::new(keys, names, self.tls_cert.as_deref().zip(self.tls_key.as_deref()))?)
    }
}

fn default_threads(cores: usize, memory_bytes: u64) -> usize {
    let afforded = (memory_bytes / MEMORY_BYTES_PER_THREAD) as usize;
    cores.min(afforded.clamp(THREADS_OF_SMALL_NODE, THREADS_DEFAULT_MAX))
}

fn host() -> String {
    sysinfo::System::host_name().unwrap_or_else(|_| "localhost".into())
}

/// Takes `HOST:PORT`, or a URL.
fn authority(text: &str) -> anyhow::Result<Authority> {
    let advice = "give a host and a port, such as 127.0.0.1:7400";
    let uri: Uri = text.trim().trim_end_matches('/').parse().context(advice)?;
    let authority = uri.authority().context(advice)?;
    ensure!(authority.port().is_some() && !authority.host().is_empty(), advice);
    Ok(authority.clone())
}

/// Takes a host, with or without a port, or a URL.
fn host_name(text: &str) -> anyhow::Result<String> {
    let advice = "give a host, such as pages.example.com";
    let uri: Uri = text.trim().trim_end_matches('/').parse().context(advice)?;
    Ok(uri.host().context(advice)?.trim_matches(['[', ']']).into())
}

fn socket(text: &str) -> anyhow::Result<SocketAddr> {
    let addresses = authority(text)?.as_str().to_socket_addrs()?;
    addresses.min_by_key(SocketAddr::is_ipv6).context("that host has no address")
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    /// Whether a node would demand tokens, and what it would advertise. Nothing is bound.
    fn policy(options: &str) -> (bool, String) {
        let line = format!("node --store s3://b --cache-dir d {options}");
        let matches =
            Args::augment_args(clap::Command::new("node")).get_matches_from(line.split(' '));
        let args = Args::from_arg_matches(&matches).unwrap();
        (args.is_guarded(), args.address(args.listen))
    }

    #[test]
    fn threads_grow_with_the_cores_as_far_as_the_memory_allows() {
        let machines = [(2, 64), (32, 1), (8, 32), (32, 16), (96, 384)];
        let threads = machines.map(|(cores, gib)| default_threads(cores, gib * GIB));
        assert_eq!(threads, [2, 4, 8, 8, 16]);
    }

    #[test]
    fn only_a_loopback_node_is_unguarded() {
        for (options, tokens, address) in [
            ("--listen 127.0.0.1:7", false, "127.0.0.1:7"),
            ("--listen http://[::1]:7/", false, "[::1]:7"),
            ("--listen 192.0.2.1:7", true, "https://192.0.2.1:7"),
            ("--listen 192.0.2.1:7 --private-network", true, "192.0.2.1:7"),
            ("--listen [::]:7 --advertise edge:8", true, "https://edge:8"),
            ("--listen 0.0.0.0:7", true, &format!("https://{}:7", host())),
        ] {
            assert_eq!(policy(options), (tokens, address.into()), "{options}");
        }
    }
}
