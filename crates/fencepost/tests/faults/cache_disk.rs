//! A node's cache disk is old, corrupt or full.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use fencepost_client::{At, Client, Error, Lsn, PAGE_BYTES, Transaction};
use fencepost_cluster::{Cluster, Disk, Options};
use futures::future::join_all;

use crate::rig::{BINARY, Rig, options};
use crate::waiting::eventually;

const CATALOGUE_PAGES: u32 = 1024;

/// A volume that is large enough to be kept on disk.
async fn import_catalogue(rig: &Rig) -> Vec<u8> {
    let bytes =
        Vec::from_iter(rand::random_iter::<u8>().take(CATALOGUE_PAGES as usize * PAGE_BYTES));
    rig.sites[1].client.import("catalogue", CATALOGUE_PAGES, &bytes[..]).await.unwrap();
    bytes
}

/// Restarts the nodes so that their memory is empty, then reads all over history through node 0.
async fn read_history_cold(rig: &mut Rig, catalogue: &[u8]) {
    rig.cluster.restart_all(Disk::Old).await.unwrap();
    let pages = Vec::from_iter(0..CATALOGUE_PAGES);
    let (_, read) = rig.sites[0].client.read("catalogue", At::Head, &pages).await.unwrap();
    assert!(read.concat() == catalogue, "the catalogue came back changed");
    let reads = rig.volumes.iter().map(async |volume| {
        let head = volume.acknowledged.lock().0;
        for lsn in (1..=head).step_by(head.div_ceil(10) as usize) {
            rig.sites[0].read_at(volume, Some(Lsn(lsn))).await;
        }
    });
    let began = rig.now();
    join_all(reads).await;
    rig.calls().inside(&(began..rig.now())).assert_none_failed();
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Flips one bit in each 1,000 bytes that hold something, and counts them.
fn corrupt(dir: &Path) -> usize {
    let mut flipped = 0;
    for path in files_under(dir) {
        let (Ok(bytes), Ok(file)) = (fs::read(&path), fs::File::options().write(true).open(&path))
        else {
            continue;
        };
        for (at, byte) in bytes.iter().enumerate().skip(200).step_by(1000).filter(|b| *b.1 != 0) {
            file.write_all_at(&[byte ^ 4], at as u64).unwrap();
            flipped += 1;
        }
    }
    flipped
}

fn small_cache() -> Options {
    Options { node_args: vec!["--cache-size".into(), "64MiB".into()], ..options() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_corrupt_cache_heals() {
    let mut rig = Rig::on(Cluster::start(small_cache()).await.unwrap(), 3).await;
    let catalogue = import_catalogue(&rig).await;
    rig.run_for(4.0).await;
    rig.stop_clients().await;
    read_history_cold(&mut rig, &catalogue).await;
    let dir = rig.cluster.node(0).cache_dir().to_owned();
    eventually("the cache holds something to corrupt", async || corrupt(&dir) > 50).await;
    read_history_cold(&mut rig, &catalogue).await;
    for path in files_under(&dir) {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() / 3).unwrap();
    }
    read_history_cold(&mut rig, &catalogue).await;
    rig.finish().await;
}

/// Tills that each count their sales in pages of their own, through any of these nodes.
async fn count_sales(rig: &Rig, nodes: &[usize], counts: &mut [u8]) {
    const TILL_PAGES: usize = 512;
    let connect = |node: &usize| Client::new(&rig.cluster.node(*node).url()).unwrap();
    // Without a cache of their own, they read the node's.
    let clients = &Vec::from_iter(nodes.iter().map(|node| connect(node).with_page_cache(0)));
    let till = async |(number, counts): (usize, &mut [u8])| {
        for client in clients.iter().cycle().take(20) {
            let place = rand::random_range(0..TILL_PAGES).min(rand::random_range(0..TILL_PAGES));
            let (page, count) = ((number * TILL_PAGES + place) as u32, counts[place]);
            let sell = async move |transaction: &mut Transaction| {
                let seen = transaction.read(page).await?[0];
                transaction.patch(page, 0, &[seen + 1])?;
                Ok::<_, Error>(seen)
            };
            assert_eq!(client.transact("ledger", sell).await.unwrap().value, count, "page {page}");
            counts[place] += 1;
        }
    };
    join_all(counts.chunks_mut(TILL_PAGES).enumerate().map(till)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_node_goes_on_with_its_disk_and_the_commits_that_it_missed() {
    const PAGES: usize = 8192;
    let mut options = Options { node_args: vec!["--cache-size=8MiB".into()], ..options() };
    options
        .node_env
        .push(("FENCEPOST_LOG".into(), "fencepost_engine::pages::recovery=debug".into()));
    let mut rig = Rig::on(Cluster::start(options).await.unwrap(), 2).await;
    let page = |count: &u8| [vec![*count], vec![7; PAGE_BYTES - 1]].concat();
    let mut counts = vec![0; PAGES];
    let content = |counts: &[u8]| Vec::from_iter(counts.iter().flat_map(page));
    rig.sites[0].client.import("ledger", PAGES as u32, &content(&counts)[..]).await.unwrap();
    let victim = rig.sequencer().await;
    let nodes = [victim, rig.others(victim)[0]];
    let has_logged = |rig: &Rig, what: &str| {
        rig.cluster.node(victim).process().log().contains(&format!("{what} volume=ledger"))
    };

    count_sales(&rig, &nodes, &mut counts).await;
    eventually("a checkpoint is made", async || has_logged(&rig, "made a checkpoint")).await;
    count_sales(&rig, &nodes, &mut counts).await;
    rig.cluster.kill(victim);
    count_sales(&rig, &nodes[1..], &mut counts).await;
    rig.cluster.restart(victim, Disk::Old).await.unwrap();
    count_sales(&rig, &nodes, &mut counts).await;
    eventually("the cache is recovered", async || has_logged(&rig, "recovered a cache")).await;

    let client = Client::new(&rig.cluster.node(victim).url()).unwrap();
    let (_, read) =
        client.read("ledger", At::Head, &Vec::from_iter(0..PAGES as u32)).await.unwrap();
    assert!(read.concat() == content(&counts), "the ledger came back changed");
    rig.finish().await;
}

/// Each node gets a mount namespace of its own, with a tiny file system as its cache directory.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_cache_disk_fails_no_request() {
    let wrappers = tempfile::tempdir().unwrap();
    let binary = wrappers.path().join("fencepost");
    let script = format!(
        r#"#!/bin/sh
[ "$1" = node ] || exec '{BINARY}' "$@"
for arg; do [ "$last" = --cache-dir ] && dir=$arg; last=$arg; done
mkdir -p "$dir"
exec unshare --map-root-user --mount sh -ec \
    'mount -t tmpfs -o size=16k cache "$0"; exec "$@"' "$dir" '{BINARY}' "$@"
"#
    );
    fs::write(&binary, script).unwrap();
    fs::set_permissions(&binary, fs::Permissions::from_mode(0o755)).unwrap();
    let cluster = Cluster::start(Options { binary, ..small_cache() }).await.unwrap();
    let mut rig = Rig::on(cluster, 3).await;
    for node in rig.cluster.nodes() {
        let dir = format!("/proc/{}/root{}", node.process().pid(), node.cache_dir().display());
        let filled = fs::write(format!("{dir}/filler"), [1; 64 << 10]);
        assert_eq!(filled.unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    }
    let catalogue = import_catalogue(&rig).await;
    rig.run_for(4.0).await;
    rig.stop_clients().await;
    rig.calls().assert_none_failed();
    read_history_cold(&mut rig, &catalogue).await;
    rig.finish().await;
}
