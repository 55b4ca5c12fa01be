//! Snapshots, imports, and the past.

use fencepost::{Commit, ErrorKind};
use fencepost_cluster::{Fault, FaultKind};
use fencepost_proto::{RestoreRequest, error_of, fencepost_client::FencepostClient};
use futures::TryStreamExt;

use super::*;

on_both_stores!(the_past_can_be_read_compared_and_restored, an_export_outlives_its_node);

async fn the_past_can_be_read_compared_and_restored(store: StoreKind) {
    let cluster = start(store, 2).await;
    let (writer, reader) = (client(&cluster, 0), client(&cluster, 1));
    let commit = |base| Commit::new("v", Lsn(base)).unwrap();
    writer.commit(commit(0).write(0, filled(1)).write(2, filled(1)).note("first")).await.unwrap();
    writer.commit(commit(1).write(0, filled(1)).write(2, filled(2))).await.unwrap();
    let stale = writer.commit(commit(1).write(5, filled(3))).await.unwrap_err();
    assert_eq!(stale.kind(), &ErrorKind::Conflict { head: Lsn(2) });

    let log = reader.log("v", Lsn(0), 10).await.unwrap();
    assert_eq!((log[0].head.lsn, &log[0].note[..]), (Lsn(1), "first"));
    let first = reader.snapshot("v", At::Time(log[0].head.time)).await.unwrap();
    assert_eq!(first.head(), &log[0].head);
    assert_eq!(first.read_many(&[2, 1]).await.unwrap(), [filled(1), filled(0)]);
    assert_eq!(first.read(3).await.unwrap_err().code(), "no_such_page");
    assert_eq!(reader.snapshot("v", At::Lsn(Lsn(3))).await.unwrap_err().code(), "no_such_lsn");
    assert_eq!(Vec::from_iter(reader.diff("v", Lsn(1), Lsn(2)).await.unwrap().pages.iter()), [2]);

    assert_eq!(reader.delete("v").await.unwrap(), Lsn(3));
    assert_eq!(writer.delete("v").await.unwrap_err().code(), "no_such_volume");
    assert_eq!(writer.list("").await.unwrap(), []);
    assert_eq!(writer.restore("v", Lsn(1)).await.unwrap(), Lsn(4));
    assert!(reader.diff("v", Lsn(1), Lsn(4)).await.unwrap().pages.is_empty());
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
        let request = RestoreRequest { volume, id, lsn: 1, base: base.0, tip };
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_its_turn_past_the_clients_timeout() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (till, operator) = (client(&cluster, 0), impatient(&cluster.node(0).url()));
    for byte in [1, 2] {
        till.import("v", 300, &vec![byte; 300 * PAGE_BYTES][..]).await.unwrap();
    }
    let (control, hang) = (cluster.control(), [Fault::new(FaultKind::Hang).path(".upload")]);
    let pause = |seconds| tokio::time::sleep(Duration::from_secs_f64(seconds));
    let sell = async || {
        let turn = till.begin("v", &[], Some(PATIENCE)).await.unwrap();
        let sale = Commit::new("v", turn.base().lsn).unwrap().write(300, filled(3));
        turn.commit(sale, None).await.unwrap();
    };
    let meanwhile = async {
        // The first try meets a sale, and the second waits for this turn.
        pause(0.5).await;
        sell().await;
        let ahead = till.begin("v", &[], Some(PATIENCE)).await.unwrap();
        control.set_faults(&[]).await.unwrap();
        pause(0.5).await;
        control.set_faults(&hang).await.unwrap();
        drop(ahead);
        let slow_upload = async {
            pause(3.0).await;
            control.set_faults(&[]).await.unwrap()
        };
        tokio::join!(slow_upload, sell());
    };
    control.set_faults(&hang).await.unwrap();
    let (restored, ()) = tokio::join!(operator.restore("v", Lsn(1)), meanwhile);
    assert!(till.diff("v", Lsn(1), restored.unwrap()).await.unwrap().pages.is_empty());
}

async fn an_export_outlives_its_node(store: StoreKind) {
    let cluster = start(store, 2).await;
    let client = client(&cluster, 0);
    // More than the reads in flight hold, and with pages of zeros over the old content.
    let content: Vec<u8> = (0..14_000).flat_map(|page| filled((page % 7) as u8)).collect();
    bump(&client, "v", 1).await;
    assert_eq!(client.import("v", 14_000, &content[..]).await.unwrap(), Lsn(2));
    let mut export = client.snapshot("v", At::Head).await.unwrap().export();
    let mut pages = export.try_next().await.unwrap().unwrap();
    cluster.kill(0);
    bump(&client, "v", 1).await;
    pages.extend(export.try_concat().await.unwrap());
    assert!(pages.concat() == content);
}

#[tokio::test]
async fn an_import_from_a_short_reader_commits_nothing() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let error = client.import("v", 1000, &vec![1; 999 * PAGE_BYTES][..]).await.unwrap_err();
    assert!(error.to_string().contains("ends too early"), "{error}");
    assert_eq!(bump(&client, "v", 1).await, Lsn(1));
    assert_eq!(client.head("v").await.unwrap().page_count, 1);
}

#[tokio::test]
async fn a_list_goes_on_past_one_answer() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let names: Vec<_> = (0..1100).map(|n| format!("shop-{n:04}")).collect();
    futures::future::join_all(names.iter().map(|name| bump(&client, name, 1))).await;
    bump(&client, "warehouse", 1).await;
    let listed = client.list("shop").await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|(name, _)| name.to_string())), names);
}
