//! Recoveries that stop at any request, and go on at any later time.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fencepost_log::{Depth, read_shards};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::*;

/// A way to a bucket that stops after some requests.
pub struct Gate {
    pub objects: Arc<MemoryBucket>,
    pub sent: AtomicUsize,
    pub limit: watch::Sender<usize>,
    /// Whether its policy is one for release 0.5, which lists the keys.
    pub is_narrow: bool,
}

impl Gate {
    async fn pass(&self) -> &MemoryBucket {
        let number = self.sent.fetch_add(1, Relaxed);
        drop(self.limit.subscribe().wait_for(|limit| number < *limit).await);
        &self.objects
    }
}

#[async_trait]
impl Bucket for Gate {
    async fn get(&self, key: &str, at: Option<Range<u64>>) -> Result<Option<Object>, BucketError> {
        if self.is_narrow && key == fencepost_history::NOT_RECOVERED {
            return Err(BucketError::Denied("403".into()));
        }
        self.pass().await.get(key, at).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        when: Condition,
        _: Pace,
    ) -> Result<Version, BucketError> {
        self.pass().await.put(key, bytes, when).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<Listed>, BucketError> {
        self.pass().await.list(folder).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), BucketError> {
        self.pass().await.delete(keys).await
    }
}

struct Paused(Arc<Gate>, JoinHandle<Result<u64>>);

impl Paused {
    async fn go_on(self) -> Result<u64> {
        self.0.limit.send_replace(usize::MAX);
        self.1.await.unwrap()
    }
}

/// A backup's generations, each with one more sale and a retention of that many days.
struct Vaults(Vec<Store>);

impl Vaults {
    /// Has the backup as it was after each.
    async fn new() -> Self {
        let (mut site, mut vaults) = (Site::new().await, Vec::new());
        for sales in 1..=3 {
            site.store_sales(sales, 2 * sales).await;
            fencepost_consumers::set_retention(&site.cluster, Some(sales * DAY)).await.unwrap();
            site.back_up(false).await.unwrap();
            vaults.push(site.vault.clone());
            site.elsewhere = Store::new(Arc::<MemoryBucket>::default(), site.vault.host().clone());
            site.move_vault(Duration::from_secs(1)).await;
        }
        Self(vaults)
    }

    fn store(&self, bucket: Arc<dyn Bucket>) -> Store {
        Store::new(bucket, self.0[0].host().clone())
    }

    /// Recovers from the backup as of a generation, and returns after so many requests.
    async fn recover(
        &self,
        objects: &Arc<MemoryBucket>,
        (generation, time): (u64, Option<Timestamp>),
        requests: usize,
    ) -> Paused {
        let (objects, limit) = (objects.clone(), watch::Sender::new(requests));
        let gate = Arc::new(Gate { objects, sent: 0.into(), limit, is_narrow: false });
        let (vault, store) = (self.0[generation as usize - 1].clone(), self.store(gate.clone()));
        let source = Source::open(vault, time, Arc::default(), |_| ()).await.unwrap();
        let run = tokio::spawn(async move { Ok(source.recover(&store).await?.generation) });
        while !run.is_finished() && gate.sent.load(Relaxed) <= requests {
            sleep(Duration::from_millis(10)).await;
        }
        Paused(gate, run)
    }

    /// The generation that the prefix holds. Its commits and its settings must agree on that.
    async fn recovered(&self, objects: &Arc<MemoryBucket>) -> u64 {
        let store = self.store(objects.clone());
        Identity::load(&store).await.unwrap().unwrap();
        let history = History::new(store.clone(), 1 << 20, None);
        let home = "shop".parse::<VolumeName>().unwrap().shard();
        let mut shards = read_shards(&store, &history, Depth::Quick).await.unwrap();
        let shard = shards.remove(&home).unwrap().unwrap();
        let listed = history.list(home).await.unwrap();
        assert_eq!(history.check_unlisted(home, &listed, &shard.history, &[]).await, Ok(None));
        let mut stored = listed.iter().filter_map(|it| Part::parse(&it.key));
        assert!(stored.all(|it| it.tenure.moves < shard.moves), "a sweep can delete any stray");
        let sales = history.catalog(&shard.history).await.unwrap()[0].1.lsn.0;
        let periods = fencepost_consumers::retention(&store).await.unwrap();
        assert_eq!(periods.usual, Some(sales as u32 * DAY));
        sales
    }

    /// Whether a node could start there.
    async fn is_open(&self, objects: &Arc<MemoryBucket>) -> bool {
        matches!(Identity::load(&self.store(objects.clone())).await, Ok(Some(_)))
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_is_killed_at_any_request_goes_on_with_the_newest_generation() {
    let vaults = Vaults::new().await;
    for requests in 0.. {
        let objects = Arc::default();
        let _killed = vaults.recover(&objects, (1, None), requests).await;
        if vaults.is_open(&objects).await {
            break;
        }
        assert_eq!(vaults.recover(&objects, (2, None), 0).await.go_on().await, Ok(2), "{requests}");
        assert_eq!(vaults.recovered(&objects).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_wakes_beside_the_next_mixes_no_generations() {
    let (vaults, mut nearly_all) = (Vaults::new().await, 0);
    // The second time, both follow one that was killed just before its end.
    for older in [1, 2] {
        'first: for first in 0.. {
            for second in 0.. {
                let objects = Arc::default();
                let _killed = vaults.recover(&objects, (1, None), nearly_all).await;
                let old = vaults.recover(&objects, (older, None), first).await;
                if vaults.is_open(&objects).await {
                    nearly_all = first - 1;
                    break 'first;
                }
                assert!(!old.1.is_finished(), "{:?}", old.go_on().await);
                let new = vaults.recover(&objects, (older + 1, None), second).await;
                let is_last = new.1.is_finished();
                let reported = [old.go_on().await, new.go_on().await];
                let newest = reported.iter().flatten().max();
                assert_eq!(newest, Some(&vaults.recovered(&objects).await), "{first}, {second}");
                if is_last {
                    break;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_put_of_an_abandoned_recovery_is_not_taken_for_lost_commits() {
    let (vaults, objects) = (Vaults::new().await, Arc::<MemoryBucket>::default());
    let (vault, store) = (&vaults.0[2], vaults.store(objects.clone()));
    let key = vault.list("shards/").await.unwrap().pop().unwrap().key;
    let sound = vault.get(&key).await.unwrap().unwrap();
    let late = crate::copier::unsealed(&key, sound.bytes).unwrap();
    let damaged = [&late[..], b"its seal"].concat();
    vault.put(&key, damaged.into(), Condition::Is(sound.version)).await.unwrap();
    vaults.recover(&objects, (3, None), 0).await.go_on().await.unwrap_err();

    let earlier = vaults.recover(&objects, (3, Some(VirtualHost::START)), 0).await;
    assert_eq!(earlier.go_on().await, Ok(1));
    store.create(&key, late).await.unwrap();
    assert_eq!(vaults.recovered(&objects).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_first_try_needs_no_right_to_the_list_of_other_tries() {
    let (vaults, objects) = (Vaults::new().await, Arc::<MemoryBucket>::default());
    let limit = watch::Sender::new(usize::MAX);
    let gate = Gate { objects: objects.clone(), sent: 0.into(), limit, is_narrow: true };
    let source = Source::open(vaults.0[0].clone(), None, Arc::default(), |_| ()).await.unwrap();
    source.recover(&vaults.store(Arc::new(gate))).await.unwrap();
    assert_eq!(vaults.recovered(&objects).await, 1);
}
