//! The traffic of a chain of stores, compacted on eight nodes and then read back by cold ones.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Commit, Head, Lsn, Result, Shard, VolumeName};
use fencepost_history::{History, Priority, ShardHistory, ShardReader};
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};

use crate::rig::{Cost, Rig};
use crate::till::Till;

const SEQUENCERS: usize = 8;
const BEHIND_SECONDS: f64 = 60.0;
const HOT_PAGES: u32 = 4096;

#[derive(clap::Args)]
pub struct Options {
    /// Multiplies volumes and subscribers. 1 is 14,000 volumes and 60,000 commits/s.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// How much traffic to make. It is made as fast as possible.
    #[arg(long, default_value_t = 170.0)]
    seconds: f64,
    #[arg(long, default_value_t = 2.0)]
    flush_seconds: f64,
    /// Nodes in the stampede.
    #[arg(long, default_value_t = SEQUENCERS)]
    nodes: usize,
    /// Write whole pages instead of changed bytes.
    #[arg(long)]
    whole_pages: bool,
}

struct Store {
    till: Till,
    commits_per_s: f64,
    /// Where its subscribers stopped.
    cursor: Lsn,
}

#[derive(Default)]
struct Part {
    stores: Vec<Store>,
    state: ShardHistory,
}

pub async fn run(rig: &Rig, options: &Options) -> Result<()> {
    let mut shards = open_stores(options);
    rig.set_slow(false);
    trade(rig, options, &mut shards).await?;
    rig.set_slow(true);
    for shared in [true, false] {
        let how = if shared { "through sequencers" } else { "each node alone" };
        let cost = stampede(rig, options, &shards, &cluster(rig, options, shared)).await?;
        println!("stampede, {how}: {cost}");
    }
    println!("warming: {}", warm(rig, &shards, &cluster(rig, options, true)).await?);
    Ok(())
}

fn open_stores(options: &Options) -> Vec<Part> {
    let mut random = SmallRng::seed_from_u64(1);
    let (count, hot) = ((14_000.0 * options.scale) as u64, (50.0 * options.scale).round() as u64);
    let mut shards: Vec<Part> = Shard::all().map(|_| Part::default()).collect();
    for number in 0..count {
        let volume: VolumeName = format!("store-{number:06}").parse().expect("a valid name");
        let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
        let (pages, commits_per_s) = match number < hot {
            true => (HOT_PAGES, 300.0),
            false => (128, 45_000.0 / 13_950.0 * (normal - 0.5).exp()),
        };
        let till =
            Till { whole_pages: options.whole_pages, ..Till::new(volume.clone(), pages, number) };
        shards[volume.shard().index()].stores.push(Store {
            till,
            commits_per_s,
            cursor: Lsn::EMPTY,
        });
    }
    shards
}

async fn trade(rig: &Rig, options: &Options, shards: &mut [Part]) -> Result<()> {
    let nodes: Vec<_> = (0..SEQUENCERS).map(|_| rig.node(None)).collect();
    let (mut stocking, mut cost, mut commits) = (Cost::default(), Cost::default(), 0);
    // The first round lets every shard's stock be flushed in several segments, as a load would.
    for slice in 0..SEQUENCERS {
        let stock = |number: usize, store: &mut Store| match number % SEQUENCERS == slice {
            true => store.till.stock(),
            false => Vec::new(),
        };
        round(rig, &nodes, shards, &mut stocking, stock).await?;
    }
    let pages = |shards: &[Part]| {
        shards.iter().flat_map(|p| &p.stores).map(|s| s.till.pages_written).sum::<u64>()
    };
    let (stock_pages, (_, stock_bytes)) = (pages(shards), rig.stored().await);
    println!("stocking: {stocking}; {} bytes for each page", stock_bytes / stock_pages);

    let step = options.flush_seconds;
    for second in (0..(options.seconds / step) as u32).map(|number| f64::from(number) * step) {
        let sell = |_, store: &mut Store| {
            if second <= options.seconds - BEHIND_SECONDS {
                store.cursor = store.till.head.lsn;
            }
            let count = (store.commits_per_s * step + store.till.random.random::<f64>()) as u32;
            (0..count)
                .map(|n| store.till.sale(second + step * f64::from(n) / f64::from(count)))
                .collect()
        };
        commits += round(rig, &nodes, shards, &mut cost, sell).await?;
    }
    let (objects, bytes) = rig.stored().await;
    let manifest_bytes =
        |part: &Part| postcard::to_stdvec(&part.state).map_or(0, |bytes| bytes.len());
    println!(
        "{commits} commits: {objects} objects; {} bytes for each page written, {} with the stock",
        (bytes - stock_bytes) / (pages(shards) - stock_pages),
        bytes / pages(shards),
    );
    println!(
        "compaction: {:.2} cores, {:.1} writes/s, {:.1} reads/s; at most {:?} segments and {:?} bytes of state in a shard",
        cost.cpu_seconds / options.seconds,
        cost.writes as f64 / options.seconds,
        cost.reads as f64 / options.seconds,
        shards.iter().map(|part| part.state.segment_count()).max().unwrap_or(0),
        shards.iter().map(manifest_bytes).max().unwrap_or(0),
    );
    Ok(())
}

/// Makes one flush's commits for every shard, and compacts them. Returns their number.
async fn round(
    rig: &Rig,
    nodes: &[History],
    shards: &mut [Part],
    cost: &mut Cost,
    make: impl Fn(usize, &mut Store) -> Vec<Arc<Commit>>,
) -> Result<usize> {
    let (mut work, mut made) = (Vec::new(), Vec::new());
    for (shard, Part { stores, state }) in Shard::all().zip(shards) {
        let stores = stores.iter_mut().enumerate();
        let commits: Vec<_> =
            stores.map(|(n, store)| (store.till.volume.clone(), make(n, store))).collect();
        // Freeing the commits is the sequencer's cost, not compaction's.
        made.extend(commits.iter().flat_map(|(_, commits)| commits).cloned());
        work.push(rig.compact(&nodes[shard.index() % SEQUENCERS], shard, state, commits));
    }
    rig.meter(cost, try_join_all(work)).await?;
    Ok(made.len())
}

/// A link that takes a millisecond each way.
struct Link {
    from: usize,
    nodes: Arc<OnceLock<Vec<History>>>,
}

#[async_trait]
impl ShardReader for Link {
    fn is_here(&self, shard: Shard) -> bool {
        shard.index() % SEQUENCERS == self.from
    }

    async fn ask(&self, shard: Shard, question: Bytes) -> Option<Bytes> {
        let to = shard.index() % SEQUENCERS;
        tokio::time::sleep(Duration::from_millis(2)).await;
        Some(self.nodes.get()?[to].answer(question).await)
    }
}

fn cluster(rig: &Rig, options: &Options, shared: bool) -> Vec<History> {
    let nodes = Arc::new(OnceLock::new());
    let link = |from| Arc::new(Link { from, nodes: nodes.clone() }) as Arc<dyn ShardReader>;
    let count = options.nodes.max(SEQUENCERS);
    nodes.get_or_init(|| (0..count).map(|n| rig.node(shared.then(|| link(n)))).collect()).clone()
}

/// Twenty subscribers on each hot volume and one on each other, all a minute behind.
async fn stampede(
    rig: &Rig,
    options: &Options,
    shards: &[Part],
    nodes: &[History],
) -> Result<Cost> {
    let mut random = SmallRng::seed_from_u64(options.nodes as u64);
    let mut feeds = Vec::new();
    for part in shards {
        let state = Arc::new(part.state.clone());
        for Store { till, cursor, .. } in &part.stores {
            for _ in 0..if till.page_count == HOT_PAGES { 20 } else { 1 } {
                let node = nodes[random.random_range(0..nodes.len())].clone();
                feeds.push(follow(node, state.clone(), till.volume.clone(), *cursor, till.head));
            }
        }
    }
    feeds.shuffle(&mut random);
    all_at_once(rig, feeds).await
}

/// Reads the commits after `cursor`, and checks that their chain ends in `head`.
pub async fn follow(
    node: History,
    state: Arc<ShardHistory>,
    volume: VolumeName,
    mut cursor: Lsn,
    head: Head,
) -> Result<()> {
    while cursor < head.lsn {
        for commit in node.commits(&state, &volume, cursor, 1024, Priority::CatchUp).await? {
            cursor = cursor.next();
            assert!(commit.lsn() == cursor && (cursor < head.lsn || commit.head == head));
        }
    }
    Ok(())
}

/// Two nodes read each volume whole.
async fn warm(rig: &Rig, shards: &[Part], nodes: &[History]) -> Result<Cost> {
    const AT_ONCE: usize = 32;
    let mut queues = vec![Vec::new(); nodes.len() * AT_ONCE];
    let mut random = SmallRng::seed_from_u64(2);
    for part in shards {
        let state = Arc::new(part.state.clone());
        for Store { till, .. } in part.stores.iter().flat_map(|store| [store; 2]) {
            let queue = random.random_range(0..queues.len());
            queues[queue].push((state.clone(), till.volume.clone(), till.head));
        }
    }
    let work = queues.into_iter().zip(nodes.iter().cycle().cloned()).map(|(mut queue, node)| {
        queue.shuffle(&mut random);
        async move {
            for (state, volume, head) in queue {
                let pages = Vec::from_iter(0..head.page_count);
                node.pages(&state, &volume, head.lsn, &pages, Priority::CatchUp).await?;
            }
            Ok(())
        }
    });
    all_at_once(rig, work.collect()).await
}

async fn all_at_once(
    rig: &Rig,
    tasks: Vec<impl Future<Output = Result<()>> + Send + 'static>,
) -> Result<Cost> {
    let mut cost = Cost::default();
    let results =
        rig.meter(&mut cost, async { try_join_all(tasks.into_iter().map(tokio::spawn)).await });
    results.await.expect("no task panics").into_iter().collect::<Result<()>>().map(|()| cost)
}
