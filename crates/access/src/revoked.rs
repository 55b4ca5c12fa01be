//! The list of tokens that were stopped before their expiry.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fencepost_bucket::{Condition, Race, Store, envelope::Stored};
use fencepost_core::{Author, Error, Result, Timestamp};
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};

use crate::{Grant, Keys, Scope, rotation::LAST_USE};

const KEY: &str = "revoked";
/// An entry stays this long after its token has expired, for nodes whose clocks are behind.
const KEPT_S: u64 = 30 * 24 * 3600;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Revoked {
    /// Claims and not tokens, since one token can be spelled in several ways. They lie under their
    /// expiry, so that a commit can look for its own without copying them.
    tokens: BTreeMap<u64, BTreeSet<(Claims, LaterClaims)>>,
    /// A number that rises with each revocation of the subject. See [`Grant::after_revocation`].
    subjects: BTreeMap<Author, u64>,
}

/// Those of formats 1 to 4: the scope, `write`, the consumer and the expiry.
type Claims = (Scope, bool, Option<String>, u64);
/// `till` and the subject.
type LaterClaims = (bool, Option<Author>);

#[derive(Serialize, Deserialize)]
struct Encoded(Vec<Claims>, Added<(Vec<LaterClaims>, BTreeMap<Author, u64>)>);

impl From<Revoked> for Encoded {
    fn from(list: Revoked) -> Self {
        let (claims, later) = list.tokens.into_values().flatten().unzip();
        Self(claims, Added((later, list.subjects)))
    }
}

impl From<Encoded> for Revoked {
    fn from(Encoded(claims, Added((later, subjects))): Encoded) -> Self {
        let (mut list, mut later) = (Self { subjects, ..Self::default() }, later.into_iter());
        claims.into_iter().for_each(|it| list.add((it, later.next().unwrap_or_default())));
        list
    }
}

impl Stored for Revoked {
    const KIND: [u8; 4] = *b"FPRV";
}

impl Revoked {
    /// A store has no list until it issues a token.
    pub(crate) async fn read(store: &Store) -> Result<Option<Self>> {
        Ok(store.load(KEY).await?.map(|(list, _)| list))
    }

    /// Makes the empty list, unless there is one.
    pub(crate) async fn begin(store: &Store) -> Result<()> {
        store.create(KEY, Self::default().seal()).await.map(drop)
    }

    pub(crate) fn check(&self, grant: &Grant) -> Result<()> {
        let is_same = |((scope, write, consumer, _), (till, subject)): &(Claims, LaterClaims)| {
            (scope, write, consumer) == (&grant.scope, &grant.write, &grant.consumer)
                && (till, subject) == (&grant.till, &grant.subject)
        };
        let is_listed = self.tokens.get(&grant.expires_s).is_some_and(|it| it.iter().any(is_same));
        let last = grant.subject.as_ref().map_or(0, |subject| self.last_of(subject));
        match is_listed || last > grant.after_revocation {
            true => Err(Error::Unauthenticated("the token has been revoked".into())),
            false => Ok(()),
        }
    }

    fn last_of(&self, subject: &Author) -> u64 {
        self.subjects.get(subject).copied().unwrap_or(0)
    }

    fn add(&mut self, token @ ((.., expires_s), _): (Claims, LaterClaims)) {
        self.tokens.entry(expires_s).or_default().insert(token);
    }

    /// Adds the revocations that only `other` has.
    pub(crate) fn merge(&mut self, other: Self) {
        other.tokens.into_values().flatten().for_each(|token| self.add(token));
        for (subject, last) in other.subjects {
            let own = self.subjects.entry(subject).or_default();
            *own = last.max(*own);
        }
    }

    /// Edits the stored list, and waits until no node has a request that the list forbids.
    async fn change(store: &Store, edit: impl Fn(&mut Self)) -> Result<()> {
        loop {
            let (mut list, condition) = match store.load::<Self>(KEY).await? {
                Some((list, version)) => (list, Condition::Is(version)),
                None => (Self::default(), Condition::Absent),
            };
            let is_kept = |expires_s: &u64, now: Timestamp| {
                expires_s.saturating_add(KEPT_S) > now.0 / 1_000_000
            };
            let now = store.host().now();
            if !list.tokens.keys().all(|expires_s| is_kept(expires_s, now)) {
                // Either clock may be wrong, and a token that is dropped too early works again.
                let now = now.min(store.time().await.unwrap_or_default());
                list.tokens.retain(|expires_s, _| is_kept(expires_s, now));
            }
            edit(&mut list);
            if let Race::Won(_) = store.replace(KEY, &list, condition).await? {
                tokio::time::sleep(LAST_USE).await;
                return Ok(());
            }
        }
    }
}

/// Has every node of the store refuse a token, and returns once its last requests have ended.
pub async fn revoke(store: &Store, keys: &Keys, token: &str) -> Result<()> {
    let Grant { scope, write, consumer, expires_s, till, subject, .. } = keys.check(token)?;
    let token = ((scope, write, consumer, expires_s), (till, subject));
    Revoked::change(store, |list| list.add(token.clone())).await
}

/// The same for every token that has been issued to a subject so far.
pub async fn revoke_subject(store: &Store, subject: &Author) -> Result<()> {
    // A count would do, but for a list that has lost its last revocations in a recovery.
    let next = |list: &Revoked| store.host().now().0.max(list.last_of(subject) + 1);
    Revoked::change(store, |list| _ = list.subjects.insert(subject.clone(), next(list))).await
}

/// The [`Grant::after_revocation`] of a new token for this subject.
pub async fn last_revocation(store: &Store, subject: &Author) -> Result<u64> {
    Ok(Revoked::read(store).await?.unwrap_or_default().last_of(subject))
}

/// The stored list `newer`, with any revocation that only `older` has.
pub fn merge_revoked(older: &[u8], newer: Bytes) -> Result<Bytes> {
    let (old, new) = (Revoked::open(KEY, older)?, Revoked::open(KEY, &newer)?);
    let mut merged = new.clone();
    merged.merge(old);
    Ok(if merged == new { newer } else { merged.seal() })
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use fencepost_bucket::{MemoryBucket, VirtualHost};

    use super::*;

    fn grant(subject: Option<&str>, after_revocation: u64) -> Grant {
        let subject = subject.map(|it| it.parse().unwrap());
        Grant { subject, after_revocation, expires_s: 9, ..Grant::everything() }
    }

    #[test]
    fn a_list_of_format_4_and_a_later_one_merge_into_all_of_their_revocations() {
        #[derive(Serialize, Deserialize)]
        struct Format4(Vec<Claims>);
        impl Stored for Format4 {
            const KIND: [u8; 4] = Revoked::KIND;
        }
        let of_ann = |last| {
            let subjects = [("ann".parse().unwrap(), last)].into();
            Revoked { subjects, ..Revoked::default() }.seal()
        };
        let old = Format4(vec![(Scope::Prefix(String::new()), true, None, 9)]).seal();
        let merged = merge_revoked(&of_ann(7), merge_revoked(&old, of_ann(5)).unwrap()).unwrap();
        let list = Revoked::open(KEY, &merged).unwrap();
        let grants = [(None, 0), (Some("ann"), 5), (Some("ann"), 7), (Some("bob"), 0)];
        let holds = grants.map(|(subject, after)| list.check(&grant(subject, after)).is_ok());
        assert_eq!(holds, [false, false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_clock_that_is_far_ahead_of_the_stores_drops_no_revocation() {
        // The bucket's clock starts in 1970.
        let store = Store::new(Arc::<MemoryBucket>::default(), Arc::new(VirtualHost::new(0)));
        let token = ((Scope::Prefix(String::new()), true, None, 9), (false, None));
        Revoked::change(&store, |list| list.add(token.clone())).await.unwrap();
        for is_kept in [true, false] {
            revoke_subject(&store, &"ann".parse().unwrap()).await.unwrap();
            let list = Revoked::read(&store).await.unwrap().unwrap();
            assert_eq!(list.check(&grant(None, 0)).is_err(), is_kept);
            tokio::time::sleep(Duration::from_secs(KEPT_S)).await;
        }
    }
}
