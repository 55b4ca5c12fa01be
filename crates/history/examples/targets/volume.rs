//! One volume of 2 GiB: import, a long history on top, cold reads, replay and export.

use std::sync::Arc;
use std::time::Instant;

use fencepost_bucket::SystemHost;
use fencepost_core::limits::{NARROW_PAGES_MAX, READ_PAGES_MAX};
use fencepost_core::{Changes, ContentHasher, Lsn, PAGE_BYTES, PageNo, Result, Tenure, Write};
use fencepost_history::{Priority, ShardHistory};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::rig::{Cost, MIB, Rig};
use crate::till::{Till, content};

const VOLUME_MIB: f64 = NARROW_PAGES_MAX as f64 * PAGE_BYTES as f64 / MIB;
const FLUSH_COMMITS: u64 = 2000;
const COMMITS_PER_S: f64 = 1000.0;
const COLD_READS: usize = 1000;
const COLD_READS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Options {
    /// The lengths of history at which to measure.
    #[arg(long, value_delimiter = ',', default_value = "1000000,10000000")]
    commits: Vec<u64>,
}

pub async fn run(rig: &Rig, options: &Options) -> Result<()> {
    let mut till = Till::new("warehouse".parse()?, NARROW_PAGES_MAX, 1);
    let (node, volume, mut state) = (rig.node(None), till.volume.clone(), ShardHistory::default());
    let mut cost = Cost::default();
    let bulk =
        rig.meter(&mut cost, node.upload(&volume, Tenure::default(), file().boxed())).await?;
    println!("import: {:.0} MiB/s; {cost}; {}", VOLUME_MIB / cost.seconds, memory(rig).await);
    let imported = bulk.content;
    let commits = vec![till.commit(Changes::Bulk(bulk.into()), 0.0)];
    rig.compact(&node, volume.shard(), &mut state, vec![(volume.clone(), commits)]).await?;
    assert_eq!(export(rig, &state, &till).await?.finish(), imported);
    println!("after export: {}", memory(rig).await);

    for &length in &options.commits {
        rig.set_slow(false);
        while till.head.lsn.0 < length {
            let sale = |_| till.sale(till.head.lsn.0 as f64 / COMMITS_PER_S);
            let commits = vec![(volume.clone(), (0..FLUSH_COMMITS).map(sale).collect())];
            rig.compact(&node, volume.shard(), &mut state, commits).await?;
        }
        rig.set_slow(true);
        let (objects, segments) = (rig.stored().await.0, state.segment_count());
        println!("{} commits, {objects} objects, {segments} segments", till.head.lsn);
        cold_reads(rig, &state, &mut till).await?;
        let mut cost = Cost::default();
        let state = Arc::new(state.clone());
        let replay =
            crate::chain::follow(rig.node(None), state.clone(), volume.clone(), Lsn(0), till.head);
        rig.meter(&mut cost, replay).await?;
        println!("replay: {:.0} commits/s; {cost}", till.head.lsn.0 as f64 / cost.seconds);
        export(rig, &state, &till).await?;
    }
    Ok(())
}

fn file() -> impl futures::Stream<Item = Result<Vec<Write>>> {
    let mut random = SmallRng::seed_from_u64(2);
    stream::iter((0..NARROW_PAGES_MAX).step_by(256).map(move |first| {
        let write = |page| Write::whole(page, content(PAGE_BYTES, &mut random));
        Ok((first..first + 256).map(write).collect())
    }))
}

/// Reads the head state on a cold node, one request after another.
async fn export(rig: &Rig, state: &ShardHistory, till: &Till) -> Result<ContentHasher> {
    let (node, mut cost, mut hasher) = (rig.node(None), Cost::default(), ContentHasher::default());
    for numbers in Vec::from_iter(0..NARROW_PAGES_MAX).chunks(READ_PAGES_MAX) {
        let read = async {
            let pages =
                node.pages(state, &till.volume, till.head.lsn, numbers, Priority::CatchUp).await?;
            numbers
                .iter()
                .zip(pages)
                .for_each(|(number, page)| hasher.add(&Write::whole(*number, page)));
            Ok::<_, fencepost_core::Error>(())
        };
        rig.meter(&mut cost, read).await?;
    }
    println!("export: {:.0} MiB/s; {cost}", VOLUME_MIB / cost.seconds);
    Ok(hasher)
}

/// Each read is on a new node, at a random LSN. Half are of busy pages, half of any page.
async fn cold_reads(rig: &Rig, state: &ShardHistory, till: &mut Till) -> Result<()> {
    let host = SystemHost::shared();
    let read = |number: usize| {
        let at = Lsn(till.random.random_range(1..=till.head.lsn.0));
        let page: PageNo = if number.is_multiple_of(2) {
            till.page()
        } else {
            till.random.random_range(0..NARROW_PAGES_MAX)
        };
        let (node, state, volume) =
            (rig.node_on(host.clone(), None), state.clone(), till.volume.clone());
        let timed = tokio::spawn(async move {
            let began = Instant::now();
            node.pages(&state, &volume, at, &[page], Priority::Live).await.map(|_| began.elapsed())
        });
        async { timed.await.expect("no read panics") }
    };
    let reads = stream::iter(0..COLD_READS).map(read).buffer_unordered(COLD_READS_AT_ONCE);
    let mut cost = Cost::default();
    let mut times: Vec<_> = rig.meter(&mut cost, reads.try_collect()).await?;
    times.sort_unstable();
    println!(
        "cold read: p50 {:.0?}, p99 {:.0?}; {:.1} requests and {:.2} MiB each",
        times[COLD_READS / 2],
        times[COLD_READS * 99 / 100],
        cost.reads as f64 / COLD_READS as f64,
        cost.read_mib / COLD_READS as f64,
    );
    Ok(())
}

/// The process's peak so far, less what the bucket holds.
async fn memory(rig: &Rig) -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_kib = status.lines().find_map(|line| {
        line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<f64>().ok()
    });
    let stored_mib = rig.stored().await.1 as f64 / MIB;
    peak_kib.map_or("memory unknown".into(), |kib| {
        format!("peak memory {:.0} MiB", kib / 1024.0 - stored_mib)
    })
}
