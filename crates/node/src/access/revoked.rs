//! The list of tokens that were stopped before their expiry.

use std::collections::BTreeSet;

use bytes::Bytes;
use fencepost_bucket::{Condition, Race, Store, envelope::Stored};
use fencepost_core::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Grant, Keys};

const KEY: &str = "revoked";
/// An entry stays this long after its token has expired, for nodes whose clocks are behind.
const KEPT_S: u64 = 30 * 24 * 3600;

/// Grants and not tokens, since one token can be spelled in several ways.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Revoked(BTreeSet<Grant>);

impl Stored for Revoked {
    const KIND: [u8; 4] = *b"FPRV";
}

impl Revoked {
    /// A store has no list until it issues a token.
    pub(super) async fn read(store: &Store) -> Result<Option<Self>> {
        Ok(store.load(KEY).await?.map(|(list, _)| list))
    }

    /// Makes the empty list, unless there is one.
    pub(super) async fn begin(store: &Store) -> Result<()> {
        store.create(KEY, Self::default().seal()).await.map(drop)
    }

    pub(super) fn check(&self, grant: &Grant) -> Result<()> {
        match self.0.contains(grant) {
            true => Err(Error::Unauthenticated("the token has been revoked".into())),
            false => Ok(()),
        }
    }
}

/// Has every node of the store refuse a token, as soon as it next reads the list.
pub async fn revoke(store: &Store, keys: &Keys, token: &str) -> Result<()> {
    let grant = keys.check(token)?;
    loop {
        let (mut list, condition) = match store.load::<Revoked>(KEY).await? {
            Some((list, version)) => (list, Condition::Is(version)),
            None => (Revoked::default(), Condition::Absent),
        };
        let now_s = store.host().now().0 / 1_000_000;
        list.0.retain(|listed| listed.expires_s.saturating_add(KEPT_S) > now_s);
        if !list.0.insert(grant.clone()) {
            return Ok(());
        }
        if let Race::Won(_) = store.put(KEY, list.seal(), condition).await? {
            return Ok(());
        }
    }
}

/// The stored list `newer`, with any token that only `older` has.
pub fn merge_revoked(older: &[u8], newer: Bytes) -> Result<Bytes> {
    let (Revoked(old), Revoked(new)) = (Revoked::open(KEY, older)?, Revoked::open(KEY, &newer)?);
    Ok(if new.is_superset(&old) { newer } else { Revoked(&old | &new).seal() })
}
