//! The source's bucket and all its nodes are destroyed at a random moment, while nodes and backups
//! are being killed. The seed decides the faults and their times.

use std::collections::BTreeMap;

use fencepost::{At, Client, Commit, Lsn, PAGE_BYTES, Timestamp};
use fencepost_cluster::Latency;
use futures::{TryStreamExt, future::join_all};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use super::*;

const NODES: usize = 3;
const VOLUMES: usize = 24;
/// Every volume has this many pages. On the first, some commits write them all, as an upload.
const PAGES: u32 = 300;
const UPLOAD_ONE_IN: u64 = 25;
/// What the manual promises of a backup that runs.
const LAG_MAX: Duration = Duration::from_secs(15);

/// When each LSN of each volume was acknowledged.
type Acknowledged = Mutex<BTreeMap<String, Vec<(Lsn, Timestamp)>>>;

fn now() -> Timestamp {
    Timestamp(jiff::Timestamp::now().as_microsecond() as u64)
}

/// A commit's writes follow from its LSN, so the content at any LSN is known.
fn writes(volume: &str, lsn: u64) -> Vec<(u32, u16, Vec<u8>)> {
    let mut random = StdRng::seed_from_u64(lsn);
    if volume == "shop-0" && lsn.is_multiple_of(UPLOAD_ONE_IN) {
        let whole = |page| (page, 0, Vec::from_iter((0..PAGE_BYTES).map(|_| random.random())));
        return (0..PAGES).map(whole).collect();
    }
    let pages = [0, random.random_range(1..PAGES - 1), PAGES - 1];
    pages.map(|page| (page, (lsn % 512 * 8) as u16, lsn.to_le_bytes().into())).into()
}

fn content(volume: &str, head: Lsn) -> Vec<u8> {
    let mut content = vec![0; PAGES as usize * PAGE_BYTES];
    for (page, offset, data) in (1..=head.0).flat_map(|lsn| writes(volume, lsn)) {
        let start = page as usize * PAGE_BYTES + usize::from(offset);
        content[start..start + data.len()].copy_from_slice(&data);
    }
    content
}

async fn commit(client: &Client, volume: &str, base: Lsn) -> fencepost::Result<Lsn> {
    let patch = |commit: Commit, (page, offset, data)| commit.patch(page, offset, data);
    client
        .commit(writes(volume, base.0 + 1).into_iter().fold(Commit::new(volume, base)?, patch))
        .await
}

async fn sell(client: Client, volume: String, acknowledged: Arc<Acknowledged>) {
    let mut base = Lsn::EMPTY;
    loop {
        match commit(&client, &volume, base).await {
            Ok(lsn) => {
                acknowledged.lock().entry(volume.clone()).or_default().push((lsn, now()));
                base = lsn;
            }
            Err(_) => {
                sleep(Duration::from_millis(50)).await;
                base = client.head(&volume).await.map_or(base, |head| head.lsn);
            }
        }
    }
}

/// One destruction after `seconds`, with two backups that run with `args`.
async fn destroy(seed: u64, store: StoreKind, seconds: std::ops::Range<f64>, args: &[&str]) {
    let mut random = StdRng::seed_from_u64(seed);
    let options = |nodes| Options {
        store,
        latency: Latency::TYPICAL,
        node_args: vec!["--min-lanes=3".into(), "--threads=2".into()],
        ..Options::new(BINARY, nodes)
    };
    let (cluster, spare) = tokio::join!(Cluster::start(options(NODES)), Shell::on(options(0)));
    let (mut cluster, mut spare) = (cluster.unwrap(), Spare(spare));
    let (client, acknowledged) = (Client::new(&cluster.urls().join(",")).unwrap(), Arc::default());
    let mut tills = tokio::task::JoinSet::new();
    for number in 0..VOLUMES {
        tills.spawn(sell(client.clone(), format!("shop-{number}"), Arc::clone(&acknowledged)));
    }
    let args = [&["--follow"], args].concat();
    let mut backups = [(); 2].map(|()| spare.spawn_backup(&cluster, &args));
    eventually("there is a backup", async || !spare.keys("generations/").await.is_empty()).await;

    let end = Instant::now() + Duration::from_secs_f64(random.random_range(seconds));
    loop {
        let next = Instant::now() + Duration::from_secs_f64(random.random_range(0.5..4.0));
        tokio::time::sleep_until(next.min(end)).await;
        let (node, backup) = (random.random_range(0..NODES), random.random_range(0..2));
        match random.random_range(0..6) {
            _ if next >= end => break,
            0..3 => cluster.respawn(node, Disk::Empty).unwrap(),
            3 => (0..NODES).for_each(|node| cluster.respawn(node, Disk::Old).unwrap()),
            _ => {
                assert_eq!(backups[backup].exit_status(), None, "{}", backups[backup].log());
                backups[backup].kill();
                backups[backup] = spare.spawn_backup(&cluster, &args);
            }
        }
    }
    let ended = now();
    cluster.store().processes().iter().for_each(Process::kill);
    drop((cluster, tills));
    backups.iter().for_each(Process::kill);

    let as_of: Timestamp = spare.0.succeeds(RECOVER)["as_of"].as_str().unwrap().parse().unwrap();
    let due = as_of.max(Timestamp(ended.0 - LAG_MAX.as_micros() as u64));
    let heads = spare.0.volumes();
    let client = &start_node(&mut spare.0).await;
    let acknowledged = std::mem::take(&mut *acknowledged.lock());
    assert_eq!(acknowledged.len(), VOLUMES);
    let check = async |(volume, saved): (&String, &Vec<(Lsn, Timestamp)>)| {
        let found = heads.as_array().unwrap().iter().find(|it| it["name"] == **volume);
        let head = Lsn(found.map_or(0, |it| it["head"].as_u64().unwrap()));
        let first_lost = saved.iter().find(|(lsn, _)| *lsn > head).map_or(ended, |(_, at)| *at);
        assert!(
            first_lost >= due,
            "seed {seed}: {volume} lacks a commit of {first_lost}, before {due}"
        );
        let next = commit(client, volume, head).await.unwrap();
        for lsn in [head, next].into_iter().filter(|lsn| *lsn > Lsn::EMPTY) {
            let snapshot = client.snapshot(volume, At::Lsn(lsn)).await.unwrap();
            let pages = snapshot.export().try_concat().await.unwrap().concat();
            assert!(pages == content(volume, lsn), "seed {seed}: {volume} is wrong at LSN {lsn}");
        }
        (head.0, ended.0.saturating_sub(first_lost.0))
    };
    let (commits, lost_us): (Vec<_>, Vec<_>) =
        join_all(acknowledged.iter().map(check)).await.into_iter().unzip();
    let (commits, lost_s) =
        (commits.iter().sum::<u64>(), *lost_us.iter().max().unwrap() as f64 / 1e6);
    println!("seed {seed}: {commits} commits recovered; the oldest lost one was {lost_s:.1} s old");
    spare.0.cluster.stop_nodes().await;
    spare.0.ok(VERIFY);
    assert!(!backups[0].log().contains("lacks LSN"), "{}", backups[0].log());
}

/// Generations come and expire quickly, so that sweeps race with the other backup.
const HASTY: [&str; 4] = ["--every", "500ms", "--keep", "1s"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_destroyed_cluster_is_recovered_from_the_stand_in() {
    destroy(1, StoreKind::Memory, 6.0..10.0, &HASTY).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_destroyed_cluster_is_recovered_from_minio() {
    destroy(2, StoreKind::Minio, 6.0..10.0, &HASTY).await;
}

/// Long enough for merges, and for a loss of over 15 s to be possible.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "it takes about five minutes"]
async fn twenty_destroyed_clusters_are_recovered_from_minio() {
    for first in (100..120).step_by(4) {
        let runs = (first..first + 4).map(|seed| {
            let runtime = tokio::runtime::Handle::current();
            let run = move || runtime.block_on(destroy(seed, StoreKind::Minio, 20.0..50.0, &[]));
            tokio::task::spawn_blocking(run)
        });
        join_all(Vec::from_iter(runs)).await.into_iter().for_each(Result::unwrap);
    }
}
