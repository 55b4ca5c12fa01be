//! The start-up trial and deletes, against stores that differ from S3, on virtual time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_bucket::{
    Bucket, BucketError, Condition, Listed, MemoryBucket, Object, Pace, Store, SystemHost, Version,
    probe_size, prove_conditions,
};
use fencepost_core::Error;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

#[derive(Clone, Copy)]
enum Quirk {
    /// Throttles every put within a second of the last that it stored.
    OneWriteASecond,
    /// The same, and then pays no heed to the condition.
    OneBlindWriteASecond,
    RefusesIfMatch,
    ContendsIfMatch,
    DeniesPuts,
    DeniesBodiesOver(usize),
    /// Answers a racer that should lose with this, and keeps its bytes if that is a plain failure.
    HidesBlindWrites(fn(u8) -> BucketError),
    /// Ignores checksums, and answers the first damaged put with this.
    IgnoresChecksums(fn() -> BucketError),
    /// Fails a bulk delete that has a key with this prefix.
    DeniesDeletes(&'static str),
    None,
}

struct Quirky {
    objects: MemoryBucket,
    quirk: Mutex<Quirk>,
    writable_at: Mutex<Instant>,
    has_failed: AtomicBool,
}

#[async_trait]
impl Bucket for Quirky {
    async fn get(
        &self,
        key: &str,
        part: Option<Range<u64>>,
    ) -> Result<Option<Object>, BucketError> {
        self.objects.get(key, part).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _pace: Pace,
    ) -> Result<Version, BucketError> {
        let quirk = *self.quirk.lock();
        let when = match (quirk, when) {
            (Quirk::OneWriteASecond | Quirk::OneBlindWriteASecond, _)
                if Instant::now() < *self.writable_at.lock() =>
            {
                return Err(BucketError::Throttled("429".into()));
            }
            (Quirk::OneBlindWriteASecond, _) => {
                let found = self.objects.get(key, None).await?;
                found.map_or(Condition::Absent, |object| Condition::Is(object.version))
            }
            (Quirk::RefusesIfMatch, Condition::Is(_)) => return Err(BucketError::Condition),
            (Quirk::ContendsIfMatch, Condition::Is(_)) => return Err(BucketError::Contended),
            (Quirk::DeniesPuts, _) => return Err(BucketError::Denied("403".into())),
            (Quirk::DeniesBodiesOver(limit), _) if bytes.len() > limit => {
                return Err(BucketError::Denied("413".into()));
            }
            (Quirk::HidesBlindWrites(failure), when) => {
                let stored = self.objects.put(key, bytes.clone(), when).await;
                let Err(BucketError::Condition) = stored else { return stored };
                let failure = failure(bytes[0]);
                if let BucketError::Failed(_) = failure {
                    let found = self.objects.get(key, None).await?.expect("the key is taken");
                    self.objects.put(key, bytes, Condition::Is(found.version)).await?;
                }
                return Err(failure);
            }
            (_, when) => when,
        };
        let version = self.objects.put(key, bytes, when).await?;
        *self.writable_at.lock() = Instant::now() + Duration::from_secs(1);
        Ok(version)
    }

    async fn keeps_damaged(&self, _key: &str, _bytes: Bytes) -> Result<bool, BucketError> {
        let Quirk::IgnoresChecksums(failure) = *self.quirk.lock() else { return Ok(false) };
        if self.has_failed.swap(true, Relaxed) { Ok(true) } else { Err(failure()) }
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.objects.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        let quirk = *self.quirk.lock();
        match quirk {
            Quirk::DeniesDeletes(prefix) if keys.iter().any(|key| key.starts_with(prefix)) => {
                Err(BucketError::Denied("403".into()))
            }
            _ => self.objects.delete(keys).await,
        }
    }
}

fn store(quirk: Quirk) -> (Store, Arc<Quirky>) {
    let (objects, writable_at) = (MemoryBucket::default(), Mutex::new(Instant::now()));
    let (quirk, has_failed) = (Mutex::new(quirk), AtomicBool::new(false));
    let bucket = Arc::new(Quirky { objects, quirk, writable_at, has_failed });
    (Store::new(bucket.clone(), SystemHost::shared()), bucket)
}

#[tokio::test(start_paused = true)]
async fn a_store_that_takes_one_write_a_second_to_a_key_passes_the_trial() {
    prove_conditions(&store(Quirk::OneWriteASecond).0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn what_waiting_cannot_cure_ends_the_trial_with_its_cause() {
    for (quirk, cause) in [
        (Quirk::OneBlindWriteASecond, "racing conditional puts"),
        (Quirk::RefusesIfMatch, "refuses If-Match"),
        (Quirk::DeniesPuts, "403"),
    ] {
        let verdict = prove_conditions(&store(quirk).0).await;
        assert!(matches!(&verdict, Err(Error::Invalid(why)) if why.contains(cause)), "{verdict:?}");
    }
    let contended = prove_conditions(&store(Quirk::ContendsIfMatch).0).await;
    assert!(contended.unwrap_err().is_transient());
}

#[tokio::test(start_paused = true)]
async fn no_failure_passes_the_trial_of_checksums() {
    let failures: [fn() -> _; _] = [
        || BucketError::Failed("500".into()),
        || BucketError::Throttled("503".into()),
        || BucketError::Denied("403".into()),
        || BucketError::Contended,
        || BucketError::Condition,
    ];
    for failure in failures {
        let verdict = prove_conditions(&store(Quirk::IgnoresChecksums(failure)).0).await;
        assert!(matches!(verdict, Err(Error::Invalid(_))), "{:?}: {verdict:?}", failure());
    }
}

#[tokio::test(start_paused = true)]
async fn no_failure_passes_the_trial_of_conditions() {
    fn lost() -> BucketError {
        BucketError::Failed("500".into())
    }
    let answers: [(fn(u8) -> _, _); _] = [
        (|_| BucketError::Contended, "not decided"),
        (|racer| if racer % 8 == 1 { BucketError::Condition } else { lost() }, "not decided"),
        (|racer| if racer == 7 { lost() } else { BucketError::Condition }, "other bytes"),
        (|racer| if racer == 15 { lost() } else { BucketError::Condition }, "other bytes"),
    ];
    for (answer, cause) in answers {
        let verdict = prove_conditions(&store(Quirk::HidesBlindWrites(answer)).0).await;
        assert!(verdict.as_ref().is_err_and(|it| it.to_string().contains(cause)), "{verdict:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_trial_tries_a_delete() {
    let (store, _) = store(Quirk::DeniesDeletes(""));
    prove_conditions(&store).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert_eq!((store.counts().deletes_failed, store.undeleted()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn failed_deletes_are_tried_again_and_one_bad_key_holds_up_few_others() {
    let (store, bucket) = store(Quirk::DeniesDeletes(""));
    let keys = Vec::from_iter((0..3500).map(|number| format!("old/{number:04}")));
    for key in &keys {
        store.create(key, "x".into()).await.unwrap();
    }
    let left_after_a_while = async || {
        sleep(Duration::from_secs(300)).await;
        let left = store.list("old/").await.unwrap().len();
        assert_eq!(store.undeleted(), left);
        left
    };
    store.delete(&keys).await.unwrap_err();
    assert_eq!(left_after_a_while().await, 3500);
    assert!((2..=11).contains(&store.counts().deletes_failed), "{:?}", store.counts());

    *bucket.quirk.lock() = Quirk::DeniesDeletes("old/0000");
    assert!((1..=1000).contains(&left_after_a_while().await));
    *bucket.quirk.lock() = Quirk::None;
    assert_eq!(left_after_a_while().await, 0);

    // The task has ended, and a later failure starts another.
    *bucket.quirk.lock() = Quirk::DeniesDeletes("");
    store.create(&keys[0], "x".into()).await.unwrap();
    store.delete(&keys[..1]).await.unwrap_err();
    *bucket.quirk.lock() = Quirk::None;
    assert_eq!(left_after_a_while().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_would_refuse_a_flush_for_its_size_is_unfit() {
    let verdict = probe_size(&store(Quirk::DeniesBodiesOver(9 << 20)).0).await;
    assert!(matches!(verdict, Err(Error::Invalid(why)) if why.contains("413")));
    probe_size(&store(Quirk::DeniesBodiesOver(10 << 20)).0).await.unwrap();
}
