//! `transact`, and the attempts under it.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use fencepost::{Commit, Detail, Error, ErrorKind, Follow, Outcome, Retry};
use futures::future::join_all;
use tokio::sync::Barrier;

use super::wire::Wire;
use super::*;

on_both_stores!(two_tills_with_identical_pages, many_writers_keep_exact_totals);

async fn two_tills_with_identical_pages(store: StoreKind) {
    let cluster = start(store, 2).await;
    let tills = [client(&cluster, 0), client(&cluster, 1)];
    let base = bump(&tills[0], "shop", 10).await;
    assert_eq!(stock(&tills[1], "shop").await, 10);
    let both_have_read = Barrier::new(2);
    let sales = tills.iter().map(async |till| {
        let first_run = AtomicBool::new(true);
        let sell = async |tx: &mut Transaction| {
            let left = add(tx, 0, -1).await;
            if first_run.swap(false, Relaxed) {
                both_have_read.wait().await;
            }
            left
        };
        till.transact("shop", sell).await.unwrap()
    });
    let mut sales = patiently(join_all(sales)).await;
    sales.sort_by_key(|sale| sale.lsn);
    assert_eq!(
        [(sales[0].value, sales[0].lsn), (sales[1].value, sales[1].lsn)],
        [(9, base.next()), (8, Lsn(3))]
    );
    assert!(sales[1].attempts > 1);
    assert_eq!(stock(&tills[0], "shop").await, 8);
}

async fn many_writers_keep_exact_totals(store: StoreKind) {
    let cluster = start(store, 3).await;
    let clients = [0, 1, 2].map(|node| client(&cluster, node));
    let writers = (0..24).map(|writer| {
        let client = clients[writer % 3].clone();
        tokio::spawn(async move {
            let mut seen = Vec::new();
            for _ in 0..10 {
                let sale = client.transact("shop", async |tx| add(tx, 0, 1).await).await.unwrap();
                seen.push((sale.lsn, sale.value));
            }
            seen
        })
    });
    let mut seen: Vec<_> =
        patiently(join_all(writers)).await.into_iter().flat_map(Result::unwrap).collect();
    seen.sort();
    assert_eq!(seen, (1..=240).map(|n| (Lsn(n), n as i64)).collect::<Vec<_>>());
    assert_eq!(stock(&clients[0], "shop").await, 240);
}

/// Runs `slow` while writers on two nodes change page 0 without pause, and counts their commits.
async fn against_a_stream<T>(cluster: &Cluster, slow: impl Future<Output = T>) -> (T, i64) {
    let (done, commits) = (&AtomicBool::new(false), &AtomicU32::new(0));
    let writers = (0..6).map(async |writer| {
        let client = client(cluster, writer);
        while !done.load(Relaxed) {
            bump(&client, "shop", 1).await;
            commits.fetch_add(1, Relaxed);
        }
    });
    let slow = async {
        until(async || commits.load(Relaxed) > 10).await;
        let result = slow.await;
        done.store(true, Relaxed);
        result
    };
    let (_, result) = patiently(async { tokio::join!(join_all(writers), slow) }).await;
    (result, commits.load(Relaxed).into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_loser_that_chases_the_head_finishes() {
    let cluster = start(StoreKind::Memory, 2).await;
    let client = client(&cluster, 1);
    let slow = client.transact("shop", async |tx| {
        add(tx, 0, 1_000_000).await?;
        tokio::time::sleep(Duration::from_millis(700)).await;
        Ok::<_, Error>(())
    });
    let (slow, others) = against_a_stream(&cluster, slow).await;
    assert!((2..=5).contains(&slow.unwrap().attempts));
    assert_eq!(stock(&client, "shop").await, 1_000_000 + others);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_transaction_finishes_among_small_ones() {
    let cluster = start(StoreKind::Memory, 2).await;
    let client = client(&cluster, 1);
    let mut total = 0;
    // One travels in a message, and the other must be streamed.
    for (fill, page_count) in [(1, 1_000), (2, 10_000)] {
        let large = client.transact("shop", async |tx| {
            tx.read_many(&Vec::from_iter(0..page_count)).await?;
            add(tx, 0, 1_000_000).await?;
            (1..page_count).try_for_each(|page| tx.write(page, filled(fill)))
        });
        let (large, others) = against_a_stream(&cluster, large).await;
        let at = At::Lsn(large.unwrap().lsn);
        assert_eq!(
            client.read("shop", at, &[1, page_count - 1]).await.unwrap().1,
            [filled(fill), filled(fill)]
        );
        total += 1_000_000 + others;
        assert_eq!(stock(&client, "shop").await, total);
    }
}

#[tokio::test]
async fn a_transaction_sees_its_own_writes_and_sends_only_changes() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let fill =
        (0..4).fold(Commit::new("v", Lsn(0)).unwrap(), |fill, page| fill.write(page, filled(7)));
    client.commit(fill).await.unwrap();
    let mut feed =
        client.follow(Follow::new().volume("v", None).detail(Detail::Changes)).await.unwrap();
    let done = client.transact("v", async |tx| {
        let mut page = tx.read(0).await?.to_vec();
        page[100..103].copy_from_slice(b"new");
        tx.write(0, page.clone())?;
        assert_eq!(tx.read(0).await?, page);
        tx.patch(1, 4094, b"up")?;
        assert_eq!(&tx.read(1).await?[4093..], b"\x07up");
        assert_eq!(tx.read(9).await?, filled(0));
        tx.resize(2)?;
        tx.resize(3)?;
        assert_eq!((tx.page_count().await?, tx.read(2).await?), (3, filled(0)));
        tx.note("tidy");
        Ok::<_, Error>(tx.id().to_string())
    });
    let (done, event) = (done.await.unwrap(), next(&mut feed).await);
    assert_eq!((event.head.lsn, event.id, &event.note[..]), (done.lsn, done.value, "tidy"));
    let spans: Vec<_> = event.writes.iter().map(|write| (write.page, write.span())).collect();
    assert_eq!(spans, [(0, 100..103), (1, 4094..4096), (2, 0..4096)]);
    assert_eq!(event.head.page_count, 3);
}

#[tokio::test]
async fn appends_that_look_at_the_size_do_not_collide() {
    let cluster = start(StoreKind::Memory, 2).await;
    let appends = (1..=8).map(async |writer| {
        let append = async |tx: &mut Transaction| {
            // The gap means that only the size, and no written page, is shared with the others.
            let page = tx.page_count().await? + writer;
            tx.write(page, filled(1))
        };
        client(&cluster, writer as usize).transact("v", append).await.unwrap();
    });
    patiently(join_all(appends)).await;
    assert_eq!(client(&cluster, 0).head("v").await.unwrap().page_count, (2..=9).sum::<u32>());
}

#[derive(Debug, PartialEq)]
enum SaleError {
    SoldOut,
    Store(ErrorKind),
}

impl From<Error> for SaleError {
    fn from(error: Error) -> Self {
        Self::Store(error.into_kind())
    }
}

#[tokio::test]
async fn a_result_without_writes_is_never_stale() {
    let cluster = start(StoreKind::Memory, 2).await;
    let (writer, reader) = (client(&cluster, 0), client(&cluster, 1));
    for round in 1..=30 {
        let lsn = bump(&writer, "shop", 1).await;
        let seen = reader.transact("shop", async |tx| tx.read(0).await).await.unwrap();
        assert_eq!((number(&seen.value), seen.lsn), (2 * round - 1, lsn));
        bump(&writer, "shop", 1).await;
        let failed = reader.transact("shop", async |tx| {
            let left = add(tx, 0, 0).await?;
            if left == 2 * round { Err(SaleError::SoldOut) } else { Ok(left) }
        });
        assert_eq!(failed.await.unwrap_err(), SaleError::SoldOut);
    }
    assert_eq!(reader.head("shop").await.unwrap().lsn, Lsn(60));
}

#[tokio::test]
async fn attempts_conflict_or_go_again() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    bump(&client, "v", 1).await;
    let change = || Commit::new("v", Lsn(0)).unwrap().reads([0]).write(0, filled(9));
    let first = client.begin("v", &[0], None).await.unwrap();
    let second = client.begin("v", &[], None).await.unwrap();
    let head = bump(&client, "v", 1).await;
    let refused = first.commit(change(), None).await.err().unwrap();
    assert_eq!(refused.kind(), &ErrorKind::Conflict { head });
    let retry = Retry { turn: Duration::from_secs(1), pages: vec![0] };
    let Outcome::Again(mut again) = second.commit(change(), Some(retry)).await.unwrap() else {
        panic!("a stale attempt was accepted");
    };
    assert_eq!(number(&again.read(&[0]).await.unwrap()[0]), 2);
    assert!(matches!(again.commit(change(), None).await.unwrap(), Outcome::Done(Lsn(3))));
}

#[tokio::test]
async fn a_dropped_attempt_gives_up_its_turn() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let turn = Some(Duration::from_secs(3600));
    // If each turn had to lapse, this would not end.
    patiently(async {
        for _ in 0..100 {
            let held = client.begin("v", &[], turn).await.unwrap();
            let waiting =
                tokio::time::timeout(Duration::from_millis(1), client.begin("v", &[], turn));
            drop((waiting.await, held));
        }
    })
    .await;
    assert_eq!(bump(&client, "v", 1).await, Lsn(1));
}

#[tokio::test]
async fn a_waiter_keeps_its_place_for_longer_than_one_request() {
    let cluster = start(StoreKind::Memory, 1).await;
    let (client, turn) = (client(&cluster, 0), Duration::from_secs(60));
    let held = client.wait_for_turn("v", &[], turn).await.unwrap();
    let order = std::sync::Mutex::new(Vec::new());
    let wait = async |name, from| {
        tokio::time::sleep(from).await;
        let _attempt = client.wait_for_turn("v", &[], turn).await.unwrap();
        order.lock().unwrap().push(name);
    };
    // By then the first has had to ask again, and the second has not.
    let release = async {
        tokio::time::sleep(fencepost::limits::REQUEST_TIME_MAX + Duration::from_secs(1)).await;
        drop(held);
    };
    tokio::join!(wait("first", Duration::ZERO), wait("second", Duration::from_secs(4)), release);
    assert_eq!(*order.lock().unwrap(), ["first", "second"]);
}

#[tokio::test]
async fn bad_input_is_refused_and_changes_nothing() {
    let cluster = start(StoreKind::Memory, 1).await;
    let client = client(&cluster, 0);
    let code = async |volume, step: fn(&mut Transaction) -> fencepost::Result<()>| {
        client.transact(volume, async |tx| step(tx)).await.unwrap_err().code()
    };
    assert_eq!(code("no/slash", |tx| tx.write(0, filled(1))).await, "invalid");
    assert_eq!(code("v", |tx| tx.write(0, "short")).await, "invalid");
    assert_eq!(code("v", |tx| tx.patch(0, 4095, b"ab")).await, "invalid");
    assert_eq!(code("v", |tx| tx.patch(0, 1 << 16, b"ab")).await, "invalid");
    assert_eq!(code("v", |tx| tx.write(8_388_608, filled(1))).await, "too_large");
    assert_eq!(code("v", |tx| tx.resize(8_388_609)).await, "too_large");
    let commit = || Commit::new("v", Lsn(0)).unwrap();
    assert_eq!(client.commit(commit().write(0, "short")).await.unwrap_err().code(), "invalid");
    assert_eq!(
        client.commit(commit().note("n".repeat(1025))).await.unwrap_err().code(),
        "too_large"
    );
    assert_eq!(client.head("v").await.unwrap_err().code(), "no_such_volume");
}

#[tokio::test]
async fn a_backlog_on_one_page_costs_each_writer_a_few_pages() {
    const WRITERS: usize = 200;
    let cluster = start(StoreKind::Memory, 1).await;
    let wire = Wire::to(cluster.node(0)).await;
    let client = Client::new(&wire.url).unwrap();
    bump(&client, "shop", 0).await;
    let sales = (0..WRITERS).map(|_| {
        client.transact("shop", async |tx| {
            let sum = add(tx, 0, 1).await?;
            tx.patch(0, 8, &[sum as u8; 2000])
        })
    });
    futures::future::try_join_all(sales).await.unwrap();
    assert_eq!(stock(&client, "shop").await, WRITERS as i64);
    assert!(wire.answered_bytes() < WRITERS * 5 * PAGE_BYTES, "{}", wire.answered_bytes());
}
