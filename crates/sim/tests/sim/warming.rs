//! How a node comes by the pages that its clients use.

use std::{ops::Range, rc::Rc, time::Duration};

use fencepost_core::{PAGE_BYTES, Proposal, VolumeName};
use fencepost_service::{At, Service};
use fencepost_sim::world::{Kind, Request, ms, trace};
use fencepost_sim::{Clients, Setup, script};
use futures::future::join_all;
use tokio::time::sleep;

use crate::stage::*;

const PAGES: Range<u32> = 0..100;
/// A volume of 25 chunks.
pub const LARGE: Range<u32> = 0..400;
pub const IMAGE_BYTES: usize = PAGE_BYTES + 128;

/// One node with memory for so many pages, whose chunks are small.
pub fn one_node(memory_pages: usize, disk_bytes: u64) -> Setup {
    Setup::nodes(1).configured(move |_, config| {
        (config.cache_bytes, config.disk_bytes) = (memory_pages * IMAGE_BYTES * 6 / 5, disk_bytes);
        (config.tuning.chunk_pages, config.tuning.small_pages) = (16, 8);
    })
}

/// Uploads the large volume, and starts the node again with empty caches.
pub async fn load(clients: &Clients) {
    clients.cluster.start_all().await;
    clients.commit(&clients.cluster.node(0), &whole_pages(clients, LARGE)).await.unwrap().unwrap();
    sleep(ms(12_000)).await;
    clients.cluster.restart_cold().await;
    clients.head(&clients.cluster.node(0), &shop(), At::Head).await.unwrap().unwrap();
}

/// One transaction that reads and changes these pages.
pub async fn change(clients: &Clients, pages: &[u32]) {
    let (node, retry) = (clients.cluster.node(0), Some(ms(500)));
    clients.transact(&node, &shop(), (pages, pages), (None, retry), ms(0)).await.unwrap();
}

/// Has two writers queue for a turn, so that the node wants the whole volume.
pub async fn crowd(clients: &Clients) {
    let (node, volume) = (clients.cluster.node(0), shop());
    let turn = async |_| drop(node.engine.begin(&volume, Some(ms(500)), &[]).await.unwrap());
    join_all((0..2).map(turn)).await;
}

/// Notes reads of the pages that were uploaded.
pub fn watch_uploads(clients: &Clients) -> Trap {
    let fits = |request: Request<'_>| request.kind == Kind::Get && request.key.contains(".upload");
    Trap::watch(&clients.cluster, fits)
}

/// Reads pages one by one, and gives the requests that the bucket got for them.
pub async fn bucket_reads(clients: &Clients, pages: Range<u32>) -> usize {
    reads_of_uploads(clients, 0, pages).await
}

/// The same on any node.
async fn reads_of_uploads(clients: &Clients, node: usize, pages: Range<u32>) -> usize {
    let reads = watch_uploads(clients);
    read(clients, node, &shop(), pages).await;
    reads.release().await;
    reads.keys().len()
}

/// Reads pages one by one. Gives the time that the slowest took, and the calls to other nodes.
async fn read(
    clients: &Clients,
    node: usize,
    volume: &VolumeName,
    pages: Range<u32>,
) -> (Duration, u64) {
    let (node, calls) = (clients.cluster.node(node), trace::counted("network: call"));
    let mut slowest = Duration::ZERO;
    for page in pages {
        let (answer, took) = timed(clients.read(&node, volume, At::Head, &[page])).await;
        answer.unwrap().unwrap();
        slowest = slowest.max(took);
    }
    (slowest, trace::counted("network: call") - calls)
}

/// Gives a node that writes the shop and has its pages, and one that has none.
async fn warm_and_cold(clients: &Rc<Clients>) -> (usize, usize) {
    let (_, others) = open_shop(clients).await;
    let filling = whole_pages(clients, PAGES);
    clients.commit(&clients.cluster.node(others[0]), &filling).await.unwrap().unwrap();
    sleep(ms(12_000)).await;
    read(clients, others[0], &shop(), PAGES).await;
    sell(clients, others[0]).await;
    (others[0], others[1])
}

#[test]
fn a_cold_node_copies_pages_from_another_writer_in_a_few_calls() {
    script(three_nodes, async |clients| {
        let (_, cold) = warm_and_cold(&clients).await;
        let segments = Trap::hold(&clients.cluster, |request| request.key.starts_with(SEGMENTS));
        let (_, calls) = read(&clients, cold, &shop(), PAGES).await;
        assert_eq!((calls, segments.keys()), (4, Vec::new()));
        segments.release().await;
    });
}

#[test]
fn a_writer_that_was_a_moment_behind_a_cold_node_is_asked_again() {
    script(three_nodes, async |clients| {
        let (cluster, (sequencer, others)) = (&clients.cluster, open_shop(&clients).await);
        let (warm, cold) = (others[0], others[1]);
        clients.commit(&cluster.node(warm), &whole_pages(&clients, LARGE)).await.unwrap().unwrap();
        cluster.kill(cold);
        cluster.start(cold).await.unwrap();
        sleep(ms(12_000)).await;
        read(&clients, warm, &shop(), LARGE).await;
        sell(&clients, warm).await;

        cluster.cut(&[warm], &[sequencer]);
        sell(&clients, sequencer).await;
        assert_ne!(reads_of_uploads(&clients, cold, 50..51).await, 0);
        cluster.mend(&[warm], &[sequencer]);
        sleep(ms(1500)).await;
        assert_eq!(reads_of_uploads(&clients, cold, LARGE).await, 0);
    });
}

#[test]
fn a_frozen_writer_delays_a_cold_node_only_briefly() {
    script(three_nodes, async |clients| {
        let (warm, cold) = warm_and_cold(&clients).await;
        clients.cluster.process(warm).pause();
        let (first, _) = read(&clients, cold, &shop(), 0..1).await;
        let (rest, _) = read(&clients, cold, &shop(), PAGES).await;
        assert!((ms(200)..ms(1000)).contains(&first) && rest < ms(200), "{first:?}, then {rest:?}");
        clients.cluster.process(warm).resume();
    });
}

/// The pages of one volume fill 93% of the room for images, which is too little to shed any.
const NEARLY_FULL: usize = (PAGES.end - PAGES.start) as usize * IMAGE_BYTES * 6 / 5 * 100 / 93;

/// Fills memory with a volume that then goes idle. Gives the name of a cold one of 20 pages.
async fn fill_memory(clients: &Clients) -> VolumeName {
    clients.cluster.start_all().await;
    let next = "next".parse::<VolumeName>().unwrap();
    let filling = whole_pages(clients, PAGES);
    let smaller = Proposal { volume: next.clone(), ..whole_pages(clients, 0..20) };
    for proposal in [filling, smaller] {
        clients.commit(&clients.cluster.node(0), &proposal).await.unwrap().unwrap();
    }
    read(clients, 0, &shop(), PAGES).await;
    sleep(ms(10_000)).await;
    next
}

#[test]
fn a_volume_that_is_used_warms_onto_the_disk_while_idle_ones_fill_memory() {
    let setup = || Setup::nodes(1).configured(|_, config| config.cache_bytes = NEARLY_FULL);
    script(setup, async |clients| {
        let next = fill_memory(&clients).await;
        read(&clients, 0, &next, 0..1).await;
        sleep(ms(1500)).await;
        let hits = trace::counted("disk: hit");
        read(&clients, 0, &next, 1..20).await;
        assert_eq!(trace::counted("disk: hit") - hits, 19);
    });
}

#[test]
fn idle_volumes_make_room_for_warming_one_that_is_used() {
    let setup = || {
        Setup::nodes(1)
            .configured(|_, config| (config.cache_bytes, config.disk) = (NEARLY_FULL, None))
    };
    script(setup, async |clients| {
        let (next, node) = (fill_memory(&clients).await, clients.cluster.node(0));
        let cached_pages = || node.engine.status().page_cache_bytes / IMAGE_BYTES;
        read(&clients, 0, &next, 0..1).await;
        assert_eq!(cached_pages(), PAGES.len() + 1);
        sleep(ms(1500)).await;
        let after_making_room = cached_pages();
        read(&clients, 0, &next, 1..2).await;
        sleep(ms(500)).await;
        assert_eq!(cached_pages(), after_making_room + 19);
    });
}

#[test]
fn writers_that_queue_warm_a_whole_volume_and_so_does_the_next_upload() {
    script(
        || one_node(4000, 0),
        async |clients| {
            load(&clients).await;
            change(&clients, &[0]).await;
            sleep(ms(1000)).await;
            assert_eq!(trace::counted("fetched a chunk"), 0);
            crowd(&clients).await;
            sleep(ms(1000)).await;
            assert_eq!(trace::counted("fetched a chunk"), 25);
            assert_eq!(bucket_reads(&clients, LARGE).await, 0);

            let upload = whole_pages(&clients, 100..400);
            clients.commit(&clients.cluster.node(0), &upload).await.unwrap().unwrap();
            sleep(ms(2000)).await;
            assert_eq!(bucket_reads(&clients, LARGE).await, 0);
        },
    );
}

#[test]
fn a_volume_that_the_caches_cannot_hold_leaves_room_for_others() {
    const MEMORY_PAGES: usize = 200;
    script(
        || one_node(MEMORY_PAGES, 0),
        async |clients| {
            load(&clients).await;
            let held = || clients.cluster.node(0).engine.status().page_cache_bytes / IMAGE_BYTES;
            crowd(&clients).await;
            sleep(ms(3000)).await;
            assert!(held() < 16, "a pass has brought {} pages", held());
            assert!(bucket_reads(&clients, 0..16).await <= 2, "a miss brings its chunk at first");
            for chunk in 1..25 {
                crowd(&clients).await;
                read(&clients, 0, &shop(), 16 * chunk..16 * chunk + 1).await;
            }
            assert!(held() < MEMORY_PAGES * 3 / 4, "misses have brought {} pages", held());
        },
    );
}

#[test]
fn clients_that_read_a_cold_volume_together_share_each_chunk() {
    script(
        || one_node(4000, 0),
        async |clients| {
            load(&clients).await;
            let (node, reads) = (clients.cluster.node(0), watch_uploads(&clients));
            crowd(&clients).await;
            let scan = async |size| {
                for pages in Vec::from_iter(LARGE).chunks(size) {
                    clients.read(&node, &shop(), At::Head, pages).await.unwrap().unwrap();
                }
            };
            join_all([1, 128, 256].repeat(5).into_iter().map(scan)).await;
            assert_eq!(trace::counted("fetched a chunk"), 25);
            assert!(reads.keys().len() <= 26, "{}", reads.keys().len());
        },
    );
}

#[test]
fn a_miss_does_not_wait_for_the_chunks_ahead_of_it() {
    script(
        || one_node(100, 16 << 20),
        async |clients| {
            load(&clients).await;
            let is_read =
                |request: Request<'_>| request.kind == Kind::Get && request.key.contains(".upload");
            // The two chunks that the window has room for hang.
            let stuck = Trap::hold(&clients.cluster, is_read);
            crowd(&clients).await;
            stuck.sprung().await;
            sleep(ms(300)).await;
            assert_eq!(trace::counted("fetched a chunk"), 0);
            stuck.disarm();
            let (slowest, _) = read(&clients, 0, &shop(), 200..201).await;
            assert!(slowest < ms(250), "{slowest:?}");
            stuck.release().await;
        },
    );
}

#[test]
fn a_scan_or_a_bulk_load_leaves_the_hot_pages_in_memory() {
    script(
        || one_node(100, 0),
        async |clients| {
            load(&clients).await;
            for _ in 0..4 {
                read(&clients, 0, &shop(), 0..20).await;
            }
            read(&clients, 0, &shop(), 20..400).await;
            for start in (400..800).step_by(20) {
                let pages = whole_pages(&clients, start..start + 20);
                clients.commit(&clients.cluster.node(0), &pages).await.unwrap().unwrap();
            }
            assert_eq!(bucket_reads(&clients, 0..20).await, 0);
            // The cache of blocks may still have the first pages that the scan read alone.
            assert!(bucket_reads(&clients, 200..220).await > 0);
        },
    );
}

#[test]
fn a_node_that_missed_commits_keeps_its_pages() {
    let setup = || {
        Setup::nodes(3).configured(|_, config| {
            fencepost_sim::compact_briskly(config);
            config.disk = None;
        })
    };
    script(setup, async |clients| {
        let (warm, other) = warm_and_cold(&clients).await;
        clients.cluster.process(warm).pause();
        sleep(ms(30_000)).await;
        sell_many(&clients, other, 30).await;
        sleep(ms(3000)).await;
        clients.cluster.process(warm).resume();
        sleep(ms(5000)).await;
        assert_eq!(trace::counted("recovered a cache"), 1);
        let chunks = trace::counted("fetched a chunk");
        let (_, calls) = read(&clients, warm, &shop(), PAGES).await;
        assert_eq!((calls, trace::counted("fetched a chunk")), (0, chunks));
    });
}

#[test]
fn a_sibling_warms_the_disk_of_a_node_whose_memory_is_full() {
    let setup = || {
        Setup::nodes(2).configured(|node, config| {
            (config.tuning.chunk_pages, config.tuning.small_pages) = (100, 8);
            config.disk_bytes = 16 << 20;
            if node == 0 {
                config.cache_bytes = LARGE.len() / 4 * IMAGE_BYTES;
            }
        })
    };
    script(setup, async |clients| {
        load(&clients).await;
        read(&clients, 1, &shop(), LARGE).await;
        sell(&clients, 1).await;
        let bytes = trace::counted("network: byte of an answer");
        crowd(&clients).await;
        sleep(ms(3000)).await;
        let copied = (trace::counted("network: byte of an answer") - bytes) as usize / PAGE_BYTES;
        assert!(copied > LARGE.len() * 3 / 4, "{copied}");
    });
}

#[test]
fn a_volume_of_few_chunks_is_warmed_from_a_sibling_and_each_page_is_copied_about_once() {
    let setup = || {
        Setup::nodes(2).configured(|_, config| {
            (config.tuning.chunk_pages, config.tuning.small_pages) = (100, 8);
        })
    };
    script(setup, async |clients| {
        load(&clients).await;
        let (sibling, all) = (clients.cluster.node(1), Vec::from_iter(LARGE));
        read(&clients, 1, &shop(), LARGE).await;
        sell(&clients, 1).await;

        let (reads, bytes) =
            (watch_uploads(&clients), trace::counted("network: byte of an answer"));
        let (cold, volume) = (clients.cluster.node(0), shop());
        let misses = all.chunks(20).map(|some| clients.read(&cold, &volume, At::Head, &some[..1]));
        join_all(misses).await.into_iter().for_each(|read| drop(read.unwrap().unwrap()));
        crowd(&clients).await;
        sleep(ms(1000)).await;
        let copied_pages =
            (trace::counted("network: byte of an answer") - bytes) as usize / PAGE_BYTES;
        assert!((all.len()..all.len() * 5 / 4).contains(&copied_pages), "{copied_pages}");
        clients.cluster.kill(sibling.number());
        read(&clients, 0, &shop(), LARGE).await;
        assert_eq!(reads.keys(), [""; 0]);
    });
}
