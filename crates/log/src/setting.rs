//! The setting that says where new epochs put their slots.
//!
//! No answer's safety rests on it. A successor that has an old setting only opens its epoch on the
//! old buckets, and each reader goes by the manifest.

use std::collections::BTreeSet;

use fencepost_bucket::envelope::{Stored, require_format};
use fencepost_bucket::{Condition, Race, Store};
use fencepost_core::{Error, Lane, Result};
use futures::future::{join_all, select_all};
use serde::{Deserialize, Serialize};

use crate::identity::{OWNER_KEY, establish_owner, is_owned, owner_of, read_owner, renew_owner};
use crate::{Layout, LogBucket, LogIdentity, Manifest, list_traffic, survey::View};

/// A cluster's log buckets. Without this object it has never had any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSetting {
    /// Three, or none for the main bucket.
    pub buckets: Vec<LogBucket>,
    /// The locations of earlier ones. A put may land in one at any later time, so nodes go on emptying
    /// them, and erasing looks there, until the operator says that they are gone.
    pub former: Vec<String>,
    /// The identity of the main bucket for which they were set.
    owner: Option<LogIdentity>,
    /// The addresses at which the main bucket and the log buckets have been seen to be themselves. They
    /// are only compared, and no request is ever sent to one because it is here.
    addresses: BTreeSet<String>,
}

/// Whether a main bucket is the one whose log buckets its setting names. No process may use those of a
/// copy, as it would fence the original's sequencers and delete their slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// It is, or the setting names none.
    Original,
    /// It has the original's objects and dates, but another address. It may have moved, or be a copy.
    Unknown,
    /// Its objects have other dates.
    Copy,
}

/// A lane whose uncompacted slots are not all on the buckets of the setting.
pub struct Straggler {
    /// Which lane it is. One without shards is moved by another lane's node, within about a minute.
    pub lane: Lane,
    /// The log buckets on which those slots lie.
    pub locations: BTreeSet<String>,
}

impl Stored for LogSetting {
    const KIND: [u8; 4] = *b"FPLS";
}

impl LogSetting {
    /// The key of its object.
    pub const KEY: &str = "log-buckets";
    /// That of the object which tells the main bucket from a copy.
    pub const OWNER_KEY: &str = OWNER_KEY;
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

    /// A process that can reach no log bucket can do no harm there, so its address does not count.
    pub async fn provenance(&self, main: &Store) -> Result<Provenance> {
        if self.locations().next().is_none() {
            return Ok(Provenance::Original);
        }
        let lost = || Error::damaged(OWNER_KEY, "it is missing, or cannot be read");
        Ok(if Some(read_owner(main).await?.ok_or_else(lost)?) != self.owner {
            Provenance::Copy
        } else if main.reaches_elsewhere() && !self.addresses.contains(&main.address()) {
            Provenance::Unknown
        } else {
            Provenance::Original
        })
    }

    /// Notes further addresses of the main bucket or of log buckets.
    pub async fn vouch(main: &Store, addresses: &[String]) -> Result<Self> {
        Self::update(main, |setting| setting.addresses.extend(addresses.iter().cloned())).await
    }

    /// Notes this process's address of a log bucket, if the bucket there is the cluster's.
    pub async fn vouch_for(&self, main: &Store, location: &str) -> Result<()> {
        let log = main.elsewhere(location)?;
        if !self.addresses.contains(&log.address()) && is_owned(&log, self.owner).await? {
            Self::vouch(main, &[log.address()]).await?;
        }
        Ok(())
    }

    /// Fails if a bucket that does not show itself as the cluster's lies at an unknown address. It may
    /// then be the wrong bucket, and not a wiped one.
    pub async fn check_address(&self, main: &Store, location: &str) -> Result<()> {
        let log = main.elsewhere(location)?;
        let address = log.address();
        if self.addresses.contains(&address) || is_owned(&log, self.owner).await? {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "the cluster has never had a log bucket {address}; correct the file in --log-access"
        )))
    }

    /// Has the main bucket count as a copy from now on, whatever its dates and its address.
    pub async fn disown(main: &Store) -> Result<()> {
        renew_owner(main).await
    }

    /// Takes from a copy all that it has of the original's log buckets. No lane may need them.
    pub async fn clear(main: &Store) -> Result<()> {
        Self::update(main, |setting| *setting = Self::default()).await.map(drop)
    }

    /// What the manifests say, for a setting that is damaged. The log buckets say whose they are, so a
    /// copy stays one. Nothing tells a snapshot from its original, so the main bucket's address is unknown.
    pub async fn rebuild(main: &Store) -> Result<Self> {
        let manifests = View::load(main).await?.manifests;
        let sets = Vec::from_iter(manifests.iter().flat_map(|it| it.layout.sets()));
        let buckets = sets.last().map(|it| it.to_vec()).unwrap_or_default();
        let named = BTreeSet::from_iter(sets.into_iter().flatten());
        let owners = join_all(named.iter().map(|bucket| owner_of(main, bucket))).await;
        let whole = named.iter().zip(&owners).filter(|(_, owner)| matches!(owner, Ok(Some(_))));
        let logs = whole.filter_map(|(bucket, _)| main.elsewhere(&bucket.location).ok());
        let addresses = logs.map(|log| log.address()).collect();
        let owner = match owners.iter().find_map(|it| it.clone().ok().flatten()) {
            None if let Some(Err(error)) = owners.into_iter().find(Result::is_err) => {
                return Err(error);
            }
            None => read_owner(main).await?,
            owner => owner,
        };
        let mut former = BTreeSet::from_iter(named.iter().map(|it| it.location.clone()));
        former.retain(|location| buckets.iter().all(|it| it.location != *location));
        Ok(Self { buckets, former: Vec::from_iter(former), owner, addresses })
    }

    /// Stores this in the place of a setting that is damaged. One that is whole stays.
    pub async fn mend(&self, main: &Store) -> Result<()> {
        let is_damaged =
            |bytes: &[u8]| matches!(Self::open(Self::KEY, bytes), Err(Error::Damaged { .. }));
        if let Some(damaged) = main.get(Self::KEY).await?.filter(|it| is_damaged(&it.bytes)) {
            main.replace(Self::KEY, self, Condition::Is(damaged.version)).await?;
        }
        Ok(())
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
        let logs = buckets.iter().filter_map(|it| Some((it, main.elsewhere(&it.location).ok()?)));
        let logs = Vec::from_iter(logs);
        let switch = |setting: &mut Self| {
            // One that stays may not have been reached.
            let new = logs.iter().filter(|(it, _)| !setting.buckets.contains(it));
            let addresses = Vec::from_iter(new.map(|(_, log)| log.address()));
            // Nobody has checked the address of a process that can reach no log bucket.
            let own = main.reaches_elsewhere().then(|| main.address());
            setting.addresses.extend(addresses.into_iter().chain(own));
            setting.former = setting.locations().filter(is_left).cloned().collect();
            (setting.buckets, setting.owner) = (buckets.to_vec(), owner);
        };
        Self::update(main, switch).await
    }

    /// What [`list_traffic`] finds in a log bucket, if that is still this cluster's afterwards. Nothing
    /// else may be deleted there.
    pub async fn list_traffic(&self, log: &Store) -> Result<BTreeSet<String>> {
        let keys = list_traffic(log).await?;
        let other = || Error::Unavailable("it has been wiped, or is not this cluster's".into());
        is_owned(log, self.owner).await?.then_some(keys).ok_or_else(other)
    }

    /// Forgets a former bucket, whatever it holds.
    pub async fn forget(main: &Store, location: &str) -> Result<Self> {
        Self::update(main, |setting| setting.former.retain(|it| it != location)).await
    }

    /// The lanes that have yet to follow this setting.
    pub async fn stragglers(&self, main: &Store) -> Result<Vec<Straggler>> {
        let straggler = |manifest: &Manifest| {
            let Manifest { lane, layout, epoch, .. } = manifest;
            let carries_shards = manifest.held().next().is_some();
            let locations = layout.sets().flatten().map(|it| it.location.clone()).collect();
            let is_behind = layout.sets().any(|it| it != self.buckets)
                || (carries_shards && layout.buckets(*epoch) != self.buckets);
            is_behind.then_some(Straggler { lane: *lane, locations })
        };
        Ok(View::load(main).await?.manifests.iter().filter_map(straggler).collect())
    }

    /// The lanes with slots on log buckets of which two have been wiped, or are at `lost` locations.
    pub async fn damaged_lanes(main: &Store, lost: &[String]) -> Result<Vec<Lane>> {
        let manifests = View::load(main).await?.manifests;
        let sets = BTreeSet::from_iter(manifests.iter().flat_map(|it| it.layout.sets()));
        let verdicts = join_all(sets.iter().map(|set| has_lost_two(main, set, lost))).await;
        let damaged = Vec::from_iter(sets.iter().zip(verdicts).filter(|it| it.1).map(|it| *it.0));
        let lanes = manifests.iter().filter(|it| it.layout.sets().any(|it| damaged.contains(&it)));
        Ok(lanes.map(|it| it.lane).collect())
    }

    /// Edits the stored setting, and gives the result. After a lost race, `edit` runs again. It writes
    /// even if nothing changes, so that no late put of an earlier change can land afterwards.
    async fn update(main: &Store, edit: impl Fn(&mut Self)) -> Result<Self> {
        loop {
            let (mut setting, condition) = match main.load::<Self>(Self::KEY).await? {
                Some((setting, version)) => (setting, Condition::Is(version)),
                None => (Self::default(), Condition::Absent),
            };
            edit(&mut setting);
            if let Race::Won(_) = main.replace(Self::KEY, &setting, condition).await? {
                return Ok(setting);
            }
        }
    }

    /// Gives a wiped bucket a new identity, under which the next epochs use it again. An empty bucket
    /// at an address that nobody has vouched for may just be the wrong one.
    pub async fn rejoin(main: &Store, wiped: &LogBucket) -> Result<()> {
        let setting = Self::load(main).await?;
        if setting.buckets.contains(wiped) {
            setting.check_address(main, &wiped.location).await?;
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

/// Whether two of these three buckets have been wiped, or are at `lost` locations.
pub(crate) async fn has_lost_two(main: &Store, set: &[LogBucket], lost: &[String]) -> bool {
    let is_gone = async |bucket: &LogBucket| {
        lost.contains(&bucket.location) || bucket.is_whole(main).await == Ok(false)
    };
    // Two that are whole, or two that are gone, settle it without the third.
    let looks = set.iter().map(|it| Box::pin(is_gone(it)));
    let (first, _, rest) = select_all(looks).await;
    let (second, _, rest) = select_all(rest).await;
    if first == second { first } else { select_all(rest).await.0 }
}
