//! Imports and commands wait out a node's refusals, for as long as their timeout.

use std::process::{Output, Stdio};

use fencepost::{ErrorKind, Head};
use fencepost_dbfile::SQLITE_VERSION;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use tokio::{io::AsyncWriteExt, net::TcpListener, process::Command, time::Instant};
use tokio_util::io::StreamReader;

use super::wire::{State, Wire};
use super::*;

/// More uploads than a node ever has room for.
const CROWD: u8 = 72;
const PAGES: u32 = 300;

/// Runs the command with `input` in a pipe.
async fn command(node: &str, args: &[&str], input: &[u8]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_fencepost"));
    command.args(args).args(["--node", node]).stdin(Stdio::piped());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input).await.unwrap();
    child.wait_with_output().await.unwrap()
}

fn content(shop: u8) -> Bytes {
    Vec::from_iter((0..PAGES).map(|page| filled(shop.wrapping_add(page as u8)))).concat().into()
}

#[tokio::test]
async fn imports_wait_for_room_and_lose_nothing_of_a_source_that_is_read_once() {
    // Made once, as the client's connections need this thread to answer pings.
    let contents = Vec::from_iter((0..=CROWD).map(content));
    let content = |shop: u8| contents[usize::from(shop)].clone();
    let cluster = start(StoreKind::Memory, 1).await;
    let (client, url) = (client(&cluster, 0), cluster.node(0).url());
    let (release, released) = tokio::sync::watch::channel(false);
    // Each that is let in stops before its last page, and so keeps its room.
    let crowd = join_all((0..CROWD).map(async |shop| {
        let open = || {
            let (mut start, mut released) = (content(shop), released.clone());
            let last = start.split_off(start.len() - PAGE_BYTES);
            let last = async move { released.wait_for(|it| *it).await.map(|_| last) };
            let pieces = stream::iter([Ok(start)]).chain(stream::once(last));
            StreamReader::new(Box::pin(pieces.map_err(std::io::Error::other)))
        };
        // A checked import needs less room, as the command's does, so those take up what is left.
        let name = format!("shop-{shop}");
        match shop % 2 {
            0 => client.import(&name, PAGES, open()).await,
            _ => client.import_checked(&name, Head::default(), PAGES, open, SQLITE_VERSION).await,
        }
    }));
    let latecomers = async {
        let (hasty, page) = (impatient(&url), filled(1));
        let is_full = async || {
            let before = hasty.latest("hasty").await.unwrap_or_default();
            let import = hasty.import_checked("hasty", before, 1, || &page[..], SQLITE_VERSION);
            import.await.is_err_and(|error| error.code() == "overloaded")
        };
        until(is_full).await;
        let (name, content) = (format!("shop-{CROWD}"), content(CROWD));
        let args = ["import", &name, "-"];
        let release = async {
            until(is_full).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            release.send_replace(true)
        };
        tokio::join!(command(&url, &args, &content), release).0
    };
    let (imports, piped) = tokio::join!(crowd, latecomers);
    let failures = Vec::from_iter(imports.into_iter().filter_map(Result::err));
    assert!(piped.status.success() && failures.is_empty(), "{piped:?} {failures:?}");
    for shop in 0..=CROWD {
        let snapshot = client.snapshot(&format!("shop-{shop}"), At::Head).await.unwrap();
        assert_eq!(snapshot.lsn(), Lsn(1));
        assert!(snapshot.export().try_concat().await.unwrap().concat() == content(shop));
    }
}

#[tokio::test]
async fn an_import_whose_end_never_arrives_is_sent_again() {
    let cluster = start(StoreKind::Memory, 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    let importer = Client::new(&format!("{},{}", wire.url, cluster.node(0).url())).unwrap();
    let pages = stream::iter([5, 6]).map(|byte| {
        wire.set(State::Frozen);
        std::io::Result::Ok(filled(byte))
    });
    assert_eq!(importer.import("v", 2, StreamReader::new(pages)).await.unwrap(), Lsn(1));
    let (head, pages) = client(&cluster, 0).read("v", At::Head, &[0, 1]).await.unwrap();
    assert!(head.lsn == Lsn(1) && pages == [filled(5), filled(6)]);
}

#[tokio::test]
async fn a_commit_may_take_longer_on_its_link_than_a_node_takes_to_answer() {
    let cluster = start(StoreKind::Memory, 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    wire.set(State::Slow);
    let options = fencepost::Options { timeout: PATIENCE, ..Default::default() };
    let [plain, till] = [(); 2].map(|()| Client::with_options(&wire.url, options.clone()).unwrap());
    // Each connection carries ten pages a second.
    let pages = 0..125;
    let commit = fencepost::Commit::new("plain", Lsn(0)).unwrap();
    let commit = pages.clone().fold(commit, |commit, page| commit.write(page, filled(1)));
    let sale = till
        .transact("shop", async |tx| pages.clone().try_for_each(|page| tx.write(page, filled(1))));
    let (committed, sold) = tokio::join!(plain.commit(commit), sale);
    assert_eq!((committed.unwrap(), sold.unwrap().lsn), (Lsn(1), Lsn(1)));
    assert_eq!(wire.connections(), 2, "a commit was sent again");
}

#[tokio::test]
async fn a_command_that_is_always_refused_fails_only_near_its_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let refuse = async || {
        let status = fencepost_proto::status_of(ErrorKind::Overloaded("no room here".into()));
        status.into_http::<axum::body::Body>()
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse)).into_future());
    let run = async |line: &str| {
        let (began, line) = (Instant::now(), format!("{line} --timeout 5"));
        let input = if line.starts_with("write") { filled(1) } else { Bytes::new() };
        let output = command(&url, &Vec::from_iter(line.split(' ')), &input).await;
        assert!(String::from_utf8_lossy(&output.stderr).contains("no room here"), "{output:?}");
        // The longest pause is a second.
        assert!(began.elapsed() >= Duration::from_secs(4), "{line} gave up early");
    };
    let lines = ["write v 0 -", "import v -", "export v -", "restore v --lsn 1", "delete v"];
    patiently(join_all(lines.map(run))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sales_wait_out_an_outage_but_not_past_their_timeout() {
    use fencepost_cluster::{Fault, FaultKind};
    const SALES: i64 = 3000;
    let cluster = start(StoreKind::Memory, 1).await;
    let options = fencepost::Options { timeout: PATIENCE, ..Default::default() };
    let client = Client::with_options(&cluster.node(0).url(), options).unwrap();
    let hasty = impatient(&cluster.node(0).url());
    tokio::join!(bump(&client, "shop", 0), bump(&hasty, "kiosk", 0));
    cluster.control().set_faults(&[Fault::new(FaultKind::Hang)]).await.unwrap();
    let outage = async {
        // Timers of one process ring in order, however slow the machine is.
        let sale = hasty.transact("kiosk", async |tx| add(tx, 0, 1).await);
        let outcome = tokio::time::timeout(Duration::from_millis(3500), sale).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.control().set_faults(&[]).await.unwrap();
        outcome
    };
    let (_, outcome) = tokio::join!(join_all((0..SALES).map(|_| bump(&client, "shop", 1))), outage);
    assert!(outcome.expect("it outlived its 2 s").unwrap_err().kind().is_transient());
    assert_eq!(stock(&client, "shop").await, SALES);
}

#[tokio::test]
async fn chained_sales_of_one_page_run_without_a_round_trip_between_them() {
    let cluster = start(StoreKind::Memory, 1).await;
    let round_trip = Duration::from_millis(20);
    let distance =
        fencepost_cluster::Distance::start(cluster.node(0).advertised(), round_trip).unwrap();
    let till = Client::new(&format!("http://{}", distance.address())).unwrap();
    let sell = async |_| {
        let sale = till.transact("shop", async |tx| add(tx, 0, 1).await.map(|_| Instant::now()));
        sale.await.map(|sold| (sold.lsn, sold.value)).unwrap()
    };
    // On a busy machine, a round's turns may all lapse.
    let sold = std::cell::Cell::new(0);
    until(async || {
        let mut sales = join_all((0..48).map(sell)).await;
        sales.sort();
        sold.set(sold.get() + 48);
        sales.windows(2).any(|pair| pair[1].1 - pair[0].1 < round_trip / 2)
    })
    .await;
    assert_eq!(stock(&till, "shop").await, sold.get());
}

#[tokio::test]
async fn slow_sales_of_one_page_are_not_chained_and_so_seldom_run_again() {
    let cluster = start(StoreKind::Memory, 1).await;
    let till = Client::new(&cluster.node(0).url()).unwrap();
    let sell = async |_| {
        let sale = till.transact("shop", async |tx| {
            add(tx, 0, 1).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
            Ok::<_, fencepost::Error>(())
        });
        sale.await.unwrap().attempts
    };
    sell(0).await;
    // Each may lose its first run, and then has a seat to itself.
    let runs: u32 = join_all((0..24).map(sell)).await.into_iter().sum();
    assert!(runs < 3 * 24, "{runs} runs");
    assert_eq!(stock(&till, "shop").await, 25);
}

/// A busy machine makes the round trip as long. See journal/bugs/backlog-fails-its-sales.md.
#[tokio::test]
async fn a_backlog_on_one_page_outruns_a_hot_shop_although_round_trips_are_long() {
    let cluster = start(StoreKind::Memory, 1).await;
    let round_trip = Duration::from_millis(10);
    let distance =
        fencepost_cluster::Distance::start(cluster.node(0).advertised(), round_trip).unwrap();
    let till = Client::new(&format!("http://{}", distance.address())).unwrap();
    bump(&till, "shop", 1).await;
    let began = Instant::now();
    join_all((0..100).map(|_| bump(&till, "shop", 1))).await;
    let per_s = 100.0 / began.elapsed().as_secs_f64();
    assert_eq!(stock(&till, "shop").await, 101);
    assert!(per_s > 300.0, "the known miss: {per_s:.0} sales a second");
}
