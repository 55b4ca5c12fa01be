//! A cluster's small objects, which each generation holds byte for byte.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_access::merge_revoked;
use fencepost_bucket::{Identity, Listed, Store, Version, envelope, envelope::Stored};
use fencepost_consumers::{
    FOLDER as CONSUMERS, Oldest, SPILLS, has_fallen_behind, missing_spill, newly_expired,
    spill_keys,
};
use fencepost_core::{Error, Result, Shard};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};

pub const IDENTITY: &str = "identity";
pub const REVOKED: &str = "revoked";
const GUARDED: &str = "guarded";
const TRANSACTIONS: &str = "transactions";
/// From this format on, transactions run side by side unless that setting says otherwise.
const CONCURRENT_FORMAT: u16 = 6;
const EXPIRY: &str = "expiry/";
const BANS: &str = "bans/";

/// Read before the logs, so that no cursor is past its volume's head.
pub const BEFORE_LOGS: &[&str] = &[CONSUMERS];
/// Read after them, so that `expiry/` covers all that the segments have lost to retention, and
/// no consumer lacks its count of partitions.
pub const AFTER_LOGS: &[&str] = &[
    IDENTITY,
    GUARDED,
    REVOKED,
    "retention",
    "plan",
    "time-zone",
    TRANSACTIONS,
    "partitions/",
    EXPIRY,
    BANS,
];
/// These say what must not happen, so they never go back in time.
const LASTING: [&str; 4] = [IDENTITY, GUARDED, REVOKED, BANS];

const READS_AT_ONCE: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings(pub BTreeMap<String, Bytes>);

/// What the source's listings showed of the objects that [`Settings`] has.
pub type Versions = BTreeMap<String, Version>;

impl Settings {
    /// Takes in what has changed among these keys and folders, and gives the damage that it met.
    ///
    /// An object that is damaged or gone keeps its earlier copy. Nodes delete only bans.
    pub async fn update(
        &mut self,
        source: &Store,
        (names, cluster): (&[&str], u128),
        versions: &mut Versions,
    ) -> Result<Vec<Error>> {
        let listed = try_join_all(names.iter().map(|name| list(source, name))).await?.concat();
        if names.contains(&BANS) {
            let is_listed = |key: &str| listed.iter().any(|object| object.key == key);
            self.0.retain(|key, _| !key.starts_with(BANS) || is_listed(key));
        }
        versions.retain(|key, _| self.0.contains_key(key));
        let is_new =
            |it: &Listed| it.version.is_none() || it.version.as_ref() != versions.get(&it.key);
        let read = |object: Listed| async move {
            Ok::<_, Error>((source.get_unhurried(&object.key).await?, object))
        };
        let reads = Vec::from_iter(listed.into_iter().filter(is_new).map(read));
        let found: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().await?;
        let mut damage = Vec::new();
        for (found, Listed { key, version, .. }) in found {
            let Some(found) = found else { continue };
            let checked = match self.checked(&key, found.bytes, cluster) {
                Ok(bytes) if key.starts_with(CONSUMERS) => {
                    self.add_spills(source, &key, bytes).await
                }
                checked => checked,
            };
            match checked {
                Ok(bytes) => {
                    versions.extend(version.map(|version| (key.clone(), version)));
                    self.0.insert(key, bytes);
                }
                // Without the list, a recovered cluster would accept revoked tokens.
                Err(error @ Error::Damaged { .. })
                    if key != REVOKED || self.0.contains_key(&key) =>
                {
                    damage.push(error);
                }
                Err(error) => return Err(error),
            }
        }
        if names.contains(&CONSUMERS) {
            self.drop_unnamed_spills();
        }
        Ok(damage)
    }

    /// Takes in the objects that a consumer's record names, and gives that record. If one of them has
    /// been replaced meanwhile, it is a later record.
    async fn add_spills(&mut self, source: &Store, key: &str, mut record: Bytes) -> Result<Bytes> {
        let mut missed = BTreeSet::new();
        loop {
            let mut lacking = spill_keys(key, &record)?;
            lacking.retain(|spill| !self.0.contains_key(spill));
            if lacking.is_empty() {
                return Ok(record);
            }
            let found = try_join_all(lacking.iter().map(|it| source.get_unhurried(it))).await?;
            let missed_before = missed.len();
            for (spill, found) in lacking.into_iter().zip(found) {
                match found {
                    Some(found) => {
                        envelope::version(&spill, &found.bytes)?;
                        self.0.insert(spill, found.bytes);
                    }
                    None if missed.insert(spill.clone()) => {}
                    None => return Err(missing_spill(&spill)),
                }
            }
            if missed.len() > missed_before {
                record = source.get_unhurried(key).await?.map_or(record, |found| found.bytes);
            }
        }
    }

    fn drop_unnamed_spills(&mut self) {
        let owner = |key: &String| Some(key.strip_prefix(SPILLS)?.split_once('/')?.0.to_owned());
        let owners = BTreeSet::from_iter(self.0.keys().filter_map(owner));
        let records =
            owners.iter().filter_map(|it| self.0.get_key_value(&format!("{CONSUMERS}{it}")));
        let named = records.flat_map(|(key, record)| spill_keys(key, record).unwrap_or_default());
        let named = BTreeSet::from_iter(named);
        self.0.retain(|key, _| !key.starts_with(SPILLS) || named.contains(key));
    }

    /// What has expired since `earlier`. An object that has its checksum and cannot be decoded is left
    /// to whoever recovers it, here and in [`Self::consumers_behind`].
    pub fn expired_since(&self, earlier: &Self) -> Oldest {
        let changed = self.under(EXPIRY).filter(|(key, bytes)| earlier.0.get(*key) != Some(bytes));
        Oldest::from_iter(changed.flat_map(|(key, bytes)| {
            newly_expired(key, earlier.0.get(key).map(|it| &it[..]), bytes).unwrap_or_default()
        }))
    }

    /// The consumers that need history from before `oldest`, each with its object.
    pub fn consumers_behind(&self, oldest: &Oldest) -> BTreeMap<String, Bytes> {
        let is_behind =
            |key| !oldest.is_empty() && has_fallen_behind(key, &self.0, oldest) == Ok(true);
        let behind = self.under(CONSUMERS).filter(|(key, _)| is_behind(key.as_str()));
        behind.map(|(key, bytes)| (key.clone(), bytes.clone())).collect()
    }

    fn under(&self, folder: &'static str) -> impl Iterator<Item = (&String, &Bytes)> {
        self.0.iter().filter(move |(key, _)| key.starts_with(folder))
    }

    /// Takes a shard's expiry from `earlier`. A later one could pass the heads of a shard that has
    /// stayed behind.
    pub fn keep_expiry(&mut self, shard: Shard, earlier: &Self, versions: &mut Versions) {
        let key = format!("{EXPIRY}{shard}");
        versions.remove(&key);
        self.0.remove(&key);
        self.0.extend(earlier.0.get(&key).map(|bytes| (key, bytes.clone())));
    }

    /// These settings, but with the keys, the revoked tokens and the bans of `newest`.
    pub fn with_lasting(mut self, newest: &Self) -> Self {
        let lasts = |(key, _): &(String, Bytes)| LASTING.iter().any(|name| key.starts_with(name));
        self.0.extend(newest.0.clone().into_iter().filter(lasts));
        self
    }

    /// The same for a recovery. The newest identity brings its format along. If that is what has made
    /// transactions concurrent, the exceptions come along too.
    pub fn for_recovery(mut self, newest: &Self) -> Self {
        let is_concurrent = |of: &Self| {
            let format = of.0.get(IDENTITY).and_then(|it| envelope::version(IDENTITY, it).ok());
            format >= Some(CONCURRENT_FORMAT)
        };
        if is_concurrent(newest) && !is_concurrent(&self) {
            self.0.extend(newest.0.get(TRANSACTIONS).map(|it| (TRANSACTIONS.into(), it.clone())));
        }
        self.with_lasting(newest)
    }

    /// All but those of bans and spills, which do no harm where they are not needed.
    pub fn keys(&self) -> BTreeSet<String> {
        let matters = |key: &&String| !key.starts_with(BANS) && !key.starts_with(SPILLS);
        self.0.keys().filter(matters).cloned().collect()
    }

    fn checked(&self, key: &str, bytes: Bytes, cluster: u128) -> Result<Bytes> {
        if key != GUARDED && !key.starts_with(BANS) {
            envelope::version(key, &bytes)?;
        }
        match (key, self.0.get(key)) {
            (IDENTITY, _) if Identity::open(key, &bytes)?.id != cluster => Err(another_cluster()),
            (IDENTITY, Some(earlier)) => merge_identity(earlier, bytes),
            (REVOKED, Some(earlier)) => merge_revoked(earlier, bytes),
            _ => Ok(bytes),
        }
    }
}

/// The source's identity, but with no secret that `saved` has retired, and no overlap that it has
/// shortened. The source's may have been put back, and even been rotated again since.
fn merge_identity(saved: &Bytes, found: Bytes) -> Result<Bytes> {
    let (old, new) = (Identity::open(IDENTITY, saved)?, Identity::open(IDENTITY, &found)?);
    let (known, mut merged) = (&old.rotation, new.clone());
    let Some(since) = new.rotation.count.checked_sub(known.count) else {
        return Ok(saved.clone());
    };
    let former = &mut merged.rotation.former;
    // Only what a rotation of the saved secret has added can be new to the backup.
    let unknown_from = match former.len().checked_sub(since as usize) {
        None => 0,
        Some(_) => former.iter().position(|it| it.secret == old.secret).unwrap_or(former.len()),
    };
    let unknown = former.split_off(unknown_from);
    former.retain_mut(|secret| {
        let before = known.former.iter().find(|it| it.secret == secret.secret);
        before.inspect(|it| secret.retires_at = secret.retires_at.min(it.retires_at)).is_some()
    });
    former.extend(unknown);
    Ok(if merged == new { found } else { merged.seal_as(envelope::version(IDENTITY, &found)?) })
}

pub fn another_cluster() -> Error {
    Error::Invalid("the backup is of another cluster; give each cluster a prefix of its own".into())
}

/// A single key is given without a version, so it is always read.
async fn list(source: &Store, name: &str) -> Result<Vec<Listed>> {
    if name.ends_with('/') {
        return source.list(name).await;
    }
    Ok(vec![Listed { key: name.into(), size_bytes: 0, version: None }])
}

#[cfg(test)]
mod tests {
    use fencepost_bucket::{FormerSecret, Rotation};
    use fencepost_core::Timestamp;

    use super::*;

    /// Each former secret comes with the end of its overlap.
    fn identity(count: u32, secret: u8, former: &[(u8, u64)]) -> Bytes {
        let retiring = |&(byte, end): &(u8, u64)| FormerSecret {
            secret: [byte; 32],
            retires_at: Timestamp(end),
        };
        let former = former.iter().map(retiring).collect();
        let rotation = Rotation { count, former, ..Rotation::default() };
        Identity { id: 1, secret: [secret; 32], rotation }.seal()
    }

    #[test]
    fn a_recovery_to_before_the_upgrade_keeps_serial_shops_serial() {
        let settings = |format, transactions: Option<&'static str>| {
            let identity = Identity { id: 1, secret: [0; 32], rotation: Rotation::default() };
            let transactions = transactions.map(|it| (TRANSACTIONS.into(), it.into()));
            let identity = (IDENTITY.into(), identity.seal_as(format));
            Settings(transactions.into_iter().chain([identity]).collect())
        };
        let newest = settings(6, Some("bank is serial"));
        assert!(settings(5, None).for_recovery(&newest) == newest);
        for own in [settings(6, None), settings(6, Some("all are serial"))] {
            assert!(own.clone().for_recovery(&newest) == own);
        }
    }

    #[test]
    fn an_identity_that_was_put_back_revives_no_secret() {
        let retired = identity(1, 1, &[]);
        let [short, long] = [5, 9].map(|end| identity(1, 1, &[(0, end)]));
        let rotated = identity(2, 2, &[(1, 9)]);
        for (case, (saved, found, merged)) in [
            (&retired, &long, &retired),
            (&short, &long, &short),
            (&retired, &identity(0, 0, &[]), &retired),
            (&retired, &identity(2, 2, &[(0, 9), (1, 9)]), &rotated),
            (&retired, &identity(1, 7, &[(0, 9)]), &identity(1, 7, &[])),
            (&long, &retired, &retired),
            (&retired, &rotated, &rotated),
            (&retired, &identity(4, 4, &[(3, 9)]), &identity(4, 4, &[(3, 9)])),
        ]
        .into_iter()
        .enumerate()
        {
            let settings = Settings([(IDENTITY.into(), saved.clone())].into());
            assert_eq!(&settings.checked(IDENTITY, found.clone(), 1).unwrap(), merged, "{case}");
        }
    }
}
