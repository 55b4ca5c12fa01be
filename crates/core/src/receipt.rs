//! What stays of a commit whose writes have been erased.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::rows::Origin;
use crate::{Attributes, Commit, CommitId, Head, Lsn};

/// Enough of a commit to tell its writer that it was saved, and nothing that it wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// See [`Commit::head`].
    pub head: Head,
    /// See [`CommitId::concealed`].
    pub id: CommitId,
    /// See [`Commit::digest`].
    pub digest: u64,
    /// The concealed id of its SQL transaction, and what a node noted of a fork or a restore. Another
    /// note or an author may name a person.
    pub attributes: Attributes,
}

impl From<&Commit> for Receipt {
    fn from(commit: &Commit) -> Self {
        let (given, mut kept) = (&commit.attributes, Attributes::default());
        let target = given.note().strip_prefix(Origin::RESTORE_NOTE);
        if commit.changes.fork().is_some() || target.is_some_and(|lsn| lsn.parse::<u64>().is_ok()) {
            kept = Attributes::with_note(given.note()).and_concealed_id(&commit.id);
            kept = given.forked_at().into_iter().fold(kept, Attributes::and_forked_at);
        }
        // A search for a transaction starts at the base with which its id begins.
        if let Some(id) = given.transaction()
            && let Some(Ok(base)) = id.split_once('-').map(|(base, _)| base.parse::<u64>())
            && base < commit.lsn().0
        {
            let id = format!("{base}~{:032x}", Self::hash_of(id));
            kept = kept.and_transaction(&id.parse().expect("it is a short id"));
        }
        Self {
            head: commit.head,
            id: commit.id.concealed(),
            digest: commit.digest,
            attributes: kept,
        }
    }
}

impl Receipt {
    /// What it keeps of an id, since a client may have named a person there.
    pub fn hash_of(id: &str) -> u128 {
        let mut hasher = Xxh3Default::new();
        // The hash of up to 16 bytes could be reversed.
        hasher.update(b"the id of an erased commit");
        hasher.update(id.as_bytes());
        hasher.digest128()
    }

    /// The base and the hash of a transaction's id, if this is a receipt's form of it.
    pub fn transaction(kept: &str) -> Option<(Lsn, u128)> {
        let (base, hash) = kept.split_once('~')?;
        Some((Lsn(base.parse().ok()?), u128::from_str_radix(hash, 16).ok()?))
    }
}

impl CommitId {
    /// What stands for it in a [`Receipt`].
    #[must_use]
    pub fn concealed(&self) -> Self {
        Self::from_random(Receipt::hash_of(self.as_str()))
    }
}
