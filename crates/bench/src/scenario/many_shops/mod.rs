//! A chain of very many small shops, of which most are idle, under one consumer of rows.

mod chain;
mod consumer;
mod tills;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use fencepost_check::Rule;
use fencepost_client::{Detail, Follow};
use fencepost_cluster::Disk;
use fencepost_core::Lsn;
use futures::FutureExt;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use self::{chain::Chain, consumer::Consumer};
use crate::checks::Checks;
use crate::clock::{self, Micros, SECOND, timed};
use crate::latencies::Latencies;
use crate::ledger::persist;
use crate::rig::{Needs, Rig};
use crate::usage::Meter;
use crate::{Options, Report};

const SHOPS_AT_SCALE_1: f64 = 1e6;
const SALES_PER_S: f64 = 2000.0;
const WARMUP_S: f64 = 20.0;
/// The shops of one cold feed share all digits of their names but these.
const COLD_DIGITS: u32 = 4;
const COLD_FEEDS_MAX: usize = 3;
/// Until then the last shops would come from the log, and so from a sequencer's memory.
const COMPACTION_WAIT: Duration = Duration::from_secs(20);
const PAGE_NAMES: usize = 1000;
/// A consumer that has made no headway for this long never will.
const STALL_MAX: Duration = Duration::from_secs(120);

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let mut rig = Rig::own(options, Needs::default()).await?;
    let chain = Chain::new(((SHOPS_AT_SCALE_1 * options.scale()) as usize).max(1))?;
    eprintln!("making {} shops, with seed {}", chain.shops, rig.seed);
    report.put("seed", rig.seed);
    report.put("shops", chain.shops);
    let mut meter = Meter::default();
    let ((), took_s) = time(chain.open_shops(&rig.clients()?)).await?;
    report.figure("making_s", took_s);
    sleep(COMPACTION_WAIT).await;
    rig.cluster_mut().restart_all(Disk::Empty).await?;
    read_cold_shops(&rig, &chain, report).await?;
    meter.sample(rig.cluster());
    report.mib("idle_node_rss_mib", meter.groups["nodes"].peak_process_rss_bytes);

    let (consumer, took_s) = time(Consumer::start(&rig, 0, &chain)).await?;
    report.figure("consumer_first_start_s", took_s);
    let (closing, per_s) = (CancellationToken::new(), SALES_PER_S * options.traffic.rate);
    let selling = tills::sell(&rig, chain.clone(), per_s, closing.clone())?;
    let selling = AbortOnDropHandle::new(tokio::spawn(selling));
    let mut stage = Stage { rig: &rig, chain: &chain, meter, report, spans: Vec::new() };
    let pause = |seconds| sleep(Duration::from_secs_f64(seconds)).map(Ok);
    stage.run("warmup", consumer.beside(pause(options.warmup.unwrap_or(WARMUP_S)))).await?;
    stage.run("usual", consumer.beside(pause(options.seconds))).await?;
    let pages = stage.run("listing", consumer.beside(list(&rig, &chain, options.seconds))).await?;
    stage.report.percentiles("listing_page", &pages);
    stage.report.percentiles("save", &consumer.stop().await?);
    stage.run("away", pause(options.knobs.behind)).await?;
    let resume = async {
        let (consumer, took_s) = time(Consumer::start(&rig, rig.urls.len() - 1, &chain)).await?;
        consumer.beside(catch_up(&chain, SECOND)).await.map(|()| (consumer, took_s))
    };
    let ((consumer, start_s), current_s) = time(stage.run("resuming", resume)).await?;
    stage.report.figure("consumer_resume_start_s", start_s);
    stage.report.figure("consumer_current_after_s", current_s);
    closing.cancel();
    selling.await?;
    consumer.beside(catch_up(&chain, 0)).await?;
    consumer.finish(&rig).await?;
    stage.report_sales();
    report.checks(Checks { verdict: chain.audit(), unchecked: 0 });
    Ok(())
}

async fn time<T>(work: impl Future<Output = Result<T>>) -> Result<(T, f64)> {
    let (span, result) = timed(work).await;
    Ok((result?, clock::seconds(span.end - span.start)))
}

/// Measures the parts of the run in which shops sell.
struct Stage<'a> {
    rig: &'a Rig,
    chain: &'a Chain,
    meter: Meter,
    report: &'a mut Report,
    spans: Vec<(&'static str, std::ops::Range<Micros>)>,
}

impl Stage<'_> {
    async fn run<T>(
        &mut self,
        name: &'static str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        eprintln!("{name}");
        let (before, mut work) = (self.rig.counts().await?, std::pin::pin!(timed(work)));
        self.meter.reset(self.rig.cluster());
        let mut lag_max = 0;
        let (span, result) = loop {
            let done = timeout(Duration::from_secs(1), &mut work).await;
            self.meter.sample(self.rig.cluster());
            lag_max = self.chain.lag().max(lag_max);
            if let Ok(done) = done {
                break done;
            }
        };
        let (counts, nodes) =
            (self.rig.counts().await?.since(&before), &self.meter.groups["nodes"]);
        let seconds = clock::seconds(span.end - span.start);
        self.report.figure(format!("{name}_consumer_lag_max_s"), clock::seconds(lag_max));
        self.report.figure(format!("{name}_node_cores"), nodes.cpu_seconds / seconds);
        self.report.mib(format!("{name}_node_rss_mib"), nodes.peak_process_rss_bytes);
        self.report.figure(format!("{name}_store_reads_per_s"), counts.reads as f64 / seconds);
        self.report.figure(format!("{name}_store_writes_per_s"), counts.writes as f64 / seconds);
        self.report
            .mib(format!("{name}_put_mib_per_s"), (counts.put_bytes as f64 / seconds) as u64);
        self.spans.push((name, span));
        result.with_context(|| format!("in the part \"{name}\""))
    }

    fn report_sales(self) {
        for (name, span) in self.spans {
            let waits = self.chain.waits(span);
            self.report.figure(format!("{name}_sale_p50_ms"), waits.ms(0.5));
            self.report.figure(format!("{name}_sale_p99_ms"), waits.ms(0.99));
        }
        let all = self.chain.waits(0..Micros::MAX);
        self.report.put("sales", all.count());
        self.report.put("failed_sales", all.never());
    }
}

/// Follows shops that no node has seen since its start, from their first commits.
async fn read_cold_shops(rig: &Rig, chain: &Chain, report: &mut Report) -> Result<()> {
    let (client, each) = (rig.client(rig.urls.len() - 1)?, 10_usize.pow(COLD_DIGITS));
    persist(|| async { client.list(&chain.name(0)).await.map_err(|it| it.into_kind()) }).await?;
    // The first shops sell most, and are left cold for the tills.
    let part = |number| chain.shops * number / (COLD_FEEDS_MAX + 1) / each * each;
    let firsts = BTreeSet::from_iter((1..=COLD_FEEDS_MAX).map(part));
    for (number, first) in (1..).zip(firsts) {
        let (name, count) = (chain.name(first), each.min(chain.shops - first));
        let follow = Follow::new().prefix(&name[..name.len() - COLD_DIGITS as usize]);
        let read = async {
            let mut feed = client.follow(follow.detail(Detail::Changes)).await?;
            // The client checks that each is of a shop with the prefix, and comes once.
            for _ in 0..count {
                let event = timeout(STALL_MAX, feed.next()).await??.context("the feed ended")?;
                let is_right = event.head.lsn == Lsn(1) && event.writes == chain.opening;
                chain.check(is_right, Rule::Whole, || format!("{} opened otherwise", event.volume));
            }
            Ok(())
        };
        report.figure(format!("cold_feed_{number}_s"), time(read).await?.1);
    }
    Ok(())
}

#[derive(Deserialize)]
struct Page {
    volumes: Vec<Listed>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    head: Lsn,
}

/// Lists all shops again and again, one page after the other, and gives the time of each.
async fn list(rig: &Rig, chain: &Arc<Chain>, seconds: f64) -> Result<Latencies> {
    let (end, mut waits) = (clock::now() + clock::micros(seconds), Latencies::default());
    for first in (0..chain.shops).step_by(PAGE_NAMES).cycle().take_while(|_| clock::now() < end) {
        let after = first.checked_sub(1).map_or(String::new(), |last| chain.name(last));
        let url = format!("{}/v1/volumes?limit={PAGE_NAMES}&after={after}", rig.urls[0]);
        let shops = first..chain.shops.min(first + PAGE_NAMES);
        let known = chain.acknowledged(shops.clone());
        let (span, page) = timed(rig.http.json::<Page>(&url)).await;
        waits.add(span.end - span.start);
        let listed = page?.volumes;
        let is_fresh = |((shop, known), it): ((usize, Lsn), &Listed)| {
            it.name == chain.name(shop) && it.head >= known
        };
        let is_right = listed.len() == shops.len() && shops.zip(known).zip(&listed).all(is_fresh);
        chain.check(is_right, Rule::Fresh, || format!("the listing after {after:?} is wrong"));
    }
    Ok(waits)
}

/// Waits until the consumer has every sale that was acknowledged more than `lag` ago.
async fn catch_up(chain: &Chain, lag: Micros) -> Result<()> {
    let (mut delivered, mut since) = (0, tokio::time::Instant::now());
    while chain.lag() > lag {
        if std::mem::replace(&mut delivered, chain.settled()) < delivered {
            since = tokio::time::Instant::now();
        }
        ensure!(since.elapsed() < STALL_MAX, "the consumer does not get sale {delivered}");
        sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
