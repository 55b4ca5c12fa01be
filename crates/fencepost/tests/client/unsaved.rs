//! A commit that is on its way to the bucket as a transaction begins, and is then lost.

use std::sync::Mutex;

use fencepost::{Commit, Error, ErrorKind, Outcome, PageSet, Retry};
use fencepost_cluster::{Disk, Fault, FaultKind, Link};
use tokio::{sync::Notify, time::sleep};

use super::*;

const TURN: Duration = Duration::from_secs(30);
/// Time for a request to reach its node.
const MOMENT: Duration = Duration::from_millis(500);

/// A cluster whose volume "v" has a first page of ones.
async fn shop() -> (Cluster, Client) {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    client.commit(fill(1)).await.unwrap();
    (cluster, client)
}

fn fill(byte: u8) -> Commit {
    Commit::new("v", Lsn(0)).unwrap().reads([0]).write(0, filled(byte))
}

/// Runs `work` behind a commit of twos that the bucket refuses. That is lost once `has_seen` ends.
async fn behind_a_lost_commit<T>(
    cluster: &mut Cluster,
    work: impl Future<Output = T>,
    has_seen: impl Future<Output = ()>,
) -> T {
    let turn = client(cluster, 0).begin("v", &[], Some(TURN)).await.unwrap();
    let lose = async {
        sleep(MOMENT).await;
        cluster.control().set_faults(&[Fault::new(FaultKind::Conflict)]).await.unwrap();
        assert!(tokio::time::timeout(MOMENT, turn.commit(fill(2), None)).await.is_err());
        has_seen.await;
        cluster.kill(0);
        cluster.control().heal().await.unwrap();
        cluster.restart(0, Disk::Old).await.unwrap();
    };
    patiently(async { tokio::join!(work, lose).0 }).await
}

#[tokio::test]
async fn an_attempt_reads_it_only_on_request() {
    for (has_asked, wanted) in [(false, 1), (true, 2)] {
        let (mut cluster, client) = shop().await;
        let client = if has_asked { client.with_unsaved_commits() } else { client };
        let look = async {
            let mut attempt = client.wait_for_turn("v", &[0], TURN).await.unwrap();
            attempt.read(&[0]).await.unwrap()[0][0]
        };
        assert_eq!(behind_a_lost_commit(&mut cluster, look, async {}).await, wanted);
    }
}

#[tokio::test]
async fn nor_does_the_attempt_after_a_conflict() {
    for writes in [false, true] {
        let (mut cluster, client) = shop().await;
        let stale = client.begin("v", &[], None).await.unwrap();
        bump(&client, "v", 2).await;
        let look = async {
            let retry = Some(Retry { turn: TURN, pages: vec![0] });
            let outcome = match writes {
                true => stale.commit(fill(9), retry).await,
                false => stale.confirm(PageSet::all(), retry).await,
            };
            let Outcome::Again(mut next) = outcome.unwrap() else { return 3 };
            next.read(&[0]).await.unwrap()[0][0]
        };
        assert_eq!(behind_a_lost_commit(&mut cluster, look, async {}).await, 3);
    }
}

#[tokio::test]
async fn no_value_or_error_of_a_closure_rests_on_it() {
    for fails in [false, true] {
        let (mut cluster, client) = shop().await;
        let (seen, has_seen) = (Mutex::new(Vec::new()), Notify::new());
        let look = async |tx: &mut Transaction| {
            let byte = tx.read(0).await?[0];
            seen.lock().unwrap().push(byte);
            if byte == 2 {
                has_seen.notify_one();
            } else if !seen.lock().unwrap().contains(&2) {
                // Only a run that follows a conflict is sure to see the tip.
                tx.write(0, filled(9))?;
            }
            if fails && seen.lock().unwrap().contains(&2) {
                return Err(Error::from(ErrorKind::Invalid(byte.to_string())));
            }
            Ok(byte)
        };
        let work = client.transact("v", look);
        let told = behind_a_lost_commit(&mut cluster, work, has_seen.notified()).await;
        match told {
            Ok(committed) => assert_eq!((fails, committed.value), (false, 1)),
            Err(error) => assert_eq!(error.kind(), &ErrorKind::Invalid("1".into())),
        }
    }
}

#[tokio::test]
async fn an_attempt_on_a_node_that_is_behind_sees_all_acknowledged_commits() {
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 2);
    let cluster = Cluster::start(Options { proxies: true, ..options }).await.unwrap();
    let clients = [0, 1].map(|node| Client::new(&cluster.node(node).url()).unwrap());
    for client in &clients {
        bump(client, "v", 1).await;
    }
    cluster.links().all(Link::Delay(Duration::from_millis(100)));
    // Either node may be the sequencer.
    for (writer, reader) in [(0, 1), (1, 0)] {
        clients[reader].begin("v", &[], None).await.unwrap();
        let saved = bump(&clients[writer], "v", 1).await;
        let attempt = clients[reader].begin("v", &[], None).await.unwrap();
        assert_eq!(attempt.head().lsn, saved);
    }
}

#[tokio::test]
async fn short_turns_starve_no_attempt_on_a_slow_bucket() {
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), 1);
    let latency = Latency::even(100, 100);
    let cluster = Cluster::start(Options { latency, ..options }).await.unwrap();
    let client = client(&cluster, 0);
    let rival = async || loop {
        bump(&client, "v", 1).await;
    };
    let sell = async {
        sleep(MOMENT).await;
        let mut attempt = client.begin("v", &[0], None).await.unwrap();
        loop {
            let retry = Retry { turn: Duration::from_millis(10), pages: vec![0] };
            match attempt.commit(fill(0), Some(retry)).await.unwrap() {
                Outcome::Done(_) => break,
                Outcome::Again(next) => attempt = next,
            }
        }
    };
    tokio::select! {
        () = patiently(sell) => {}
        _ = futures::future::join_all((0..8).map(|_| rival())) => {}
    }
}
