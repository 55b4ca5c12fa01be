//! A fork whose parent has lost its state, as after a salvage.

use fencepost_core::Fork;

use super::*;

impl Site {
    /// Leaves the cluster a shop with one sale, and a fork of the state that another sale once had.
    async fn store_an_orphan(&self) {
        let first = |name: &str, changes, resize| {
            let (volume, base) = (name.parse::<VolumeName>().unwrap(), Head::default().into());
            let (id, reads, attributes) = (CommitId::from_random(1), None, Default::default());
            let proposal =
                Proposal { volume: volume.clone(), id, base, reads, changes, resize, attributes };
            (volume, Arc::new(proposal.into_commit(&Head::default(), VirtualHost::START)))
        };
        let sale = |text: &'static str| {
            let write = Write { page: 0, offset: 0, data: text.into() };
            first("shop", Changes::of(vec![write]).unwrap(), Resize::Fit)
        };
        let (parent, lost) = sale("lost");
        let fork = Changes::Fork(Fork::from((parent, lost.head)).into());
        let (history, empty) =
            (History::new(self.cluster.clone(), 1 << 20, None), ShardHistory::default());
        let mut shards = std::collections::BTreeMap::new();
        for commit in [sale("kept"), first("copy", fork, Resize::To(1))] {
            let shard = commit.0.shard();
            let tail = history.tail(&empty, vec![(String::new(), commit)]).await.unwrap();
            let (sealed, tail) = history.seal_tail((shard, 1, 0), &empty, tail).await.unwrap();
            let tail = tail.unwrap();
            self.cluster.create(&tail.part.key(), tail.bytes).await.unwrap();
            assert!(shards.insert(shard, Arc::new(sealed)).is_none());
        }
        let all = Shard::all().map(|it| (it, 1, shards.remove(&it).unwrap_or_default()));
        let (key, manifest) = (Manifest::key(Lane::FIRST), Manifest::recovered(all));
        self.cluster.delete(std::slice::from_ref(&key)).await.unwrap();
        self.cluster.create(&key, manifest.seal()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_cannot_be_read_is_named_and_holds_no_other_volume_back() {
    let site = Site::new().await;
    site.store_an_orphan().await;
    let damage = site.back_up(false).await.unwrap_err();
    assert!(damage.to_string().contains("its fork copy"), "{damage}");

    let warnings = Mutex::new(Vec::new());
    let warn = |it: &fencepost_core::Error| warnings.lock().push(it.clone());
    let source = Source::open(site.vault.clone(), None, Arc::default(), warn).await.unwrap();
    source.recover(&site.elsewhere).await.unwrap();
    assert_eq!(*warnings.lock(), [damage]);
    assert_eq!(site.elsewhere.list("shards/").await.unwrap().len(), 2);
}
