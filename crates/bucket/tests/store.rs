//! The policy for failed and late requests, on virtual time.

use std::{collections::VecDeque, future::pending, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, MemoryBucket, Object, Pace, Race, Store, SystemHost,
    Urgency, Version,
};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// What becomes of one put.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Fails,
    LandsAndFails,
    Hangs,
    LandsAndHangs,
    /// A 409 that stores nothing.
    Contended,
    /// A 412 for a race that nobody has won.
    Outraced,
    Denied,
    Throttled,
    Slow,
}

/// The time that a read of a range takes.
const RANGE_TIME: Duration = Duration::from_millis(20);

/// Puts meet these fates in order, and then work.
struct Scripted(MemoryBucket, Mutex<VecDeque<Fate>>);

#[async_trait]
impl Bucket for Scripted {
    async fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        if part.is_some() {
            sleep(RANGE_TIME).await;
        }
        self.0.get(key, part).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        let (fate, put) = (self.1.lock().pop_front(), self.0.put(key, bytes, when));
        let failure = Err(BucketError::Failed("500".into()));
        match fate {
            None => put.await,
            Some(Fate::Fails) => failure,
            Some(Fate::LandsAndFails) => (put.await, failure).1,
            Some(Fate::Hangs) => pending().await,
            Some(Fate::LandsAndHangs) => (put.await, pending().await).1,
            Some(Fate::Contended) => Err(BucketError::Contended),
            Some(Fate::Outraced) => Err(BucketError::Condition),
            Some(Fate::Denied) => Err(BucketError::Denied("403".into())),
            Some(Fate::Throttled) => Err(BucketError::Throttled("503".into())),
            Some(Fate::Slow) => (sleep(Duration::from_millis(600)).await, put.await).1,
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        if folder.starts_with("lost") {
            return pending().await;
        }
        self.0.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.0.delete(keys).await
    }
}

fn store(fates: &[Fate]) -> (Store, Arc<Scripted>) {
    let bucket = Arc::new(Scripted(MemoryBucket::default(), Mutex::new(fates.to_vec().into())));
    (Store::new(bucket.clone(), SystemHost::shared()), bucket)
}

#[tokio::test(start_paused = true)]
async fn a_put_knows_whether_it_won_whatever_became_of_its_first_attempts() {
    use Fate::*;
    let fates = [Fails, LandsAndFails, Hangs, LandsAndHangs, Contended, Outraced, Throttled, Slow];
    for script in fates.iter().flat_map(|first| fates.map(|second| [*first, second])) {
        let (store, bucket) = store(&script);
        let race = store.create("key", "ours".into()).await.unwrap();
        let Race::Won(first) = race else { panic!("{script:?} lost to itself") };

        *bucket.1.lock() = script.into();
        let race = store.put("key", "next".into(), Condition::Is(first.clone())).await.unwrap();
        let stored = store.get("key").await.unwrap().unwrap();
        assert_eq!((race, &stored.bytes[..]), (Race::Won(stored.version.clone()), &b"next"[..]));

        for outdated in [Condition::Absent, Condition::Is(first)] {
            *bucket.1.lock() = script.into();
            let race = store.put("key", "late".into(), outdated).await.unwrap();
            assert_eq!(race, Race::Lost(stored.clone()), "{script:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_reported_in_time_after_few_requests() {
    for (fate, requests_max) in
        [(Fate::Fails, 20), (Fate::Throttled, 20), (Fate::Hangs, 10), (Fate::Denied, 1)]
    {
        let ((store, _), began) = (store(&[fate; 1000]), Instant::now());
        let error = store.create("key", "ours".into()).await.unwrap_err();
        assert_eq!(error.code(), "unavailable");
        assert!(began.elapsed() < fencepost_core::limits::REQUEST_TIME_MAX, "{fate:?}");
        assert!(store.counts().writes <= requests_max, "{fate:?}: {:?}", store.counts());
    }
}

#[tokio::test(start_paused = true)]
async fn one_late_request_is_repeated_and_a_crowd_of_them_is_not() {
    let ((alone, _), began) = (store(&[Fate::Slow]), Instant::now());
    alone.create("key", "ours".into()).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(300));

    let (crowd, _) = store(&[Fate::Slow; 3000]);
    let keys: Vec<_> = (0..1000).map(|number| number.to_string()).collect();
    let races = join_all(keys.iter().map(|key| crowd.create(key, "ours".into()))).await;
    assert!(races.iter().all(|race| matches!(race, Ok(Race::Won(_)))));
    assert!(crowd.counts().repeats <= 100, "{:?}", crowd.counts());
}

#[tokio::test(start_paused = true)]
async fn repeats_are_counted_by_their_cause() {
    use Fate::*;
    let (store, _) = store(&[Throttled, Throttled, Fails, Hangs]);
    store.create("key", "ours".into()).await.unwrap();
    let counts = store.counts();
    assert_eq!((counts.repeats, counts.repeats_throttled, counts.repeats_failed), (4, 2, 1));
}

#[tokio::test(start_paused = true)]
async fn a_large_put_is_not_repeated_for_being_slow() {
    let (store, _) = store(&[Fate::Slow; 3]);
    let race = store.create("key", vec![7; 8 << 20].into()).await;
    assert!(matches!(race, Ok(Race::Won(_))));
    assert_eq!(store.counts().repeats, 0);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_ranges_takes_turns_and_holds_up_nothing_else() {
    let ((store, _), began) = (store(&[]), Instant::now());
    store.create("key", "ours".into()).await.unwrap();
    let ranges = join_all((0..1000).map(|_| store.get_range("key", 1..3)));
    let others = async {
        sleep(RANGE_TIME / 2).await;
        assert_eq!(store.counts().reads, 160);
        store.create("slot", "ours".into()).await.unwrap();
        store.get("slot").await.unwrap().unwrap();
        assert!(began.elapsed() < RANGE_TIME);
    };
    let (ranges, ()) = tokio::join!(ranges, others);
    assert!(ranges.into_iter().all(|range| range.unwrap().unwrap() == "ur"));
    assert_eq!(store.counts().reads, 1001);
}

#[tokio::test(start_paused = true)]
async fn background_reads_leave_connections_for_a_clients_reads() {
    let ((store, _), began) = (store(&[]), Instant::now());
    let background = store.at_most(Urgency::Background);
    let crowd = join_all((0..1000).map(|_| background.get_range("key", 1..3)));
    let live = async {
        sleep(RANGE_TIME / 2).await;
        join_all((0..32).map(|_| store.get_range("key", 1..3))).await;
        assert!(began.elapsed() < RANGE_TIME * 2);
    };
    tokio::join!(crowd, live);
}

#[tokio::test(start_paused = true)]
async fn lost_listings_leave_connections_for_other_background_work() {
    let (store, _) = store(&[]);
    let listings = join_all((0..200).map(|_| store.list("lost/")));
    let others = async {
        sleep(RANGE_TIME).await;
        store.get_unhurried("key").await.unwrap();
        store.delete(&["key".into()]).await.unwrap();
    };
    tokio::select! {
        _ = listings => panic!("a lost listing has ended"),
        done = tokio::time::timeout(RANGE_TIME * 2, others) => done.expect("they wait for the listings"),
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_requests_share_one_budget_of_prompt_retries() {
    let (store, bucket) = store(&[Fate::Throttled; 10_000]);
    let keys: Vec<_> = (0..100).map(|number| number.to_string()).collect();
    let puts = join_all(keys.iter().map(|key| store.create(key, "ours".into())));
    let burst = async {
        sleep(Duration::from_millis(490)).await;
        let counts = store.counts();
        assert_eq!((counts.repeats, counts.throttled), (32, 132));
        assert!(store.is_throttled());
        bucket.1.lock().clear();
    };
    let (races, ()) = tokio::join!(puts, burst);
    assert!(races.iter().all(|race| matches!(race, Ok(Race::Won(_)))));

    // Those successes have filled the budget again.
    let began = Instant::now();
    bucket.1.lock().push_back(Fate::Throttled);
    store.create("key", "ours".into()).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(25));
    sleep(Duration::from_secs(2)).await;
    assert!(!store.is_throttled());
}

#[tokio::test(start_paused = true)]
async fn when_every_connection_hangs_new_ones_replace_them() {
    let ((store, bucket), began) = (store(&[Fate::Hangs; 10_000]), Instant::now());
    let keys: Vec<_> = (0..500).map(|number| number.to_string()).collect();
    let puts = join_all(keys.iter().map(|key| store.create(key, "ours".into())));
    let hang = async {
        sleep(Duration::from_millis(900)).await;
        assert_eq!(store.counts().writes, 192);
        bucket.1.lock().clear();
    };
    let (races, ()) = tokio::join!(puts, hang);
    assert!(races.iter().all(|race| matches!(race, Ok(Race::Won(_)))));
    assert!(began.elapsed() < Duration::from_millis(1100));
}

#[tokio::test(start_paused = true)]
async fn repeats_in_vain_are_few_however_many_other_requests_succeed() {
    let (store, _) = store(&[Fate::Hangs; 10_000]);
    let work = async |number: u64| {
        sleep(Duration::from_millis(number * 100)).await;
        join_all((0..10).map(|_| store.get("key"))).await;
        store.create(&number.to_string(), "ours".into()).await.unwrap_err();
    };
    join_all((0..100).map(work)).await;
    // The 32 saved up, one for 20 successes, and four for each of the 16 seconds.
    assert!(store.counts().repeats <= 32 + 50 + 66, "{:?}", store.counts());
}

#[tokio::test(start_paused = true)]
async fn repeats_that_help_are_never_short() {
    let (store, bucket) = store(&[]);
    for number in 0..200 {
        let began = Instant::now();
        bucket.1.lock().extend([Fate::Throttled, Fate::Fails]);
        store.create(&number.to_string(), "ours".into()).await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(70), "put {number}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_nobody_waits_for_runs_on_and_few_do() {
    let (store, bucket) = store(&[Fate::Slow; 100]);
    let keys: Vec<_> = (0..100).map(|number| format!("keys/{number}")).collect();
    let puts = join_all(keys.iter().map(|key| store.create(key, "ours".into())));
    assert!(tokio::time::timeout(Duration::from_millis(100), puts).await.is_err());
    sleep(Duration::from_secs(1)).await;
    assert_eq!(bucket.list("keys/").await.unwrap().len(), 64);
}

#[tokio::test(start_paused = true)]
async fn a_put_that_has_become_needless_is_not_sent_again() {
    for (fate, lands) in [(Fate::Slow, true), (Fate::Fails, false), (Fate::Hangs, false)] {
        let store = store(&[fate]).0.repeating_while(|| false);
        assert_eq!(store.create("key", "ours".into()).await.is_ok(), lands, "{fate:?}");
        assert_eq!(store.counts().puts, 1, "{fate:?}");
    }
}
