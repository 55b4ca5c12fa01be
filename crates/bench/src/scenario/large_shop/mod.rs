//! One shop that is larger than the nodes' memory: its import, its sales, a report, and every way to copy it.

mod shop;
mod tills;

use std::{cell::Cell, fs, io::Read, path::Path, process::Command, time::Duration};

use anyhow::{Result, ensure};
use fencepost_check::{Rule, Verdict};
use fencepost_client::{At, Client};
use fencepost_cluster::{Cluster, Process};
use futures::{FutureExt, TryStreamExt, future::try_join};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

use self::tills::{Counter, Tills};
use crate::checks::Checks;
use crate::clock;
use crate::latencies::Latencies;
use crate::rig::{Needs, Rig};
use crate::stores::sql::Statement;
use crate::usage::Meter;
use crate::{Options, Report};

const BYTES_AT_SCALE_1: f64 = (12u64 << 30) as f64;
const SALES_PER_S: f64 = 300.0;
const WARMUP_S: f64 = 10.0;
const SAMPLE_GAP: Duration = Duration::from_millis(100);
const SHOP: &str = "shop";
const FORK: &str = "shop-fork";

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let options = &mut options.clone();
    if !options.own.node_arg.iter().any(|arg| arg.starts_with("--report-time")) {
        options.own.node_arg.push("--report-time=10m".into());
    }
    let rig = Rig::own(options, Needs::default()).await?;
    let cluster = rig.cluster().expect("the rig is its own");
    let (client, mut verdict) = (rig.client(rig.urls.len() - 1)?, Verdict::default());
    let mut stage = Stage { cluster, report };
    stage.report.put("seed", rig.seed);

    let (file, bytes) =
        (cluster.dir().join("shop.db"), (BYTES_AT_SCALE_1 * options.scale()) as u64);
    eprintln!("making the shop");
    let last_sale = shop::make(&file, bytes)?;
    let imported = hash_file(&file)?;
    stage.report.mib("shop_mib", file.metadata()?.len());
    let query = shop::report(last_sale);
    let totals = stage.run("report_on_file", async { shop::ask_file(&file, &query) }).await?;
    let mut import = cluster.command();
    import.args(["import", SHOP]).arg(&file).env("FENCEPOST_NODE", &rig.urls[0]);
    stage.command("import", import).await?;
    fs::remove_file(&file)?;
    let first = client.latest(SHOP).await?;

    let counter = Counter::new(&rig.urls, &rig.access, SHOP)?;
    let mut tills = Tills::new(counter.clone(), SALES_PER_S * options.traffic.rate, rig.seed);
    stage.sell("cold", &mut tills, options.warmup.unwrap_or(WARMUP_S), &mut verdict).await?;
    stage.run("warming", counter.look_up_every_item()).await?;
    stage.sell("warm", &mut tills, options.seconds, &mut verdict).await?;
    let (query, has_ended) = ([Statement::new(query, &[])], Cell::new(false));
    let ask = async || Ok(counter.run(0, &query).await?.integers());
    let first_totals = stage.run("first_report", ask()).await?;
    let second_report = ask().inspect(|_| has_ended.set(true));
    let selling = tills.sell(|| !has_ended.get(), &mut verdict);
    let (second_totals, waits) =
        stage.run("second_report", try_join(second_report, selling)).await?;
    stage.report_sales("second_report", &waits);
    let lines = counter.lines_after(last_sale).await?;
    shop::audit(last_sale, &lines, &tills.sold, tills.in_doubt, &mut verdict);

    let mut check = |what: &str, is_right: bool| {
        verdict.answers += 1;
        if !is_right {
            verdict.report(Rule::Snapshot, format!("{what} differs"));
        }
    };
    check("a report", first_totals == totals && second_totals == totals);
    let exported = stage.run("export", hash_volume(&client, SHOP, At::Lsn(first.lsn))).await?;
    check("the export of the import", exported == imported);
    let head = client.latest(SHOP).await?;
    stage.run("fork", async { Ok(client.fork(SHOP, head.lsn, FORK).await?) }).await?;
    let forked = stage.run("fork_export", hash_volume(&client, FORK, At::Head)).await?;
    let of_fork = Counter::new(&rig.urls, &rig.access, FORK)?.lines_after(last_sale).await?;
    check("the fork's sales", of_fork == lines);

    let mut second = recover(&mut stage, options).await?;
    second.spawn_node(&[])?;
    second.wait_for_all().await?;
    let (urls, access) = (second.urls(), Default::default());
    let mut stage = Stage { cluster: &second, report: stage.report };
    let client = Client::with_options(&urls[0], Default::default())?;
    let recovered = stage.run("recovered_export", hash_volume(&client, SHOP, At::Head)).await?;
    check("the recovered shop from the fork", recovered == forked);
    let of_recovered = Counter::new(&urls, &access, SHOP)?.lines_after(last_sale).await?;
    check("the recovered shop's sales", of_recovered == lines);
    report.checks(Checks { verdict, unchecked: 0 });
    Ok(())
}

/// Backs the cluster up into another store, and recovers it there. That has no nodes yet.
async fn recover(stage: &mut Stage<'_>, options: &Options) -> Result<Cluster> {
    let second = Cluster::start_store(fencepost_cluster::Options {
        latency: options.own.latency,
        dir: Some(stage.cluster.dir().join("recovered")),
        node_args: options.own.node_arg.clone(),
        ..fencepost_cluster::Options::new(options.binary()?, 0)
    })
    .await?;
    let (store, vault) = (second.store().url(), format!("{}-vault", second.store().url()));
    let mut backup = stage.cluster.command();
    backup.args(["backup", "--store", &stage.cluster.store().url(), "--to", &vault]);
    let keys = second.store().env("backup");
    backup.envs(keys.map(|(name, value)| (format!("FENCEPOST_BACKUP_{name}"), value)));
    stage.command("backup", backup).await?;
    stage.cluster.kill_all();
    let mut recover = second.command();
    recover.args(["recover", "--from", &vault, "--store", &store]);
    Stage { cluster: &second, report: stage.report }.command("recover", recover).await?;
    Ok(second)
}

/// Reports the time of each part of the run, and the most memory that a process held in it.
struct Stage<'a> {
    cluster: &'a Cluster,
    report: &'a mut Report,
}

impl Stage<'_> {
    async fn run<T>(&mut self, name: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        eprintln!("{name}");
        let (mut meter, mut work) = (Meter::default(), std::pin::pin!(clock::timed(work)));
        let (span, result) = loop {
            let done = timeout(SAMPLE_GAP, &mut work).await;
            meter.sample(Some(self.cluster));
            if let Ok(done) = done {
                break done;
            }
        };
        self.report.figure(format!("{name}_s"), clock::seconds(span.end - span.start));
        if let Some(nodes) = meter.groups.get("nodes") {
            self.report.mib(format!("{name}_node_rss_mib"), nodes.peak_process_rss_bytes);
        }
        result.map_err(|error| error.context(format!("in the part \"{name}\"")))
    }

    async fn command(&mut self, name: &str, command: Command) -> Result<()> {
        let process = Process::spawn(command, &self.cluster.dir().join(format!("{name}.log")))?;
        let watch = async {
            let mut rss_bytes = 0;
            while process.wait(SAMPLE_GAP).await.is_err() {
                rss_bytes = process.usage().map_or(0, |usage| usage.rss_bytes).max(rss_bytes);
            }
            ensure!(process.exit_status().is_some_and(|it| it.success()), "{}", process.log());
            Ok(rss_bytes)
        };
        let rss_bytes = self.run(name, watch).await?;
        self.report.mib(format!("{name}_command_rss_mib"), rss_bytes);
        Ok(())
    }

    async fn sell(
        &mut self,
        name: &str,
        tills: &mut Tills,
        seconds: f64,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let end = clock::now() + clock::micros(seconds);
        let waits = self.run(name, tills.sell(|| clock::now() < end, verdict)).await?;
        self.report_sales(name, &waits);
        Ok(())
    }

    fn report_sales(&mut self, name: &str, waits: &Latencies) {
        self.report.figure(format!("{name}_sale_p50_ms"), waits.ms(0.5));
        self.report.figure(format!("{name}_sale_p99_ms"), waits.ms(0.99));
        self.report.put(format!("{name}_failed_sales"), waits.never());
    }
}

fn hash_file(path: &Path) -> Result<u128> {
    let (mut file, mut hash, mut chunk) = (fs::File::open(path)?, Xxh3::new(), vec![0; 1 << 20]);
    while let length @ 1.. = file.read(&mut chunk)? {
        hash.update(&chunk[..length]);
    }
    Ok(hash.digest128())
}

async fn hash_volume(client: &Client, volume: &str, at: At) -> Result<u128> {
    let (snapshot, mut hash) = (client.snapshot(volume, at).await?, Xxh3::new());
    let mut batches = std::pin::pin!(snapshot.export());
    while let Some(pages) = batches.try_next().await? {
        pages.iter().for_each(|page| hash.update(page));
    }
    Ok(hash.digest128())
}
