//! The disk cache saves requests to the bucket, and can only ever cost time. Every page that these
//! scripts read is checked against the history afterwards.

use std::{cell::Cell, ops::Range};

use fencepost_core::{Changes, Lsn, PAGE_BYTES, Proposal, Resize, Write};
use fencepost_service::{At, Service};
use fencepost_sim::world::{ms, trace};
use fencepost_sim::{Clients, Setup, sale, script};
use tokio::time::sleep;

use crate::stage::*;
use crate::warming::{LARGE, bucket_reads, change, crowd, load, one_node};

const ROOMY: u64 = 16 << 20;

fn memory_for_a_fifth() -> Setup {
    one_node(LARGE.len() / 5, ROOMY)
}

/// Loads the volume, and waits until the node has all of it on disk.
async fn warm(clients: &Clients) {
    load(clients).await;
    crowd(clients).await;
    change(clients, &[0]).await;
    sleep(ms(10_000)).await;
    assert!(trace::counted("made a checkpoint") > 0);
}

/// Changes 20 bytes in each of four pages, without reading them.
async fn patch(clients: &Clients, round: u32) {
    let write = |page| Write { page, offset: round as u16, data: vec![round as u8; 20].into() };
    let pages = (0..4).map(|quarter| 100 * quarter + round % 25);
    let changes = Changes::of(pages.map(write).collect()).unwrap();
    let proposal = Proposal { changes, ..sale(&shop(), clients.acknowledged(&shop())) };
    clients.commit(&clients.cluster.node(0), &proposal).await.unwrap().unwrap();
}

async fn restart(clients: &Clients) {
    clients.cluster.kill(0);
    clients.cluster.start_all().await;
    sleep(ms(3000)).await;
}

#[test]
fn pages_on_disk_stay_current_without_a_write_for_each_patch() {
    script(memory_for_a_fifth, async |clients| {
        warm(&clients).await;
        let written = trace::counted("disk: page written");
        for round in 0..100 {
            patch(&clients, round).await;
        }
        assert_eq!(trace::counted("disk: page written"), written);
        for round in 100..1000 {
            patch(&clients, round).await;
        }
        let written = trace::counted("disk: page written") - written;
        assert!((1..4000 / 5).contains(&written), "{written} writes for 4000 patches");
        // One read in a hundred of this disk is too slow, and goes to the bucket.
        assert!(bucket_reads(&clients, LARGE).await <= 4);
    });
}

#[test]
fn a_killed_node_recovers_its_disk_with_the_commits_since_the_checkpoint() {
    script(memory_for_a_fifth, async |clients| {
        warm(&clients).await;
        for round in 0..60 {
            patch(&clients, round).await;
        }
        let chunks = trace::counted("fetched a chunk");
        restart(&clients).await;
        assert_eq!(trace::counted("recovered a cache"), 1);
        assert!(bucket_reads(&clients, LARGE).await <= 4);
        assert_eq!(trace::counted("fetched a chunk"), chunks);
    });
}

#[test]
fn a_node_that_starts_recovers_no_more_volumes_than_it_would_keep() {
    const KEPT: usize = 5;
    let setup = || {
        let has_started = Cell::new(false);
        Setup::nodes(1).configured(move |_, config| {
            (config.disk_bytes, config.tuning.small_pages) = (ROOMY, 8);
            if has_started.replace(true) {
                config.tuning.replicas_min = KEPT;
            }
        })
    };
    script(setup, async |clients| {
        clients.cluster.start_all().await;
        let node = clients.cluster.node(0);
        for number in 0..3 * KEPT {
            let volume = format!("shop-{number}").parse().unwrap();
            let first = Proposal { resize: Resize::To(16), ..sale(&volume, Lsn(0)) };
            clients.commit(&node, &first).await.unwrap().unwrap();
            clients.read(&node, &volume, At::Head, &[0, 1]).await.unwrap().unwrap();
        }
        sleep(ms(10_000)).await;
        assert!(trace::counted("made a checkpoint") >= 3 * KEPT as u64);
        restart(&clients).await;
        assert_eq!(trace::counted("recovered a cache"), KEPT as u64);
    });
}

#[test]
fn a_corrupt_cache_heals() {
    for rots_index in [false, true] {
        script(memory_for_a_fifth, async move |clients| {
            warm(&clients).await;
            let (disk, hits) = (clients.cluster.disk(0), trace::counted("disk: hit"));
            clients.cluster.kill(0);
            match rots_index {
                true => disk.rot_indexes(),
                false => assert_eq!(disk.rot(), LARGE.len()),
            }
            restart(&clients).await;
            assert!(bucket_reads(&clients, LARGE).await >= 25);
            assert!(trace::counted("disk: hit") > hits);
            sleep(ms(5000)).await;
            assert!(bucket_reads(&clients, LARGE).await <= 4);
        });
    }
}

#[test]
fn the_disk_is_no_use_to_a_bucket_that_was_put_back_from_a_copy() {
    // The history that is lost would fail the audit, so it is made without the clients' record.
    for commits_since in [0, 2, 5] {
        script(memory_for_a_fifth, async move |clients| {
            let cluster = &clients.cluster;
            warm(&clients).await;
            cluster.stop(0).await;
            let copy =
                cluster.store.keys("").into_iter().map(|key| (cluster.store.read(&key), key));
            let copy = Vec::from_iter(copy);
            cluster.start_all().await;
            let (node, head) = (cluster.node(0), clients.acknowledged(&shop()));
            for base in [head, head.next()] {
                let lost = Proposal { base: base.into(), ..whole_pages(&clients, 0..50) };
                node.call("commit", node.engine.commit(lost)).await.unwrap().unwrap();
            }
            // Until the node has recovered its cache, the disk holds only what both histories share.
            sleep(ms(1000)).await;
            cluster.stop(0).await;

            cluster.store.keys("").iter().for_each(|key| _ = cluster.store.tamper(key, None));
            copy.into_iter().for_each(|(bytes, key)| _ = cluster.store.tamper(&key, bytes));
            // The other history is made by a node that cannot touch the disk.
            let disk = cluster.disk(0).take();
            cluster.start_all().await;
            for round in 0..commits_since {
                patch(&clients, round).await;
            }
            cluster.kill(0);
            cluster.disk(0).put_back(disk);
            let recovered = trace::counted("recovered a cache");
            restart(&clients).await;
            assert!(bucket_reads(&clients, LARGE).await >= 25);
            assert_eq!(trace::counted("recovered a cache"), recovered);
        });
    }
}

#[test]
fn a_small_or_full_disk_stays_within_its_size_and_costs_only_time() {
    const BYTES: u64 = 100 * PAGE_BYTES as u64;
    script(
        || one_node(50, BYTES),
        async |clients| {
            let disk = clients.cluster.disk(0);
            load(&clients).await;
            for is_full in [false, true, false] {
                disk.set_full(is_full);
                for page in LARGE.step_by(7) {
                    change(&clients, &[page]).await;
                    assert!(disk.bytes() <= BYTES, "{}", disk.bytes());
                }
            }
            assert!(disk.bytes() > BYTES / 2);
        },
    );
}

#[test]
fn a_snapshot_behind_the_head_is_read_from_the_disk() {
    script(memory_for_a_fifth, async |clients| {
        warm(&clients).await;
        let (node, before) = (clients.cluster.node(0), clients.acknowledged(&shop()).0);
        for round in [7, 32, 57] {
            patch(&clients, round).await;
        }
        let reads = crate::warming::watch_uploads(&clients);
        for lsn in before..=before + 3 {
            clients.read(&node, &shop(), At::Lsn(Lsn(lsn)), &[207, 307]).await.unwrap().unwrap();
        }
        assert_eq!(reads.keys(), Vec::<String>::new());
    });
}

#[test]
fn pages_that_the_disk_lacks_stay_in_memory_while_eviction_is_behind() {
    script(
        || one_node(LARGE.len() / 2, ROOMY),
        async |clients| {
            warm(&clients).await;
            let (node, volume) = (clients.cluster.node(0), shop());
            let write = async |pages| {
                clients.commit(&node, &whole_pages(&clients, pages)).await.unwrap().unwrap();
            };
            let read = async |pages: Range<u32>| {
                for pages in Vec::from_iter(pages).chunks(5) {
                    clients.read(&node, &volume, At::Head, pages).await.unwrap().unwrap();
                }
            };
            let fetches =
                || ["fetched a chunk", "read pages from the bucket alone"].map(trace::counted);
            let (before, (old, new)) = (fetches(), (100..110, LARGE.end..LARGE.end + 2));
            clients.cluster.disk(0).stall_writes(ms(4000));
            write(old.clone()).await;
            read(old.end..LARGE.end).await;
            write(new.clone()).await;
            read(old).await;
            read(new).await;
            assert_eq!(fetches(), before);
        },
    );
}
