//! `fencepost dev`: a store and a few nodes on this machine.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::Duration;

use fencepost_cluster::{Cluster, Latency, Options, StoreKind};
use futures::{StreamExt, stream::FuturesUnordered};

use super::signals::interruption;

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to start.
    #[arg(long, env = "FENCEPOST_NODES", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// The first node's port; the others follow. 0 picks free ports.
    #[arg(long, env = "FENCEPOST_PORT", default_value_t = 7400)]
    port: u16,
    /// Keeps the data and the logs here. Without it, they are removed at exit.
    #[arg(long, env = "FENCEPOST_DIR")]
    dir: Option<PathBuf>,
    /// Makes each request to the store take this many milliseconds, such as 20-80.
    #[arg(long, env = "FENCEPOST_LATENCY", default_value = "0")]
    latency: Latency,
    /// Starts three more stores, and puts the log on two of those three.
    #[arg(long, env = "FENCEPOST_DEV_LOG_BUCKETS", value_name = "3", value_parser = ["3"])]
    log_buckets: Option<String>,
    /// The milliseconds that a request to one of those takes. [default: none]
    #[arg(long, env = "FENCEPOST_DEV_LOG_LATENCY", requires = "log_buckets")]
    log_latency: Option<Latency>,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut stop = interruption()?;
    let kept = args.dir.is_some();
    let options = Options {
        store: StoreKind::Disk,
        latency: args.latency,
        log_latency: args.log_buckets.map(|_| args.log_latency.unwrap_or_default()),
        dir: args.dir,
        first_port: Some(args.port).filter(|port| *port != 0),
        ..Options::new(std::env::current_exe()?, args.nodes.into())
    };
    let cluster = tokio::select! {
        cluster = Cluster::start(options) => cluster?,
        _ = &mut stop => return Ok(()),
    };
    print_guide(&cluster, kept);
    tokio::select! {
        () = report_exits(&cluster) => anyhow::bail!("every process has ended"),
        _ = stop => cluster.stop_nodes().await,
    }
    Ok(())
}

fn print_guide(cluster: &Cluster, kept: bool) {
    let store = cluster.store();
    for process in store.processes() {
        _ = writeln!(stdout(), "store   {}  pid {}", store.endpoint(), process.pid());
    }
    for log in store.logs() {
        _ = writeln!(stdout(), "log     {}  pid {}", log.endpoint(), log.processes()[0].pid());
    }
    for node in cluster.nodes() {
        _ = writeln!(stdout(), "{:7} {}  pid {}", node.name(), node.url(), node.process().pid());
    }
    let fate = if kept { "" } else { ", and are removed at exit (--dir keeps them)" };
    let urls = cluster.urls();
    let [first, second, third] = [0, 1, 2].map(|index| &urls[index % urls.len()]);
    let env = store.env("guest").into_iter().chain(store.log_env());
    let env = Vec::from_iter(env.map(|(name, value)| format!("{name}={value}"))).join(" ");
    _ = writeln!(
        stdout(),
        r#"
Data and logs are in {dir}{fate}.
The status page is at {first}/

Commit through one node, read through another, and follow the feed on a third:
  curl {first}/v1/volumes/hello/commits -d '{{"base": 0, "writes": [{{"page": 0, "offset": 0, "data": "aGVsbG8K"}}]}}'
  curl -s '{second}/v1/volumes/hello/pages/0?lsn=1' | head -c 6
  curl -N '{third}/v1/volumes/hello/feed?after=0'

To add a node of your own, or to verify the bucket:
  export {env}
  fencepost verify --store {url}

Kill any node and the others carry on. Ready; Ctrl-C stops them all."#,
        dir = cluster.dir().display(),
        url = store.url(),
    );
}

async fn report_exits(cluster: &Cluster) {
    let nodes = cluster.nodes().iter().map(|node| (node.name(), node.process()));
    let stores = cluster.store().processes().iter().map(|process| ("the store", process));
    let exits = nodes.chain(stores).map(|(name, process)| async move {
        if let Ok(status) = process.wait(Duration::MAX).await {
            _ = writeln!(
                stdout(),
                "{name} has ended ({status}); its log is {}",
                process.log_path().display()
            );
        }
    });
    exits.collect::<FuturesUnordered<_>>().collect().await
}
