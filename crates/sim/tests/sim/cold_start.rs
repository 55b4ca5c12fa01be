//! A node starts with nothing, and its clients want everything at once.

use fencepost_core::{Error, Lsn, PAGE_BYTES, Proposal, VolumeName};
use fencepost_engine::Config;
use fencepost_service::{At, FeedItem, Follow, Service};
use fencepost_sim::world::{Fate, Kind, ms, trace};
use fencepost_sim::{Clients, Follower, Setup, sale, trial};
use futures::{StreamExt, future::join_all, join};
use tokio::time::sleep;

use crate::stage::*;
use crate::warming::{LARGE, crowd};

/// Each commit is uploaded, so that each volume needs a read of its own.
fn setup() -> Setup {
    Setup::nodes(1).configured(|_, config| configure(config))
}

/// The same with a queue of fetches that has room for 48 volumes of one page.
fn with_a_short_queue() -> Setup {
    Setup::nodes(1).configured(|_, config| {
        configure(config);
        config.tuning.fetch_bytes_max = 48 * PAGE_BYTES;
    })
}

fn configure(config: &mut Config) {
    (config.tuning.chunk_pages, config.tuning.small_pages) = (4, 2);
    (config.tuning.inline_bytes_max, config.cache_bytes) = (1000, 1 << 30);
}

/// Makes the large shop and so many small volumes, and starts the node again with empty caches.
/// Each read of a segment or an upload then takes `read_ms` longer.
async fn start_cold(clients: &Clients, small: usize, read_ms: u64) -> (Vec<VolumeName>, Trap) {
    let cluster = &clients.cluster;
    cluster.start_all().await;
    let names = (0..small).map(|number| format!("till-{number}").parse().unwrap());
    let (volumes, node) = (Vec::<VolumeName>::from_iter(names), cluster.node(0));
    let page = whole_pages(clients, 0..1);
    clients.commit(&node, &whole_pages(clients, LARGE)).await.unwrap().unwrap();
    let first = |name: &VolumeName| Proposal { volume: name.clone(), ..page.clone() };
    for some in volumes.chunks(50) {
        let made =
            node.wait(join_all(some.iter().map(|name| node.engine.commit(first(name))))).await;
        assert!(made.unwrap().iter().all(Result::is_ok));
    }
    sleep(ms(12_000)).await;
    cluster.restart_cold().await;
    clients.head(&cluster.node(0), &shop(), At::Head).await.unwrap().unwrap();
    let fate = move |_: &_, _| Some(Fate::Late(ms(read_ms)));
    (volumes, Trap::new(cluster, |request| touches_a_segment(Kind::Get, request), fate))
}

/// Reads a page of each volume, all at once.
async fn rush(clients: &Clients, volumes: &[VolumeName]) -> Vec<Result<(), Error>> {
    let node = clients.cluster.node(0);
    let read = async |volume| node.engine.read(volume, At::Head, &[0]).await.map(drop);
    node.wait(join_all(volumes.iter().map(read))).await.unwrap()
}

#[test]
fn a_busy_volume_is_not_read_page_by_page_while_small_ones_fill_the_queue() {
    trial(0, with_a_short_queue(), async |clients| {
        let ((volumes, slow), node) =
            (start_cold(&clients, 200, 300).await, clients.cluster.node(0));
        let tills = async {
            sleep(ms(100)).await;
            crowd(&clients).await;
            let read = async |page| clients.read(&node, &shop(), At::Head, &[page]).await;
            join_all(LARGE.map(read)).await.into_iter().all(|read| read.unwrap().is_ok())
        };
        assert!(join!(rush(&clients, &volumes), tills).1);
        let alone = trace::counted("read pages from the bucket alone");
        assert!(alone < LARGE.len() as u64 / 10, "{alone} misses read alone");
        slow.release().await;
    });
}

#[test]
fn misses_that_queue_too_long_are_refused_as_an_overload() {
    trial(0, with_a_short_queue(), async |clients| {
        let (volumes, slow) = start_cold(&clients, 600, 1000).await;
        let errors =
            Vec::from_iter(rush(&clients, &volumes).await.into_iter().filter_map(Result::err));
        assert!(!errors.is_empty() && errors.len() < volumes.len());
        assert_eq!(errors.iter().find(|error| !matches!(error, Error::Overloaded(_))), None);
        slow.release().await;
    });
}

#[test]
fn a_cold_node_refuses_nothing_however_many_volumes_are_wanted() {
    let refused = trial(0, setup(), async |clients| {
        let (volumes, slow) = start_cold(&clients, 600, 1000).await;
        let refused = rush(&clients, &volumes).await.iter().filter(|read| read.is_err()).count();
        slow.release().await;
        refused
    });
    assert_eq!(refused, 0, "reads were refused");
}

#[test]
fn a_feed_that_is_behind_gives_way_to_misses_that_queue() {
    trial(0, with_a_short_queue(), async |clients| {
        let ((volumes, slow), node) =
            (start_cold(&clients, 200, 300).await, clients.cluster.node(0));
        let feed = async {
            sleep(ms(100)).await;
            let cursors =
                Vec::from_iter(volumes[..2].iter().map(|v| (v.clone(), Some(Lsn::EMPTY.into()))));
            let mut feed =
                node.engine.follow(Follow { cursors, ..Follow::default() }).await.unwrap();
            while !matches!(feed.next().await.unwrap().unwrap(), FeedItem::Commits(..)) {}
            trace::counted("fetched a chunk")
        };
        let (reads, fetched) = join!(rush(&clients, &volumes), node.wait(feed));
        assert!(reads.iter().all(Result::is_ok));
        assert!(fetched.unwrap() > 150, "the feed came after {fetched:?} volumes");
        slow.release().await;
    });
}

#[test]
fn a_node_keeps_only_so_many_idle_volumes_and_reads_the_others_again() {
    let setup = Setup::nodes(1).configured(|_, config| {
        (config.cache_bytes, config.tuning.replicas_min) = (4 << 20, 128);
    });
    trial(0, setup, async |clients| {
        let (volumes, slow) = start_cold(&clients, 600, 0).await;
        for _ in 0..2 {
            assert!(rush(&clients, &volumes).await.iter().all(Result::is_ok));
            sleep(ms(3000)).await;
            assert!(clients.cluster.node(0).engine.status().volumes_followed <= 128);
        }
        slow.release().await;
    });
}

#[test]
fn a_slow_load_serves_its_miss_though_commits_have_gone_on() {
    trial(0, setup(), async |clients| {
        let ((volumes, slow), node) =
            (start_cold(&clients, 1, 1500).await, clients.cluster.node(0));
        let sales = async {
            for lsn in 1..12 {
                sleep(ms(200)).await;
                node.wait(node.engine.commit(sale(&volumes[0], Lsn(lsn)))).await.unwrap().unwrap();
            }
        };
        assert_eq!(join!(rush(&clients, &volumes), sales).0, [Ok(())]);
        assert_eq!(trace::counted("read pages from the bucket alone"), 0);
        slow.release().await;
    });
}

#[test]
#[should_panic(expected = "the known miss")]
fn no_feed_of_a_mass_replay_ends_because_its_reads_queue() {
    let ended = trial(0, setup(), async |clients| {
        let (volumes, slow) = start_cold(&clients, 1500, 1000).await;
        let replay = async |volume: &VolumeName| {
            let mut follower = Follower::of([(volume.clone(), Some(Lsn::EMPTY))]);
            follower.connect(&clients, clients.cluster.node(0)).await;
            while follower.is_connected() && follower.cursor(volume) == Some(Lsn::EMPTY) {
                follower.next(&clients).await;
            }
        };
        join_all(volumes.iter().map(replay)).await;
        slow.release().await;
        trace::counted("feed: unavailable")
    });
    assert!(ended == 0, "the known miss: {ended} feeds ended as unavailable");
}
