//! A node finds the rows that others have kept, and does without those that it cannot reach.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use fencepost_core::{Checksum, Lsn, VolumeName};
use fencepost_service::{At, RowKeeper, Service};
use fencepost_sim::world::ms;
use fencepost_sim::{Clients, Cluster, Setup, trial};

use crate::stage::*;

/// It has the rows of one LSN, and can decode those of LSN 9.
struct Keeper {
    lsn: Lsn,
    has_forgotten: AtomicBool,
}

#[async_trait]
impl RowKeeper for Keeper {
    async fn rows(
        &self,
        _: &VolumeName,
        commits: &[(Lsn, Checksum)],
        may_decode: bool,
    ) -> Vec<Option<Bytes>> {
        let has = |lsn| lsn == self.lsn || (may_decode && lsn == Lsn(9));
        let rows = Bytes::from(vec![self.lsn.0 as u8]);
        commits.iter().map(|(lsn, _)| has(*lsn).then(|| rows.clone())).collect()
    }

    fn forget(&self, _: &VolumeName) {
        self.has_forgotten.store(true, Relaxed);
    }
}

/// Node 0 has the lane. Node 1 is the shop's home, and node 2 writes it too.
fn story(story: impl AsyncFn(&Rc<Cluster>, &[Arc<Keeper>]) + Copy + 'static) {
    let setup = Setup::nodes(4).configured(|node, config| config.sequences = node == 0);
    trial(0, setup, async move |clients: Rc<Clients>| {
        let cluster = &clients.cluster;
        open_shop(&clients).await;
        let keepers = Vec::from_iter(cluster.numbers().map(|number| {
            let keeper = Arc::new(Keeper { lsn: Lsn(number as u64), has_forgotten: false.into() });
            cluster.node(number).engine.serve_rows(Arc::<Keeper>::downgrade(&keeper));
            keeper
        }));
        let home = cluster.node(1);
        home.wait(home.engine.homes().unwrap().find(&shop())).await.unwrap();
        let writer = cluster.node(2);
        writer.wait(writer.engine.read(&shop(), At::Head, &[0])).await.unwrap().unwrap();
        sell(&clients, 2).await;
        story(cluster, &keepers).await;
    });
}

/// For each of the LSNs 1, 2, 3, 8 and 9, the node from which node 3 gets its rows.
async fn sources(cluster: &Cluster) -> Vec<Option<u8>> {
    let (node, names) = (cluster.node(3), [1, 2, 3, 8, 9].map(|it| (Lsn(it), Checksum::default())));
    let found = node.wait(node.engine.find_rows(&shop(), &names, true)).await.unwrap();
    found.into_iter().map(|rows| Some(rows?[0])).collect()
}

#[test]
fn rows_come_from_each_writer_that_answers() {
    story(async |cluster, _| {
        assert_eq!(sources(cluster).await, [Some(1), Some(2), Some(3), None, Some(1)]);
        cluster.cut(&[1], &[3]);
        let (found, took) = timed(sources(cluster)).await;
        assert_eq!(found, [None, Some(2), Some(3), None, None]);
        assert!(took < ms(2000), "{took:?}");
    });
}

#[test]
fn a_node_confirms_an_erasure_only_once_its_kept_rows_are_gone() {
    story(async |cluster, keepers| {
        let node = cluster.node(1);
        node.wait(node.engine.clone().forget_erased(vec![shop()])).await.unwrap().unwrap();
        assert!(keepers[1].has_forgotten.load(Relaxed));
    });
}
