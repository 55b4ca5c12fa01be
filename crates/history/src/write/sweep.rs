//! Deletes the objects that a history does not name, and never will.

use std::collections::BTreeSet;

use fencepost_core::{Bulk, Result, Shard, Tenure};
use futures::future::try_join;

use super::few_at_once;
use crate::format::{Layout, ObjectId, Role};
use crate::{History, Reach, ShardHistory};

impl History {
    /// Lists the shard's folder, and deletes the objects of tenures before `tenure` that neither
    /// `history` nor `uncompacted` refers to. Gives such objects of `tenure` itself.
    ///
    /// `history` must be durable, and `uncompacted` must have the upload of every commit after it.
    /// An earlier tenure can add nothing more, so the call is safe however late it runs.
    ///
    /// `inherited` is how far the volumes had come when `tenure` began. A leftover with a later
    /// commit is damage, and then nothing is deleted.
    pub async fn sweep(
        &self,
        shard: Shard,
        tenure: Tenure,
        history: &ShardHistory,
        uncompacted: &[Bulk],
        inherited: &Reach,
    ) -> Result<BTreeSet<ObjectId>> {
        let listed = self.store().list(&ObjectId::folder(shard)).await?;
        let objects = listed.iter().filter_map(|object| ObjectId::parse(shard, &object.key));
        let mut garbage: BTreeSet<_> = objects.filter(|object| object.tenure <= tenure).collect();
        if garbage.is_empty() {
            return Ok(garbage);
        }
        garbage.retain(|object| {
            let is_its = |bulk: &Bulk| (bulk.tenure, bulk.nonce) == (object.tenure, object.nonce);
            !(matches!(object.role, Role::Upload(_)) && uncompacted.iter().any(is_its))
        });
        for object in self.objects(history).await? {
            garbage.remove(&object);
        }
        let (earlier, own) = garbage.into_iter().partition(|object| object.tenure < tenure);
        self.delete_leftovers(&earlier, inherited).await.map(|()| own)
    }

    /// Deletes objects that no history will name. If one has a commit beyond `reach`, it deletes none.
    pub async fn delete_leftovers(
        &self,
        objects: &BTreeSet<ObjectId>,
        reach: &Reach,
    ) -> Result<()> {
        self.check_leftovers(objects, reach).await?;
        self.delete(&Vec::from_iter(objects.iter().copied())).await
    }

    /// How far a history's volumes have come, in its segments and its quarantine.
    pub async fn reach(&self, history: &ShardHistory) -> Result<Reach> {
        let (catalog, quarantined) =
            try_join(self.catalog(history), self.quarantined(history)).await?;
        Ok(Reach::of(&catalog, &quarantined))
    }

    /// Every object that `history` refers to.
    pub async fn objects(&self, history: &ShardHistory) -> Result<BTreeSet<ObjectId>> {
        let unfinished = history.merges.iter().map(|merge| &merge.output);
        let segments = history.segments.iter().chain(unfinished);
        let reads = segments.map(|segment| try_join(self.parts(segment), self.ledger(segment)));
        let mut objects = BTreeSet::new();
        for (parts, ledger) in few_at_once(reads.collect()).await? {
            objects.extend(parts.iter().chain(&ledger.uploads));
        }
        objects.extend(history.quarantine.iter().map(|block| block.object));
        let quarantined = self.quarantined(history).await?;
        if quarantined.is_empty() {
            return Ok(objects);
        }
        // Once segments have a commit, their ledgers say whether its upload is still needed.
        let flushed = self.heads(&history.segments).await?;
        for (_, (volume, commit)) in quarantined {
            if let Some(bulk) = commit.changes.bulk()
                && flushed.0.get(&volume).is_none_or(|head| head.lsn < commit.lsn())
            {
                objects.extend(Layout::of(&volume, bulk)?.parts());
            }
        }
        Ok(objects)
    }
}
