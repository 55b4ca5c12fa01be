//! The CPU that the gRPC face alone needs for one node's share of the peak, kernel included.
//!
//! `cargo bench -p fencepost-node`. `THREADS` sets the node's threads, and `SHARE` its share of
//! 60,000 transactions a second and 6,000 feeds. Linux only.

#[path = "../tests/faces/engine.rs"]
mod engine;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, time::Duration};

use fencepost_node::{Budgets, Server};
use fencepost_proto::{
    self as proto, answer, call::Kind, fencepost_client::FencepostClient, finish,
};
use futures::{StreamExt, channel::mpsc};
use tokio::{runtime::Builder, task::JoinSet, time::Instant};
use tonic::transport::Channel;

const NODE_THREAD: &str = "node";
const SESSIONS: usize = 2;
const FEEDS_A_CONNECTION: usize = 100;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static DONE: AtomicU64 = AtomicU64::new(0);

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

fn main() {
    let mut node = Builder::new_multi_thread();
    let node = node.worker_threads(setting("THREADS", 4)).thread_name(NODE_THREAD).enable_all();
    let node = node.build().unwrap();
    let server = node.block_on(async { serve() });
    let (url, share) = (format!("http://{}", server.address()), setting("SHARE", 0.125));
    let clients = Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    clients.block_on(async {
        let connect = async || FencepostClient::connect(url.clone()).await.unwrap();
        let mut load = JoinSet::new();
        for _ in 0..SESSIONS {
            load.spawn(transact(connect().await, 60_000.0 * share / SESSIONS as f64));
        }
        measure("transactions", load).await;
        let (mut load, mut rpc) = (JoinSet::new(), connect().await);
        for number in 1..=(6000.0 * share) as usize {
            load.spawn(follow(rpc.clone(), if number % 6 == 0 { "hot" } else { "quiet" }));
            if number % FEEDS_A_CONNECTION == 0 {
                rpc = connect().await;
            }
        }
        measure("feed events", load).await;
    });
}

fn serve() -> Server {
    let server = Server::bind(([127, 0, 0, 1], 0).into(), Budgets::MOST).unwrap();
    engine::Scripted::behind(&server, server.address().to_string());
    server
}

async fn measure(what: &str, mut load: JoinSet<()>) {
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (began, done, cpu) = (Instant::now(), DONE.load(Relaxed), node_cpu());
    tokio::time::sleep(Duration::from_secs(4)).await;
    let (done, cpu) = ((DONE.load(Relaxed) - done) as f64, node_cpu() - cpu);
    assert!(load.try_join_next().is_none(), "a client failed");
    let (rate, each_us) = (done / began.elapsed().as_secs_f64(), cpu.as_secs_f64() * 1e6 / done);
    load.shutdown().await;
    println!("{what}: {rate:.0} a second, {each_us:.1} µs of the node's CPU each");
}

fn node_cpu() -> Duration {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let nanoseconds = threads.filter_map(|thread| {
        let read = |name| fs::read_to_string(thread.join(name)).ok();
        read("comm").filter(|name| name.trim() == NODE_THREAD)?;
        read("schedstat")?.split(' ').next()?.parse::<u64>().ok()
    });
    Duration::from_nanos(nanoseconds.sum())
}

/// Begins transactions at a steady rate. Each reads five pages, and changes bytes in three.
async fn transact(mut rpc: FencepostClient<Channel>, per_s: f64) {
    let (queue, queued) = mpsc::unbounded();
    let batches = queued.ready_chunks(1024).map(|calls| proto::Calls { calls });
    let mut answers = rpc.session(batches).await.unwrap().into_inner();
    let send =
        |number, kind| queue.unbounded_send(proto::Call { number, kind: Some(kind) }).unwrap();
    let (volume, pages) = ("quiet", Vec::from_iter(0..5));
    let begin = proto::Begin {
        volume: volume.into(),
        pages: pages.clone(),
        turn_ms: 0,
        ..Default::default()
    };
    let commit = proto::CommitRequest {
        volume: volume.into(),
        id: "0123456789012345678901".into(),
        reads: Some(proto::Reads { pages, runs: Vec::new() }),
        writes: engine::sale().into_iter().map(Into::into).collect(),
        ..Default::default()
    };
    let (mut due, mut number) = (tokio::time::interval(Duration::from_secs_f64(1.0 / per_s)), 0);
    loop {
        tokio::select! {
            _ = due.tick() => {
                number += 2;
                send(number, Kind::Begin(begin.clone()));
            }
            batch = answers.message() => for answer in batch.unwrap().unwrap().answers {
                match answer.kind.unwrap() {
                    answer::Kind::Attempt(_) => {
                        let (attempt, kind) = (answer.number, Some(finish::Kind::Commit(commit.clone())));
                        send(attempt + 1, Kind::Finish(proto::Finish { attempt, kind, ..Default::default() }));
                    }
                    answer::Kind::Commit(_) => _ = DONE.fetch_add(1, Relaxed),
                    other => panic!("{other:?}"),
                }
            },
        }
    }
}

async fn follow(mut rpc: FencepostClient<Channel>, volume: &str) {
    let cursors =
        vec![proto::Cursor { volume: volume.into(), after: Some(0), ..Default::default() }];
    let request = proto::FollowRequest {
        cursors,
        detail: proto::Detail::Changes.into(),
        ..Default::default()
    };
    let mut feed = rpc.follow(request).await.unwrap().into_inner();
    while let Some(message) = feed.message().await.unwrap() {
        DONE.fetch_add(message.events.len() as u64, Relaxed);
    }
}
