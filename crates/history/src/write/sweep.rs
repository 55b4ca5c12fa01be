//! Deletes what earlier tenures wrote and never added to the history.

use std::collections::BTreeSet;

use fencepost_core::{Bulk, Result, Shard, Tenure};
use futures::future::try_join;

use super::few_at_once;
use crate::format::{Layout, ObjectId, Role};
use crate::{History, Reach, ShardHistory};

impl History {
    /// Lists the shard's folder, and deletes the objects of tenures before `tenure` that neither
    /// `history` nor `uncompacted` refers to.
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
    ) -> Result<()> {
        let listed = self.store().list(&ObjectId::folder(shard)).await?;
        let objects = listed.iter().filter_map(|object| ObjectId::parse(shard, &object.key));
        let mut garbage: BTreeSet<_> = objects.filter(|object| object.tenure < tenure).collect();
        if garbage.is_empty() {
            return Ok(());
        }
        garbage.retain(|object| {
            let is_its = |bulk: &Bulk| (bulk.tenure, bulk.nonce) == (object.tenure, object.nonce);
            !(matches!(object.role, Role::Upload(_)) && uncompacted.iter().any(is_its))
        });
        for object in self.objects(history).await? {
            garbage.remove(&object);
        }
        self.check_leftovers(&garbage, inherited).await?;
        self.delete(&Vec::from_iter(garbage)).await
    }

    /// Every object that `history` refers to.
    pub(crate) async fn objects(&self, history: &ShardHistory) -> Result<BTreeSet<ObjectId>> {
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
