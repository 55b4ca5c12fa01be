//! A large volume goes in as one commit, and comes out through a node that has none of it.
//! Then that node fills its cache, and takes a second import.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use fencepost_check::Rule;
use fencepost_client::{At, Snapshot};
use fencepost_cluster::Disk;
use fencepost_core::{PAGE_BYTES, Page, PageNo};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{SeedableRng, rngs::SmallRng};
use tokio_util::io::StreamReader;

use crate::checks::Checks;
use crate::clock;
use crate::ledger::persist;
use crate::rig::Rig;
use crate::traffic::volume_name;
use crate::usage::Meter;
use crate::{Options, Report};

const SAMPLE_GAP: Duration = Duration::from_millis(50);
const KEPT_READ_PAGES: usize = 128;
const KEPT_READS_AT_ONCE: usize = 64;

pub async fn run(options: &Options, report: &mut Report) -> Result<()> {
    let mut rig = Rig::any(options).await?;
    let (pages, seed, content) = (options.large_pages(), rig.seed, options.content());
    let page = move |page: PageNo| -> Page {
        content.page(&mut SmallRng::seed_from_u64(seed ^ u64::from(page)))
    };
    let name = volume_name(seed, "transfer", 0);
    report.put("seed", seed);
    report.put("pages", pages);

    let file =
        || StreamReader::new(stream::iter((0..pages).map(page).map(Ok::<Bytes, std::io::Error>)));
    let client = rig.client(0)?;
    let lsn = measure(&rig, "import", client.import(name.as_str(), pages, file()), report).await?;
    if rig.cluster().is_some() {
        rig.cluster_mut().restart_all(Disk::Empty).await?;
    }

    let client = rig.client(rig.urls.len() - 1)?;
    let open = || async {
        client.snapshot(name.as_str(), At::Lsn(lsn)).await.map_err(|error| error.into_kind())
    };
    let (snapshot, mut checks) = (persist(open).await?, Checks::default());
    let verdict = &mut checks.verdict;
    let export = snapshot.export().try_fold(0, |first, contents| {
        for (number, content) in (first..).zip(&contents) {
            if *content != page(number) {
                verdict.report(Rule::Snapshot, format!("page {number} is not what was imported"));
            }
        }
        std::future::ready(Ok(first + contents.len() as PageNo))
    });
    let exported = measure(&rig, "export", export, report).await?;
    if exported != pages {
        checks.verdict.report(Rule::Snapshot, format!("{exported} of {pages} pages were exported"));
    }
    checks.verdict.answers = exported.into();
    report.checks(checks);

    fill_cache(&snapshot).await?;
    let second = volume_name(seed, "transfer", 1);
    measure(&rig, "warm_import", client.import(second.as_str(), pages, file()), report).await?;
    Ok(())
}

/// Reads every page, in reads so small that the node keeps them as far as it has room.
async fn fill_cache(snapshot: &Snapshot) -> Result<()> {
    let pages = Vec::from_iter(0..snapshot.page_count());
    let reads = stream::iter(pages.chunks(KEPT_READ_PAGES)).map(|pages| snapshot.read_many(pages));
    let mut reads = reads.buffer_unordered(KEPT_READS_AT_ONCE);
    while reads.try_next().await?.is_some() {}
    Ok(())
}

/// Reports the rate of a transfer, and the most memory that either end held.
pub async fn measure<T>(
    rig: &Rig,
    name: &str,
    transfer: impl Future<Output = fencepost_client::Result<T>>,
    report: &mut Report,
) -> Result<T> {
    eprintln!("{name} of {} pages", rig.options.large_pages());
    let mut meter = Meter::default();
    let mut transfer = std::pin::pin!(clock::timed(transfer));
    let (span, result) = loop {
        let ended = tokio::time::timeout(SAMPLE_GAP, &mut transfer).await;
        meter.sample(rig.cluster());
        if let Ok(ended) = ended {
            break ended;
        }
    };
    let bytes = f64::from(rig.options.large_pages()) * PAGE_BYTES as f64;
    report.mib(format!("{name}_mib_per_s"), (bytes / clock::seconds(span.end - span.start)) as u64);
    for (group, label) in [("generator", "client"), ("nodes", "node")] {
        if let Some(used) = meter.groups.get(group) {
            report.mib(format!("{name}_{label}_peak_rss_mib"), used.peak_process_rss_bytes);
        }
    }
    Ok(result?)
}
