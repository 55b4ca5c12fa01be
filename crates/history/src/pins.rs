//! Pins keep the states that forks rest on from retention.
//!
//! Each fork has one object, so any number can be made of one parent at once. The fork stores it, then
//! reads how far the parent may expire, and commits only if its state is not below that. A pass of
//! retention first raises that bound, and then lists the pins. So one of them sees the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use fencepost_core::{Error, Fork, Lsn, Result, Shard, VolumeName};
use itertools::Itertools;

use crate::{History, ShardHistory, write::few_at_once};

/// Says that the commit `lsn` of `child` is a fork of `parent` as of `at`, or may become one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the line above explains them")]
pub struct Pin {
    pub parent: VolumeName,
    pub at: Lsn,
    pub child: VolumeName,
    pub lsn: Lsn,
}

impl Pin {
    /// The pin of a volume's fork commit.
    pub fn of(child: &VolumeName, lsn: Lsn, fork: &Fork) -> Self {
        Self { parent: fork.parent.clone(), at: fork.state.lsn, child: child.clone(), lsn }
    }

    /// The state that it keeps.
    pub fn state(&self) -> (VolumeName, Lsn) {
        (self.parent.clone(), self.at)
    }

    /// The key says all, so a listing needs no reads.
    pub fn key(&self) -> String {
        let Self { parent, at, child, lsn } = self;
        format!("pins/{}/{parent}.{at}/{child}.{lsn}", parent.shard())
    }

    fn parse(key: &str) -> Option<Self> {
        let mut states = key.rsplit('/').map(|state| {
            let (volume, lsn) = state.rsplit_once('.')?;
            Some((volume.parse().ok()?, Lsn(lsn.parse().ok()?)))
        });
        let ((child, lsn), (parent, at)) = (states.next()??, states.next()??);
        Some(Self { parent, at, child, lsn })
    }
}

impl History {
    /// Stores a pin, unless it is there.
    pub async fn pin(&self, pin: &Pin) -> Result<()> {
        let text =
            Bytes::from_static(b"A fork needs this state. Without this, it may lose pages.\n");
        self.store().create(&pin.key(), text).await.map(drop)
    }

    /// The pins on one shard's volumes, or on all.
    pub async fn pins(&self, shard: Option<Shard>) -> Result<BTreeSet<Pin>> {
        let folder = shard.map_or("pins/".into(), |shard| format!("pins/{shard}/"));
        Ok(self.store().list(&folder).await?.iter().filter_map(|it| Pin::parse(&it.key)).collect())
    }

    /// The expired states whose pages a history keeps.
    pub async fn pinned_states(&self, shard: &ShardHistory) -> Result<BTreeSet<(VolumeName, Lsn)>> {
        let ledger = self.trimmed(shard).await?;
        let volumes = ledger.pinned.iter();
        Ok(volumes.flat_map(|(of, all)| all.iter().map(|state| (of.clone(), state.lsn))).collect())
    }

    /// Deletes those of `pins` that will never be needed again, as their children's histories have
    /// passed their LSNs and have no such fork. Any `histories` that were once stored will do.
    ///
    /// Gives those whose LSNs these histories have not reached.
    pub async fn release(
        &self,
        pins: &mut BTreeSet<Pin>,
        histories: &BTreeMap<Shard, Arc<ShardHistory>>,
    ) -> Result<BTreeSet<Pin>> {
        let needless = async |history: &ShardHistory, mut pins: Vec<Pin>| {
            let forks = self.forks(history).await?;
            pins.retain(|pin| !forks.contains_key(pin));
            if pins.is_empty() {
                return Ok((Vec::new(), Vec::new()));
            }
            let heads = self.heads(&history.segments).await?.0;
            let is_passed = |pin: &Pin| heads.get(&pin.child).is_some_and(|it| it.lsn >= pin.lsn);
            Ok::<_, Error>(pins.into_iter().partition(is_passed))
        };
        let mut looks = Vec::new();
        for (shard, history) in histories {
            let own = pins.iter().filter(|pin| pin.child.shard() == *shard).cloned().collect_vec();
            if !own.is_empty() {
                // A shard that cannot be read keeps its pins.
                let look = needless(history, own);
                looks.push(async { Ok(look.await.unwrap_or_default()) });
            }
        }
        let (needless, unreached): (Vec<_>, Vec<_>) = few_at_once(looks).await?.into_iter().unzip();
        let needless = needless.concat();
        self.store().delete(&needless.iter().map(Pin::key).collect_vec()).await?;
        needless.iter().for_each(|pin| _ = pins.remove(pin));
        Ok(unreached.into_iter().flatten().collect())
    }
}
