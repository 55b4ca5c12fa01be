//! Restores beside other writers, and restores and deletions that meet another history.

use fencepost::{Commit, ErrorKind};
use fencepost_cluster::{Fault, FaultKind};
use fencepost_proto::{RestoreRequest, error_of, fencepost_client::FencepostClient};
use futures::{TryStreamExt, future::join_all};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

use super::*;

/// An upload that takes this long is too slow to be made again within a turn.
const SLOW: Duration = Duration::from_millis(1100);

async fn content(client: &Client, lsn: Lsn) -> Vec<Bytes> {
    client.snapshot("v", At::Lsn(lsn)).await.unwrap().export().try_concat().await.unwrap()
}

/// Holds each upload up while `meanwhile` runs, and for at least [`SLOW`].
async fn slow_uploads(cluster: &Cluster, mut meanwhile: impl AsyncFnMut()) {
    let control = cluster.control();
    let faulted = async || control.stats().await.unwrap().faulted;
    // Both rules hit the same puts. To swap them frees the upload that hangs, and catches the next.
    for path in ["upload", ".upload"].into_iter().cycle() {
        let before = faulted().await;
        control.set_faults(&[Fault::new(FaultKind::Hang).path(path)]).await.unwrap();
        until(async || faulted().await > before).await;
        tokio::join!(sleep(SLOW), patiently(meanwhile()));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sales_go_on_while_a_restore_uploads_and_it_gets_in_though_they_outdate_each_upload() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (till, operator) = (client(&cluster, 0), impatient(&cluster.node(0).url()));
    till.import("v", 400, &vec![1; 400 * PAGE_BYTES][..]).await.unwrap();
    let push = (0..300).fold(Commit::new("v", Lsn(1)).unwrap(), |c, page| c.write(page, filled(2)));
    till.commit(push).await.unwrap();
    // The fault hits reads of uploads too, so the node must have both states at hand.
    assert!(content(&till, Lsn(1)).await != content(&till, Lsn(2)).await);
    let mut sales = 0;
    let sell = async || {
        till.transact("v", async |tx| add(tx, 300 + sales, 1).await).await.unwrap();
        sales += 1;
    };
    let restored = tokio::select! {
        biased;
        () = slow_uploads(&cluster, sell) => unreachable!("it never stops"),
        lsn = async {
            cluster.control().set_faults(&[Fault::new(FaultKind::Hang).path("upload")]).await.unwrap();
            patiently(operator.restore("v", Lsn(1))).await.unwrap()
        } => lsn,
    };
    cluster.control().heal().await.unwrap();
    assert!(sales >= 2, "only {sales} uploads were held up");
    assert!(content(&till, restored).await == vec![filled(1); 400]);
}

/// Writes anywhere, grows, shrinks and now and then deletes, in turns and outside them.
async fn write_at_random(till: &Client, seed: u64) {
    let mut dice = StdRng::seed_from_u64(seed);
    loop {
        let (page, byte) = (dice.random_range(0..900), dice.random_range(0..4));
        let (kind, size) = (dice.random_range(0..100), dice.random_range(500..900));
        if kind == 0 {
            drop(till.delete("v").await);
            continue;
        }
        let turn = (kind < 60).then_some(PATIENCE);
        let attempt = till.begin("v", &[], turn).await.unwrap();
        let commit = Commit::new("v", attempt.base().lsn).unwrap();
        match kind {
            1..10 => drop(attempt.commit(commit.page_count(size), None).await),
            10..30 => drop(attempt.commit(commit.patch(page, 9, vec![byte]), None).await),
            _ => drop(attempt.commit(commit.reads([]).write(page, filled(byte)), None).await),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_restore_beside_random_writers_gives_exactly_its_target() {
    let cluster = start(StoreKind::Memory, 2).await;
    let clients = [client(&cluster, 0), client(&cluster, 1)];
    // The first is smaller than the volume will mostly be, and the second larger. Both have zeros.
    for (page_count, kinds) in [(450, 7), (1000, 5), (700, 3)] {
        let pages: Vec<u8> =
            (0..page_count).flat_map(|page| filled((page % kinds) as u8)).collect();
        clients[0].import("v", page_count, &pages[..]).await.unwrap();
    }
    let restores = async |rounds: u64| {
        for round in 0..rounds {
            let operator = &clients[round as usize / 2 % 2];
            let before = operator.latest("v").await.unwrap().lsn;
            until(async || operator.latest("v").await.unwrap().lsn.since(before) > 10).await;
            let target = Lsn(1 + round % 2);
            // A second restore finds few pages that differ.
            for _ in 0..1 + u64::from(round % 3 == 2) {
                let restored = patiently(operator.restore("v", target)).await.unwrap();
                assert!(content(operator, restored).await == content(operator, target).await);
            }
        }
    };
    let quick_then_slow = async {
        restores(9).await;
        tokio::select! {
            () = slow_uploads(&cluster, async || ()) => unreachable!("it never stops"),
            () = restores(2) => {}
        }
    };
    let writers = (0..8).map(|seed| write_at_random(&clients[seed as usize % 2], seed));
    tokio::select! {
        _ = join_all(writers) => unreachable!("tills never stop"),
        () = quick_then_slow => {}
    };
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_undoes_later_commits_is_saved_once_through_any_nodes() {
    let cluster = start(StoreKind::Memory, 2).await;
    let till = client(&cluster, 0);
    for _ in 0..3 {
        bump(&till, "v", 1).await;
    }
    let send = async |node: usize| {
        let (volume, id) = ("v".into(), "undo".into());
        let request =
            RestoreRequest { volume, id, lsn: 1, base: 2, undo_later: true, ..Default::default() };
        let mut rpc = FencepostClient::connect(cluster.node(node).url()).await.unwrap();
        rpc.restore(request).await.unwrap().into_inner().lsn
    };
    assert_eq!(tokio::join!(send(0), send(1)), (4, 4));
    bump(&till, "v", 10).await;
    assert_eq!(tokio::join!(send(0), send(1)), (4, 4));
    // Without an id, a node could not tell a second sending from a new restore.
    let volume = "v".into();
    let bare = RestoreRequest { volume, lsn: 1, base: 2, undo_later: true, ..Default::default() };
    let mut rpc = FencepostClient::connect(cluster.node(0).url()).await.unwrap();
    let refusal = error_of(&rpc.restore(bare).await.unwrap_err());
    assert!(matches!(refusal, Some(ErrorKind::Invalid(_))), "{refusal:?}");
    assert_eq!(stock(&till, "v").await, 11);
}

/// A client's second node has another bucket, which to it is the same as one that was put back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_sent_again_undoes_no_commit_of_another_history() {
    let (first, second) = tokio::join!(start(StoreKind::Memory, 1), start(StoreKind::Memory, 1));
    let volumes = ["restored", "restored-on", "revived", "deleted"];
    for (cluster, amount) in [(&first, 1), (&second, 2)] {
        let till = client(cluster, 0);
        for volume in volumes {
            bump(&till, volume, 1).await;
            bump(&till, volume, amount).await;
        }
        till.delete("revived").await.unwrap();
    }
    let (till, both) = (client(&first, 0), [first.node(0).url(), second.node(0).url()].join(","));
    let turns = join_all(volumes.map(|volume| till.begin(volume, &[], Some(PATIENCE)))).await;
    let operator = Client::new(&both).unwrap();
    let calls = async {
        tokio::join!(
            operator.restore("restored", Lsn(1)),
            operator.restore_on("restored-on", Lsn(1), Lsn(2)),
            operator.restore("revived", Lsn(1)),
            operator.delete("deleted"),
        )
    };
    let fail_over = async {
        // Time for each call to look at the first history. It then waits behind a turn.
        sleep(Duration::from_secs(2)).await;
        first.kill(0);
        drop(turns);
    };
    let (outcomes, ()) = tokio::join!(calls, fail_over);
    for outcome in <[_; 4]>::from(outcomes) {
        assert!(
            matches!(outcome.as_ref().map_err(|e| e.kind()), Err(ErrorKind::Conflict { .. })),
            "{outcome:?}"
        );
    }
    let till = client(&second, 0);
    for (volume, head) in volumes.into_iter().zip([2, 2, 3, 2]) {
        assert_eq!(till.latest(volume).await.unwrap().lsn, Lsn(head), "{volume}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_gets_in_on_a_volume_that_always_has_a_commit_on_its_way() {
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 2);
    let cluster =
        Cluster::start(Options { latency: Latency::even(60, 80), ..options }).await.unwrap();
    let (till, operator) = (client(&cluster, 0), client(&cluster, 1));
    till.commit(Commit::new("v", Lsn(0)).unwrap().write(1, filled(1))).await.unwrap();
    till.commit(Commit::new("v", Lsn(1)).unwrap().write(1, filled(2))).await.unwrap();
    let sell = async || loop {
        bump(&till, "v", 1).await;
    };
    let restore = async {
        until(async || stock(&operator, "v").await > 100).await;
        operator.restore("v", Lsn(1)).await.unwrap()
    };
    let restored = tokio::select! {
        _ = futures::future::join_all((0..64).map(|_| sell())) => unreachable!("tills never stop"),
        lsn = restore => lsn,
    };
    assert!(operator.diff("v", Lsn(1), restored).await.unwrap().pages.is_empty());
}

/// A node runs its waiting writers in one turn, each on top of commits that have no LSN yet.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_passes_over_no_earlier_commit_of_its_turn() {
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 2);
    let cluster =
        Cluster::start(Options { latency: Latency::even(120, 120), ..options }).await.unwrap();
    let (here, elsewhere) = (client(&cluster, 0), client(&cluster, 1));
    let rpc = FencepostClient::connect(cluster.node(0).url()).await.unwrap();
    here.commit(Commit::new("v", Lsn(0)).unwrap().page_count(2)).await.unwrap();
    let sell_or_restore = async || {
        let turn = here.begin("v", &[], Some(PATIENCE)).await.unwrap();
        let (base, tip) = (turn.base().lsn, turn.base().tip.unwrap());
        if tip.position == 0 {
            let sale = Commit::new("v", base).unwrap().write(1, filled(base.0 as u8));
            turn.commit(sale, None).await.unwrap();
            return None;
        }
        let (volume, id, tip) = ("v".into(), "undo".into(), Some(tip.into()));
        let request =
            RestoreRequest { volume, id, lsn: 1, base: base.0, tip, ..Default::default() };
        Some(rpc.clone().restore(request).await)
    };
    let answer = loop {
        // Both queue behind this turn, and so mostly get the next one together.
        let ahead = elsewhere.begin("v", &[], Some(PATIENCE)).await.unwrap();
        let leave = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            drop(ahead)
        };
        let (first, second, ()) = tokio::join!(sell_or_restore(), sell_or_restore(), leave);
        if let Some(answer) = first.or(second) {
            break answer;
        }
    };
    let refusal = error_of(&answer.expect_err("it knew nothing of the sale"));
    assert!(matches!(refusal, Some(ErrorKind::Conflict { .. })), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_gets_in_among_the_turns_of_its_own_node() {
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 1);
    let cluster =
        Cluster::start(Options { latency: Latency::even(60, 80), ..options }).await.unwrap();
    let (till, operator) = (client(&cluster, 0), client(&cluster, 0));
    till.commit(Commit::new("v", Lsn(0)).unwrap().page_count(1000)).await.unwrap();
    let sell = async || loop {
        let turn = till.begin("v", &[], Some(PATIENCE)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
        let sale = Commit::new("v", turn.base().lsn).unwrap();
        drop(turn.commit(sale.write(rand::random_range(0..1000), filled(1)), None).await);
    };
    let restores = async {
        for _ in 0..5 {
            let before = operator.head("v").await.unwrap().lsn;
            until(async || operator.head("v").await.unwrap().lsn.since(before) > 20).await;
            let restored = operator.restore("v", Lsn(1)).await.unwrap();
            assert!(operator.diff("v", Lsn(1), restored).await.unwrap().pages.is_empty());
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..16).map(|_| sell())) => unreachable!("tills never stop"),
        () = restores => {}
    };
}
