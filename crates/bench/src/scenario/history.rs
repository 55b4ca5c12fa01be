//! One large volume with a long history, and a node that knows nothing of it.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use fencepost_check::{Attempt, Detail, Subscription};
use fencepost_client::{At, Client, Commit};
use fencepost_cluster::{Disk, Latency};
use fencepost_core::{Changes, Lsn, PageNo, Proposal, Resize, Write};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tokio_util::task::AbortOnDropHandle;

use super::transfer;
use crate::checks::Checks;
use crate::clock::{self, Micros, timed};
use crate::latencies::Latencies;
use crate::ledger::{self, Ledger, persist};
use crate::rig::{Needs, Rig};
use crate::traffic::{Heat, Sale, Volume, volume_name};
use crate::{Options, Report};

/// Commits in flight while the history is written. Each is checked against all the others, so more
/// make it slower.
const COMMITS_AT_ONCE: usize = 1024;
/// What a request takes meanwhile. At the usual latency ten million commits take over ten minutes.
const WRITING_MS: u32 = 10;
/// How often all nodes start afresh for each trial, and how many pages are read each time.
const STARTS_PER_TRIAL: u16 = 10;
const READS_PER_START: usize = 10;
/// Lets the lane compact between trials. Each start walks all epochs that ended before it could.
const TRIAL_GAP: Duration = Duration::from_secs(4);
/// How often round trips are counted, and the time that each then takes.
const EVEN_STARTS: usize = 5;
const EVEN_MS: u32 = 120;

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let mut rig = Rig::own(options, Needs { edges: 1, ..Needs::default() }).await?;
    let pages = options.large_pages().max(Sale::PAGES_MIN);
    let commits = options.knobs.commits.unwrap_or((1e6 * options.scale()) as u64);
    let ledger = Ledger::new(volume_name(rig.seed, "history", 0));
    eprintln!("loading {pages} pages, and committing {commits} times, with seed {}", rig.seed);
    ledger.fill(&rig.client(0)?, pages, options.content()).await?;
    let first = ledger.last();
    set_latency(&mut rig, Some(WRITING_MS)).await?;
    let (span, written) = timed(write_history(&rig, &ledger, pages, commits)).await;
    written?;
    set_latency(&mut rig, None).await?;
    report.put("seed", rig.seed);
    report.put("pages", pages);
    report.put("commits", commits);
    report.figure("written_commits_per_s", commits as f64 / clock::seconds(span.end - span.start));

    let (span, restarted) = timed(restart_cluster(&mut rig, &ledger)).await;
    restarted?;
    report.figure("cluster_start_s", clock::seconds(span.end - span.start));
    let mut draws = Draws::new(&rig, &ledger, first, pages);
    read_cold(&mut rig, &ledger, &mut draws, report).await?;
    count_round_trips(&mut rig, &ledger, &mut draws, report).await?;
    export(&mut rig, &ledger, report).await?;
    replay(&mut rig, &ledger, first, report).await?;
    report.figure(
        "store_objects",
        rig.counts().await?.objects.map_or(f64::NAN, |count| count as f64),
    );
    let mut checks = Checks::default();
    checks.audit(&rig, vec![ledger], 1).await?;
    report.checks(checks);
    Ok(())
}

/// Makes every request to the store take the same time, or as long as the options say.
async fn set_latency(rig: &mut Rig, even_ms: Option<u32>) -> Result<()> {
    let delay = match even_ms {
        Some(ms) => Latency::even(ms, ms).into(),
        None => rig.options.own.delay(),
    };
    rig.cluster_mut().control().set_delay(delay).await
}

fn shape(ledger: &Ledger, pages: PageNo) -> Volume {
    let (name, heat) = (ledger.name.clone(), Heat::Hot);
    Volume { name, heat, hot_set: None, pages, per_s: 0.0, writers: Vec::new() }
}

/// Commits patches of a sale's size and popularity, without reading, so that few round trips
/// build a long history. A page is left out of a commit while another in flight writes it.
async fn write_history(rig: &Rig, ledger: &Arc<Ledger>, pages: PageNo, commits: u64) -> Result<()> {
    let volume = shape(ledger, pages);
    let (client, content) = (rig.client(0)?, rig.options.content());
    let busy = Arc::new(parking_lot::Mutex::new(vec![false; pages as usize]));
    let calls = stream::iter(0..commits).map(|number| {
        let mut writes = Sale::new(&volume, rig.seed ^ number).writes(&[], content);
        writes.retain(|write| !std::mem::replace(&mut busy.lock()[write.page as usize], true));
        let (ledger, client, busy) = (ledger.clone(), client.clone(), busy.clone());
        let call = async move {
            commit(&ledger, &client, &writes).await?;
            writes.iter().for_each(|write| busy.lock()[write.page as usize] = false);
            Ok(())
        };
        async { AbortOnDropHandle::new(tokio::spawn(call)).await? }
    });
    calls.buffer_unordered(COMMITS_AT_ONCE.min(pages as usize / 16)).try_collect().await
}

async fn commit(ledger: &Ledger, client: &Client, writes: &[Write]) -> Result<Lsn> {
    let base = ledger.last();
    let commit = Commit::new(ledger.name.as_str(), base)?.reads([]).writes(writes.to_vec());
    let attempt = Attempt::of(&Proposal {
        volume: ledger.name.clone(),
        id: commit.id().clone(),
        base: base.into(),
        reads: Some(Default::default()),
        changes: Changes::of(writes.to_vec())?,
        resize: Resize::Fit,
        attributes: Default::default(),
    });
    Ok(ledger.commit(client, &commit, &attempt).await?)
}

/// Restarts the last node, which carries no lane, with nothing. Gives a client of it.
async fn restart_reader(rig: &mut Rig) -> Result<Client> {
    let reader = rig.urls.len() - 1;
    rig.cluster_mut().restart(reader, Disk::Empty).await?;
    rig.client(reader)
}

/// Restarts every node with nothing, and waits until the volume is served.
async fn restart_cluster(rig: &mut Rig, ledger: &Ledger) -> Result<()> {
    rig.cluster_mut().restart_all(Disk::Empty).await?;
    let client = rig.client(0)?;
    Ok(persist(|| ledger.head(&client)).await.map(drop)?)
}

/// Random pages at random LSNs.
struct Draws {
    rng: SmallRng,
    volume: Volume,
    lsns: RangeInclusive<u64>,
}

impl Draws {
    fn new(rig: &Rig, ledger: &Ledger, first: Lsn, pages: PageNo) -> Self {
        let (rng, volume) = (SmallRng::seed_from_u64(rig.seed), shape(ledger, pages));
        Self { rng, volume, lsns: first.0..=ledger.last().0 }
    }

    /// Reads one, and gives the time that it took.
    async fn read(&mut self, ledger: &Ledger, client: &Client) -> Result<Micros> {
        let Self { rng, volume, lsns } = self;
        // Popular pages have the longest chains of patches, and the others the oldest images.
        let popular = Sale::new(volume, rng.random()).reads()[0];
        let page = if rng.random() { popular } else { rng.random_range(0..volume.pages) };
        Ok(ledger.read(client, Some(Lsn(rng.random_range(lsns.clone()))), &[page]).await?)
    }
}

async fn read_cold(
    rig: &mut Rig,
    ledger: &Ledger,
    draws: &mut Draws,
    report: &mut Report,
) -> Result<()> {
    let [mut starts, mut firsts, mut all] = [(); 3].map(|()| Latencies::default());
    let mut store_reads = 0;
    for start in 0..STARTS_PER_TRIAL * rig.options.knobs.trials {
        if start.is_multiple_of(STARTS_PER_TRIAL) {
            tokio::time::sleep(TRIAL_GAP).await;
        }
        restart_cluster(rig, ledger).await?;
        let began = clock::now();
        let client = restart_reader(rig).await?;
        persist(|| ledger.head(&client)).await?;
        starts.add(clock::now() - began);
        let before = rig.counts().await?;
        for number in 0..READS_PER_START {
            let took = draws.read(ledger, &client).await?;
            all.add(took);
            if number == 0 {
                firsts.add(took);
            }
        }
        store_reads += rig.counts().await?.since(&before).reads;
    }
    report.figure("node_start_median_s", starts.ms(0.5) / 1000.0);
    report.figure("node_start_worst_s", starts.ms(1.0) / 1000.0);
    report.percentiles("cold_read", &all);
    report.figure("first_cold_read_median_ms", firsts.ms(0.5));
    report.figure("first_cold_read_p99_ms", firsts.ms(0.99));
    report.figure("first_cold_read_worst_ms", firsts.ms(1.0));
    report.figure("store_reads_per_cold_read", store_reads as f64 / all.count() as f64);
    Ok(())
}

/// Times first reads while every request takes the same long time, which shows how many of them
/// are in series.
async fn count_round_trips(
    rig: &mut Rig,
    ledger: &Ledger,
    draws: &mut Draws,
    report: &mut Report,
) -> Result<()> {
    let mut reads = Latencies::default();
    for _ in 0..EVEN_STARTS {
        restart_cluster(rig, ledger).await?;
        let client = rig.client(rig.urls.len() - 1)?;
        persist(|| ledger.head(&client)).await?;
        set_latency(rig, Some(EVEN_MS)).await?;
        reads.add(draws.read(ledger, &client).await?);
        set_latency(rig, None).await?;
    }
    report.put("cold_read_round_trips", (reads.ms(1.0) / f64::from(EVEN_MS)) as u64);
    Ok(())
}

/// Exports the head through nodes that have none of it. The audit checks the pages.
async fn export(rig: &mut Rig, ledger: &Ledger, report: &mut Report) -> Result<()> {
    restart_cluster(rig, ledger).await?;
    let (client, at) = (rig.client(rig.urls.len() - 1)?, At::Lsn(ledger.last()));
    let open = || async {
        client.snapshot(ledger.name.as_str(), at).await.map_err(|error| error.into_kind())
    };
    let (snapshot, began) = (persist(open).await?, clock::now());
    let export = snapshot.export().try_fold(0, |first, contents| {
        let end = first + contents.len() as PageNo;
        let answer = (snapshot.lsn(), (first..end).zip(contents).collect());
        ledger.record().read(began..clock::now(), Some(snapshot.lsn()), Ok(answer));
        std::future::ready(Ok(end))
    });
    let exported = transfer::measure(rig, "export", export, report).await?;
    ensure!(exported == snapshot.page_count(), "only {exported} pages were exported");
    Ok(())
}

/// Follows the volume from LSN 0. The commits up to `first` loaded it.
async fn replay(rig: &mut Rig, ledger: &Ledger, first: Lsn, report: &mut Report) -> Result<()> {
    let client = restart_reader(rig).await?;
    let (before, began, last) = (rig.counts().await?, clock::now(), ledger.last());
    let mut feed =
        ledger::follow(&client, &[(&ledger.name, Lsn::EMPTY)], ledger::Wanted::Bytes).await?;
    let (mut subscription, mut loaded) = (Subscription::new(Lsn::EMPTY, Detail::Changes), began);
    while subscription.cursor() < last {
        subscription.deliver(ledger::checked(&ledger::next_event(&mut feed).await?));
        if subscription.cursor() == first {
            loaded = clock::now();
        }
    }
    let ended = clock::now();
    ledger.record().feed(subscription, true);
    report.figure("replay_commits_per_s", last.0 as f64 / clock::seconds(ended - began));
    report.figure(
        "replay_after_load_commits_per_s",
        last.since(first) as f64 / clock::seconds(ended - loaded),
    );
    report.put("replay_store_reads", rig.counts().await?.since(&before).reads);
    Ok(())
}
