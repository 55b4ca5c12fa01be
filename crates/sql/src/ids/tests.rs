//! Searches in made-up histories, which are too long for a test to commit.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use fencepost_core::{Base, Checksum, Page, PageNo, PageSet, Proposal, VolumeName};
use fencepost_core::{Changes, Write, Writes, zero_page};
use fencepost_service::{CommitsSince, Outcome};
use futures::future::join_all;

use super::*;
use crate::{source::Source, sqlite::memory::node_bytes};

const HEAD: u64 = 200_000;

/// Each commit's id has the LSN before it as its base, and its own as its nonce.
#[derive(Clone, Default)]
struct Shop {
    /// Another value gives other checksums and nonces.
    version: u8,
    oldest: u64,
    damaged: Range<u64>,
    commits_read: Arc<AtomicU64>,
}

fn id(base: u64, nonce: u64) -> Id {
    Id::parse(&Id::spell(Lsn(base), nonce.into())).unwrap()
}

impl Shop {
    fn state(&self, lsn: u64) -> Head {
        Head { lsn: Lsn(lsn), checksum: Checksum([self.version; 16]), ..Head::default() }
    }

    async fn find(&self, ids: &Ids, base: u64, nonce: u64, reads_max: u64) -> Found {
        ids.find_saved(self, self.state(HEAD), &id(base, nonce), reads_max).await.unwrap()
    }

    /// Sends it again until the node has an answer, without ever waiting for a read.
    async fn insist(&self, ids: &Ids, base: u64, nonce: u64) -> Found {
        for _ in 0..10_000 {
            match self.find(ids, base, nonce, 0).await {
                Found::NotYet => tokio::task::yield_now().await,
                found => return found,
            }
        }
        panic!("the search makes no progress");
    }
}

#[async_trait]
impl History for Shop {
    fn volume(&self) -> &VolumeName {
        static NAME: LazyLock<VolumeName> = LazyLock::new(|| "shop".parse().unwrap());
        &NAME
    }

    async fn has(&self, state: Head) -> Result<bool> {
        Ok(state == self.state(state.lsn.0) && state.lsn.0 >= self.oldest)
    }

    async fn run(&self, after: Lsn, upto: Lsn) -> Result<Vec<(Head, Attributes)>> {
        tokio::task::yield_now().await;
        let lsns = after.0 + 1..=upto.0;
        if after.0 < self.oldest {
            return Err(Error::Expired { oldest: Lsn(self.oldest) });
        }
        if lsns.clone().any(|lsn| self.damaged.contains(&lsn)) {
            return Err(Error::damaged("a block", "its checksum differs"));
        }
        self.commits_read.fetch_add(upto.since(after), Relaxed);
        let id = |lsn| id(lsn - 1, lsn + HEAD * u64::from(self.version)).text;
        let commit = |lsn| (self.state(lsn), Attributes::default().and_transaction(&id(lsn)));
        Ok(lsns.map(commit).collect())
    }
}

#[tokio::test]
async fn an_id_is_found_however_late_it_is_sent_again() {
    let (ids, shop) = (Ids::start(), Shop::default());
    // This fills a search, so the others need more.
    assert_eq!(shop.insist(&ids, 130_000, 0).await, Found::Nothing);
    for lsn in [190_000, HEAD, 130_001, 100_000, 1] {
        assert_eq!(shop.insist(&ids, lsn - 1, lsn).await, Found::Durable(Lsn(lsn)));
    }
    assert_eq!(shop.insist(&ids, 0, 0).await, Found::Nothing);
}

#[tokio::test]
async fn the_sales_of_a_till_that_was_offline_share_one_pass() {
    let (ids, shop) = (Ids::start(), Shop::default());
    let sales = (0..500).map(|sale| shop.find(&ids, 1000, HEAD + sale, u64::MAX));
    assert!(join_all(sales).await.iter().all(|found| *found == Found::Nothing));
    assert_eq!(shop.find(&ids, 1000, 0, 0).await, Found::Nothing);
    assert_eq!(shop.commits_read.load(Relaxed), HEAD);
}

#[tokio::test]
async fn ids_with_many_old_bases_share_passes_in_either_order() {
    let rising = Vec::from_iter((0..HEAD).step_by(500));
    for bases in [rising.iter().rev().copied().collect(), rising] {
        let (ids, shop) = (Ids::start(), Shop::default());
        for base in bases {
            assert_eq!(shop.find(&ids, base, 0, u64::MAX).await, Found::Nothing);
        }
        // A pass for each would read 200 times the history.
        assert!(shop.commits_read.load(Relaxed) <= 10 * HEAD, "{:?}", shop.commits_read);
    }
}

#[tokio::test]
async fn only_ids_that_a_lost_commit_may_have_are_in_doubt() {
    let expired = Shop { oldest: 190_000, ..Shop::default() };
    let damaged = Shop { damaged: 189_000..190_001, ..Shop::default() };
    for shop in [&expired, &damaged] {
        let ids = Ids::start();
        assert_eq!(shop.insist(&ids, 190_000, 0).await, Found::Nothing);
        for base in [189_999, 180_000] {
            assert_eq!(shop.insist(&ids, base, 0).await, Found::Unreadable);
        }
    }
    let ids = Ids::start();
    assert_eq!(damaged.insist(&ids, 188_998, 188_999).await, Found::Durable(Lsn(188_999)));
    assert_eq!(damaged.insist(&ids, 188_998, 0).await, Found::Unreadable);
    let mended = Shop::default();
    assert_eq!(mended.find(&ids, 188_998, 0, u64::MAX).await, Found::Nothing);
}

#[tokio::test]
async fn a_search_of_another_history_gives_no_answer() {
    let (ids, shop, last) = (Ids::start(), Shop::default(), HEAD - 1);
    assert_eq!(shop.insist(&ids, last, HEAD).await, Found::Durable(Lsn(HEAD)));
    let put_back = Shop { version: 1, ..shop };
    assert_eq!(put_back.insist(&ids, last, HEAD).await, Found::Nothing);
    assert_eq!(put_back.insist(&ids, last, 2 * HEAD).await, Found::Durable(Lsn(HEAD)));
}

/// A turn on a tip whose one commit was unsaved when it was granted. It is asked for nothing else.
struct TurnOn(Arc<Commit>);

#[async_trait]
impl Transaction for TurnOn {
    async fn commits_since(&self, _: Have) -> Result<CommitsSince> {
        Ok(CommitsSince { commits: vec![self.0.clone()], ..Default::default() })
    }

    fn base(&self) -> Base {
        unreachable!()
    }

    fn page_count(&self) -> u32 {
        unreachable!()
    }

    async fn wait_for_turn(
        self: Box<Self>,
        _: Duration,
        _: NonZeroU64,
    ) -> Result<Box<dyn Transaction>> {
        unreachable!()
    }

    async fn read(&self, _: &[PageNo]) -> Result<Vec<Page>> {
        unreachable!()
    }

    async fn commit(self: Box<Self>, _: Proposal, _: Option<Duration>) -> Result<Outcome> {
        unreachable!()
    }

    async fn confirm(self: Box<Self>, _: PageSet, _: Option<Duration>) -> Result<Outcome> {
        unreachable!()
    }
}

#[tokio::test]
async fn an_unsaved_id_does_not_count_as_saved_because_another_sale_reached_its_state() {
    let (shop, lost) = (Shop::default(), id(0, 7));
    let turn = TurnOn(Arc::new(Commit {
        head: shop.state(1),
        page_count_before: 0,
        id: "lost".parse().unwrap(),
        digest: 0,
        attributes: Attributes::default().and_transaction(&lost.text),
        changes: Default::default(),
    }));
    let found = Ids::start().find(&shop, &turn, &lost, u64::MAX).await.unwrap();
    assert_eq!(found, Found::Provisional(Lsn(1)));
}

#[tokio::test]
async fn the_commits_under_a_turn_count_until_it_ends() {
    const MIB: usize = 1 << 20;
    let writes = Vec::from_iter((0..2048).map(|page| Write::whole(page, zero_page())));
    let turn = TurnOn(Arc::new(Commit {
        head: Shop::default().state(1),
        page_count_before: 0,
        id: "large".parse().unwrap(),
        digest: 0,
        attributes: Attributes::default(),
        changes: Changes::Inline(Writes::pack(writes.iter().map(Write::borrowed)).unwrap()),
    }));
    let source = Source::in_turn(Box::new(turn)).await.unwrap();
    assert!(node_bytes() > 8 * MIB, "they do not count");
    let _sent = source.turn.unwrap().into_transaction();
    // The count is the whole process's, so it also has the searches of tests that are still running.
    let others_have_ended = async {
        while node_bytes() >= 8 * MIB {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let fell = tokio::time::timeout(Duration::from_secs(120), others_have_ended).await;
    assert!(fell.is_ok(), "each sale on its way would count all those before it");
}
