//! The Rust client, against real nodes and a real store.

mod attached_rows;
mod failover;
mod feeds;
mod frames;
mod history;
mod many_volumes;
mod overloads;
mod proxies;
mod put_back;
mod restores;
mod rows;
mod transactions;
mod unsaved;
mod wire;

use std::time::Duration;

use fencepost::{At, Bytes, Client, Event, Feed, Lsn, PAGE_BYTES, PageNo, Transaction};
use fencepost_cluster::{Cluster, Latency, Options, StoreKind};

/// Turns `async fn name(store: StoreKind)` into a test on the stand-in and one on MinIO.
macro_rules! on_both_stores {
    ($($test:ident),+ $(,)?) => {$(
        mod $test {
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn on_the_stand_in() {
                super::$test(super::StoreKind::Memory).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn on_minio() {
                super::$test(super::StoreKind::Minio).await
            }
        }
    )+};
}
use on_both_stores;

/// Far longer than anything here takes. It only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(60);

/// Some latency keeps commits in flight while others begin.
async fn start(store: StoreKind, nodes: usize) -> Cluster {
    let latency = Latency::even(5, 20);
    let options = Options::new(env!("CARGO_BIN_EXE_fencepost"), nodes);
    Cluster::start(Options { store, latency, ..options }).await.unwrap()
}

/// A client that prefers this node, and knows the others.
fn client(cluster: &Cluster, first: usize) -> Client {
    let mut urls = cluster.urls();
    let first = first % urls.len();
    urls.rotate_left(first);
    Client::new(&urls.join(",")).unwrap()
}

fn impatient(nodes: &str) -> Client {
    let options = fencepost::Options { timeout: Duration::from_secs(2), ..Default::default() };
    Client::with_options(nodes, options).unwrap()
}

fn filled(byte: u8) -> Bytes {
    vec![byte; PAGE_BYTES].into()
}

fn number(page: &[u8]) -> i64 {
    i64::from_le_bytes(page.as_chunks().0[0])
}

/// Adds to the number at the start of a page, and returns the sum.
async fn add(transaction: &mut Transaction, page: PageNo, amount: i64) -> fencepost::Result<i64> {
    let mut content = transaction.read(page).await?.to_vec();
    let sum = number(&content) + amount;
    content[..8].copy_from_slice(&sum.to_le_bytes());
    transaction.write(page, content).map(|()| sum)
}

/// Adds to the number in page 0, as one transaction.
async fn bump(client: &Client, volume: &str, amount: i64) -> Lsn {
    client.transact(volume, async |tx| add(tx, 0, amount).await).await.unwrap().lsn
}

async fn stock(client: &Client, volume: &str) -> i64 {
    number(&client.read(volume, At::Head, &[0]).await.unwrap().1[0])
}

async fn next(feed: &mut Feed) -> Event {
    patiently(feed.next()).await.unwrap().expect("the feed ended")
}

async fn patiently<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it never finished")
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    patiently(async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}
