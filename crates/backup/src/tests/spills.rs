//! Consumers that are stored by shard, and move on while they are backed up.

use std::sync::atomic::Ordering::Relaxed;

use fencepost_consumers::{Consumers, Cursors, SPILLS};
use fencepost_core::Lsn;
use tokio::sync::watch;

use super::{recoveries::Gate, *};

async fn save(site: &Site, lsn: u64) {
    let cursors = (0..5).map(|it| (format!("shop-{it}").parse().unwrap(), Lsn(lsn)));
    let consumers = Consumers::new(site.cluster.clone()).spilling_past(0);
    consumers.save("k", Cursors::from_iter(cursors)).await.unwrap();
    // The old spills go.
    sleep(Duration::from_secs(1)).await;
}

/// The LSN at which all of the consumer's cursors are in a recovered cluster.
async fn recovered(site: &Site) -> u64 {
    let store = Store::new(Arc::<MemoryBucket>::default(), site.vault.host().clone());
    let source = Source::open(site.vault.clone(), None, Arc::default(), |_| ()).await.unwrap();
    source.recover(&store).await.unwrap();
    let cursors = Consumers::new(store.clone()).load("k").await.unwrap().unwrap();
    let lsns = Vec::from_iter(cursors.values().map(|it| it.lsn.0));
    assert_eq!(lsns, [lsns[0]; 5]);
    assert!((1..=5).contains(&store.list(SPILLS).await.unwrap().len()), "no old ones are kept");
    lsns[0]
}

#[tokio::test(start_paused = true)]
async fn a_consumer_is_whole_in_a_backup_whenever_its_spills_are_replaced() {
    let mut found = Vec::new();
    for requests in 0..16 {
        let objects = Arc::<MemoryBucket>::default();
        let site = Site::on(objects.clone()).await;
        save(&site, 1).await;
        site.back_up(false).await.unwrap();
        save(&site, 2).await;
        let limit = watch::Sender::new(requests);
        let gate = Arc::new(Gate { objects, sent: 0.into(), limit, is_narrow: false });
        let ends = (Store::new(gate.clone(), site.vault.host().clone()), site.vault.clone());
        let options = Options { place: "s3://shops/live".into(), keep: None, takes_over: false };
        let warn = |fault: &_| panic!("{fault}");
        let run = tokio::spawn(async move {
            Backup::open(ends, options, Arc::default(), warn).await?.once().await
        });
        while gate.sent.load(Relaxed) <= requests {
            sleep(Duration::from_millis(10)).await;
        }
        save(&site, 3).await;
        gate.limit.send_replace(usize::MAX);
        run.await.unwrap().unwrap();
        found.push(recovered(&site).await);
    }
    found.dedup();
    assert_eq!(found, [3, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_consumer_that_has_lost_a_spill_keeps_its_earlier_copy() {
    let site = Site::new().await;
    save(&site, 1).await;
    site.back_up(false).await.unwrap();
    save(&site, 2).await;
    let lost = site.cluster.list(SPILLS).await.unwrap().remove(1).key;
    site.cluster.delete(std::slice::from_ref(&lost)).await.unwrap();
    let refusal = site.back_up(false).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("{lost} is damaged")), "{refusal}");
    assert_eq!(recovered(&site).await, 1);
}
