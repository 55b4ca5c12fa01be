//! What holds retention back.

use fencepost_consumers::{Consumers, set_prefix_retention, set_retention};
use fencepost_core::{Error, Lsn, VolumeName};
use fencepost_service::Service;
use fencepost_sim::world::{Kind, Request, ms};
use fencepost_sim::{Clients, Setup, compact_briskly, sale, script, trial};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::stage::*;

/// One brisk node that looks at the retention this often.
fn looking_every(gap_ms: u64) -> Setup {
    Setup::nodes(1).configured(move |_, config| {
        compact_briskly(config);
        config.tuning.retention_gap = ms(gap_ms);
    })
}

#[test]
fn a_cursor_that_is_saved_between_two_looks_at_retention_is_not_passed() {
    let setup = || looking_every(20_000);
    script(setup, async |clients| {
        let (cluster, ledger) = (&clients.cluster, "ledger".parse::<VolumeName>().unwrap());
        assert_ne!(ledger.shard(), shop().shard());
        cluster.start_all().await;
        // The node's looks now fall 5 s after the lane's rounds over all of its shards.
        sleep(ms(5000)).await;
        let node = cluster.node(0);
        for base in 0..5 {
            node.wait(node.engine.commit(sale(&ledger, Lsn(base)))).await.unwrap().unwrap();
        }
        sleep(ms(2000)).await;
        assert!(clients.consume(None, &[shop()]).await);
        set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        sleep(ms(15_000)).await;
        let looks = Trap::watch(cluster, |request| request.key == "consumers/");
        sell_until(&clients, 0, "the node has looked", || !looks.keys().is_empty()).await;
        sleep(ms(1000)).await;

        let cursors = [(ledger.clone(), Lsn(2))].into();
        Consumers::new(cluster.operator()).save("late", cursors).await.unwrap();
        sleep(ms(40_000)).await;
        cluster.restart_cold().await;
        let node = cluster.node(0);
        let after = async |lsn| node.wait(node.engine.commits(&ledger, Lsn(lsn), 1)).await.unwrap();
        assert_eq!(after(1).await, Err(Error::Expired { oldest: Lsn(2) }));
        assert_eq!(after(2).await.unwrap()[0].lsn(), Lsn(3));
    });
}

/// Lets five commits of a volume expire, and holds back the first put that `fits`. Saves a cursor
/// at LSN 2 meanwhile. Gives the save's answer, and the oldest LSN that is readable in the end.
async fn save_during_a_pass(
    clients: &Clients,
    fits: fn(Request<'_>) -> bool,
) -> (Result<(), Error>, Lsn) {
    let (cluster, ledger) = (&clients.cluster, "ledger".parse::<VolumeName>().unwrap());
    cluster.start_all().await;
    let node = cluster.node(0);
    for base in 0..5 {
        node.wait(node.engine.commit(sale(&ledger, Lsn(base)))).await.unwrap().unwrap();
    }
    // After this, only retention has anything to write.
    sleep(ms(30_000)).await;
    let puts = Trap::hold(cluster, move |request| request.kind == Kind::Put && fits(request));
    set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
    puts.sprung().await;

    let cursors = [(ledger.clone(), Lsn(2))].into();
    let saved = Consumers::new(cluster.operator()).save("late", cursors).await;
    puts.release().await;
    sleep(ms(30_000)).await;
    cluster.restart_cold().await;
    verify(cluster).await;
    let node = cluster.node(0);
    match node.wait(node.engine.commits(&ledger, Lsn::EMPTY, 1)).await.unwrap() {
        Err(Error::Expired { oldest }) => (saved, oldest),
        other => panic!("nothing has expired: {other:?}"),
    }
}

#[test]
fn a_cursor_that_is_saved_in_the_last_step_of_a_pass_is_not_passed() {
    script(
        || looking_every(1000),
        async |clients| {
            let is_segment = |put: Request<'_>| put.key.starts_with(SEGMENTS);
            assert_eq!(save_during_a_pass(&clients, is_segment).await, (Ok(()), Lsn(2)));
        },
    );
}

#[test]
fn a_cursor_that_is_saved_while_a_pass_is_published_is_refused() {
    script(
        || looking_every(1000),
        async |clients| {
            let is_manifest = |put: Request<'_>| put.key.ends_with("manifest");
            let refused = Err(Error::Expired { oldest: Lsn(5) });
            assert_eq!(save_during_a_pass(&clients, is_manifest).await, (refused, Lsn(5)));
        },
    );
}

#[test]
fn retention_goes_on_at_a_bounded_cost_while_thousands_of_consumers_move() {
    const CONSUMERS: usize = 3000;
    trial(1, looking_every(10_000), async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        cluster.restart_cold().await;
        let (node, consumers) = (cluster.node(0), Consumers::new(cluster.operator()));
        let reads = Trap::watch(cluster, |request| request.key.starts_with("consumers/c"));
        let (began, rounds) = (Instant::now(), 25);
        for round in 0..rounds {
            let save = async |number| {
                let cursors = [(shop(), Lsn(round + 1))].into();
                consumers.save(&format!("c{number}"), cursors).await.unwrap()
            };
            let sell = async |number| {
                let volume = format!("ledger-{number}").parse().unwrap();
                node.wait(node.engine.commit(sale(&volume, Lsn(round)))).await.unwrap().unwrap()
            };
            tokio::join!(join_all((0..CONSUMERS).map(save)), join_all((0..40).map(sell)));
            sleep(ms(1500)).await;
        }
        // Each save is a get and a put.
        let by_retention = reads.keys().len() - 2 * CONSUMERS * rounds as usize;
        let allowed = 500 * began.elapsed().as_secs() as usize + CONSUMERS;
        assert!((CONSUMERS..allowed).contains(&by_retention), "{by_retention} reads");

        sleep(ms(90_000)).await;
        cluster.restart_cold().await;
        let (node, ledger) = (cluster.node(0), "ledger-0".parse().unwrap());
        let first = node.wait(node.engine.commits(&ledger, Lsn::EMPTY, 1)).await.unwrap();
        assert!(matches!(first, Err(Error::Expired { .. })), "{first:?}");
    });
}

/// Eight flushes take about as long as the gap between two looks, and their merge has later commits.
#[test]
fn history_that_expires_between_two_looks_does_not_wait_for_the_next() {
    trial(1, Setup::nodes(1), async |clients| {
        let cluster = &clients.cluster;
        set_retention(&cluster.operator(), Some(ms(1000))).await.unwrap();
        cluster.start_all().await;
        let began = Instant::now();
        while cluster.store.keys("expiry/").is_empty() {
            sell(&clients, 0).await;
            sleep(ms(300)).await;
        }
        assert!(began.elapsed() < ms(30_000), "{:?}", began.elapsed());
    });
}

/// A volume with this prefix that shares the shard of `ledger`.
fn beside_ledger(prefix: &str) -> VolumeName {
    let shard = "ledger".parse::<VolumeName>().unwrap().shard();
    let mut names = (0..).map(|number| format!("{prefix}{number}").parse::<VolumeName>().unwrap());
    names.find(|name| name.shard() == shard).unwrap()
}

async fn sell_in_each(clients: &Clients, volumes: &[VolumeName], bases: std::ops::Range<u64>) {
    let node = clients.cluster.node(0);
    for (base, volume) in bases.flat_map(|base| volumes.iter().map(move |it| (base, it))) {
        node.wait(node.engine.commit(sale(volume, Lsn(base)))).await.unwrap().unwrap();
    }
}

/// The oldest LSN of each that the bucket has.
async fn oldest_of(clients: &Clients, volumes: &[VolumeName]) -> Vec<u64> {
    clients.cluster.restart_cold().await;
    verify(&clients.cluster).await;
    let node = clients.cluster.node(0);
    let oldest = async |it| match node.wait(node.engine.commits(it, Lsn::EMPTY, 1)).await.unwrap() {
        Err(Error::Expired { oldest }) => oldest.0,
        commits => commits.unwrap()[0].lsn().0 - 1,
    };
    join_all(volumes.iter().map(oldest)).await
}

#[test]
fn volumes_of_one_shard_each_keep_the_period_of_their_longest_prefix() {
    let setup = || looking_every(1000);
    script(setup, async |clients| {
        let volumes = ["shop-", "shop-audit-", "other-"].map(beside_ledger);
        let store = clients.cluster.operator();
        clients.cluster.start_all().await;
        sell_in_each(&clients, &volumes, 0..3).await;
        set_prefix_retention(&store, "shop-audit-", Some(None)).await.unwrap();
        set_prefix_retention(&store, "shop-", Some(Some(ms(10_000)))).await.unwrap();
        set_retention(&store, Some(ms(150_000))).await.unwrap();
        sleep(ms(100_000)).await;
        assert_eq!(oldest_of(&clients, &volumes).await, [3, 0, 0]);
        sell_in_each(&clients, &volumes, 3..5).await;
        sleep(ms(100_000)).await;
        assert_eq!(oldest_of(&clients, &volumes).await, [5, 0, 3]);
    });
}

#[test]
fn a_prefix_that_is_exempted_in_the_last_step_of_a_pass_loses_nothing() {
    let setup = || looking_every(1000);
    script(setup, async |clients| {
        let (cluster, volumes) = (&clients.cluster, ["audit-", "shop-"].map(beside_ledger));
        cluster.start_all().await;
        sell_in_each(&clients, &volumes, 0..3).await;
        sleep(ms(30_000)).await;
        let puts = Trap::hold(cluster, |it| it.kind == Kind::Put && it.key.starts_with(SEGMENTS));
        set_retention(&cluster.operator(), Some(ms(5000))).await.unwrap();
        puts.sprung().await;
        set_prefix_retention(&cluster.operator(), "audit-", Some(None)).await.unwrap();
        puts.release().await;
        sleep(ms(30_000)).await;
        assert_eq!(oldest_of(&clients, &volumes).await, [0, 3]);
    });
}

#[test]
fn a_prefix_causes_no_pass_in_a_shard_without_its_volumes() {
    let setup = || looking_every(1000);
    script(setup, async |clients| {
        let cluster = &clients.cluster;
        cluster.start_all().await;
        sell_in_each(&clients, &[beside_ledger("other-")], 0..3).await;
        sleep(ms(30_000)).await;
        let segments = cluster.store.keys(SEGMENTS);
        set_prefix_retention(&cluster.operator(), "erased-", Some(Some(ms(100)))).await.unwrap();
        sleep(ms(30_000)).await;
        assert_eq!(cluster.store.keys(SEGMENTS), segments);
    });
}

#[test]
fn a_consumer_of_a_prefix_keeps_the_shops_that_open_while_it_is_stopped() {
    let setup = || looking_every(1000);
    script(setup, async |clients| {
        let (cluster, volumes) =
            (&clients.cluster, ["shop-a", "shop-b", "other-"].map(beside_ledger));
        let consumers = Consumers::new(cluster.operator());
        cluster.start_all().await;
        sell_in_each(&clients, &volumes[..1], 0..3).await;
        consumers.resume("audit", Some("shop-")).await.unwrap();
        consumers.save("audit", [(volumes[0].clone(), Lsn(2))].into()).await.unwrap();
        sell_in_each(&clients, &volumes[1..], 0..3).await;
        set_retention(&cluster.operator(), Some(ms(100))).await.unwrap();
        sleep(ms(100_000)).await;
        assert_eq!(oldest_of(&clients, &volumes).await, [2, 0, 3]);
        consumers.save("audit", [(volumes[1].clone(), Lsn(1))].into()).await.unwrap();
        sleep(ms(100_000)).await;
        assert_eq!(oldest_of(&clients, &volumes).await, [2, 1, 3]);
    });
}

#[test]
fn a_pass_of_many_steps_ends_while_thousands_of_consumers_move() {
    let setup = Setup::nodes(1).configured(|_, config| {
        compact_briskly(config);
        (config.tuning.retention_gap, config.tuning.history.step_bytes) = (ms(10_000), 1);
    });
    trial(1, setup, async |clients| {
        let (cluster, volumes) = (&clients.cluster, ["a", "b", "c", "d"].map(beside_ledger));
        let consumers = Consumers::new(cluster.operator());
        cluster.start_all().await;
        sell_in_each(&clients, &volumes, 0..3).await;
        for round in 1.. {
            let save = async |number| {
                let cursors = [(shop(), Lsn(round))].into();
                consumers.save(&format!("c{number}"), cursors).await.unwrap()
            };
            join_all((0..3000).map(save)).await;
            match round {
                1 => _ = set_retention(&cluster.operator(), Some(ms(100))).await.unwrap(),
                _ if cluster.store.keys("expiry/").is_empty() => assert!(round < 25),
                _ => break,
            }
        }
    });
}

#[test]
fn an_idle_shard_keeps_no_object_that_nothing_names() {
    trial(1, looking_every(1000), async |clients| {
        let (cluster, store) = (&clients.cluster, clients.cluster.operator());
        cluster.start_all().await;
        sell_in_each(&clients, &[shop()], 0..3).await;
        sleep(ms(30_000)).await;
        let old = cluster.store.keys(SEGMENTS).remove(0);
        let bytes = store.get(&old).await.unwrap().unwrap().bytes;
        set_retention(&store, Some(ms(100))).await.unwrap();
        sleep(ms(60_000)).await;
        assert!(!cluster.store.keys(SEGMENTS).contains(&old));
        // As a put does that lands late.
        store.create(&old, bytes).await.unwrap();
        cluster.restart_cold().await;
        sleep(ms(600_000)).await;
        assert!(!cluster.store.keys(SEGMENTS).contains(&old));
    });
}
