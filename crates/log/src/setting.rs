//! The setting that says where new epochs put their slots.
//!
//! No answer's safety rests on it. A successor that has an old setting only opens its epoch on the
//! old buckets, and each reader goes by the manifest.

use fencepost_bucket::envelope::{Stored, require_format};
use fencepost_bucket::{Condition, Race, Store};
use fencepost_core::{Lane, Result};
use serde::{Deserialize, Serialize};

use crate::identity::{establish_owner, read_owner};
use crate::{
    Layout, LogBucket, LogIdentity, Manifest, collect_lingering, list_traffic, survey::View,
};

/// A cluster's log buckets. Without this object it has never had any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSetting {
    /// Three, or none for the main bucket.
    pub buckets: Vec<LogBucket>,
    /// The locations of earlier ones that may still hold commits, which erasing must know of.
    pub former: Vec<String>,
    /// The identity of the main bucket for which they were set.
    owner: Option<LogIdentity>,
}

impl Stored for LogSetting {
    const KIND: [u8; 4] = *b"FPLS";
}

impl LogSetting {
    /// The key of its object.
    pub const KEY: &str = "log-buckets";
    /// How many log buckets a cluster has, if it has any.
    pub const COUNT: usize = 3;

    /// Reads the setting.
    pub async fn load(main: &Store) -> Result<Self> {
        Ok(main.load(Self::KEY).await?.map(|(setting, _)| setting).unwrap_or_default())
    }

    /// The same for a node's lanes, which makes no request in a cluster without log buckets. A node that
    /// cannot reach any is refused at its start, and keeps any from being set.
    pub async fn load_for_lanes(main: &Store) -> Result<Self> {
        if main.reaches_elsewhere() { Self::load(main).await } else { Ok(Self::default()) }
    }

    /// Every location that may hold slots, apart from the main bucket.
    pub fn locations(&self) -> impl Iterator<Item = &String> {
        self.buckets.iter().map(|bucket| &bucket.location).chain(&self.former)
    }

    /// Whether the main bucket is a copy of the one whose log buckets these are. No process may then
    /// use it, as it would fence the original's sequencers and delete their slots.
    pub async fn is_of_a_copy(&self, main: &Store) -> Result<bool> {
        Ok(self.locations().next().is_some() && read_owner(main).await? != self.owner)
    }

    /// Fails until the cluster writes a format that has log buckets.
    pub fn require_format() -> Result<()> {
        require_format(Layout::FORMAT, "a log on three buckets")
    }

    /// Has new epochs use these buckets, or with none the main bucket.
    pub async fn switch(main: &Store, buckets: &[LogBucket]) -> Result<Self> {
        assert!([0, Self::COUNT].contains(&buckets.len()), "the caller has checked the count");
        Self::require_format()?;
        let owner = Some(establish_owner(main).await?);
        let is_left = |it: &&String| buckets.iter().all(|bucket| bucket.location != **it);
        let switch = |setting: &mut Self| {
            // A copy has no say in the original's buckets.
            let former = setting.locations().filter(is_left).filter(|_| setting.owner == owner);
            *setting = Self { buckets: buckets.to_vec(), former: former.cloned().collect(), owner };
        };
        Self::update(main, switch).await
    }

    /// Empties a former bucket of commits and forgets it, unless a lane still has slots there. Its
    /// fences stay. Says whether it is forgotten.
    pub async fn retire(main: &Store, location: &str) -> Result<bool> {
        let names_it = |manifest: &Manifest| {
            manifest.layout.sets().flatten().any(|it| it.location == location)
        };
        if View::load(main).await?.manifests.iter().any(names_it) {
            return Ok(false);
        }
        let log = main.elsewhere(location)?;
        let keys = list_traffic(&log).await?;
        // Another command may have named the bucket again. Floors only rise, so this spares its slots.
        for manifest in View::load(main).await?.manifests.iter() {
            collect_lingering(&log, manifest, &keys).await?;
        }
        if !list_traffic(&log).await?.is_empty() {
            return Ok(false);
        }
        Self::forget(main, location).await.map(|_| true)
    }

    /// Forgets a former bucket, whatever it holds.
    pub async fn forget(main: &Store, location: &str) -> Result<Self> {
        Self::update(main, |setting| setting.former.retain(|it| it != location)).await
    }

    /// The lanes that carry shards, and have uncompacted slots anywhere but in these buckets.
    pub async fn lanes_elsewhere(&self, main: &Store) -> Result<Vec<Lane>> {
        let is_elsewhere = |manifest: &&Manifest| {
            let Manifest { layout, epoch, .. } = manifest;
            manifest.held().next().is_some()
                && (layout.buckets(*epoch) != self.buckets
                    || layout.sets().any(|it| it != self.buckets))
        };
        Ok(View::load(main)
            .await?
            .manifests
            .iter()
            .filter(is_elsewhere)
            .map(|it| it.lane)
            .collect())
    }

    /// Edits the stored setting, and gives the result. After a lost race, `edit` runs again.
    async fn update(main: &Store, edit: impl Fn(&mut Self)) -> Result<Self> {
        loop {
            let (old, condition) = match main.load::<Self>(Self::KEY).await? {
                Some((setting, version)) => (setting, Condition::Is(version)),
                None => (Self::default(), Condition::Absent),
            };
            let mut new = old.clone();
            edit(&mut new);
            if new == old
                || matches!(main.put(Self::KEY, new.seal(), condition).await?, Race::Won(_))
            {
                return Ok(new);
            }
        }
    }

    /// Gives a wiped bucket a new identity, under which the next epochs use it again.
    pub async fn rejoin(main: &Store, wiped: &LogBucket) -> Result<()> {
        if Self::load(main).await?.buckets.contains(wiped) {
            let renewed = LogBucket::establish(main, &wiped.location).await?;
            let renew = |setting: &mut Self| {
                let stale = setting.buckets.iter_mut().filter(|bucket| *bucket == wiped);
                stale.for_each(|bucket| bucket.clone_from(&renewed));
            };
            Self::update(main, renew).await?;
        }
        Ok(())
    }
}
