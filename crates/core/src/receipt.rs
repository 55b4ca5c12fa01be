//! What stays of a commit whose writes have been erased.

use serde::{Deserialize, Serialize};

use crate::{Attributes, Commit, CommitId, Head};

/// Enough of a commit to tell its writer that it was saved, and nothing that it wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// See [`Commit::head`].
    pub head: Head,
    /// See [`Commit::id`].
    pub id: CommitId,
    /// See [`Commit::digest`].
    pub digest: u64,
    /// Only the id of its SQL transaction, since a note or an author may name a person.
    pub attributes: Attributes,
}

impl From<&Commit> for Receipt {
    fn from(commit: &Commit) -> Self {
        let transaction = commit.attributes.transaction().and_then(|id| id.parse().ok());
        let attributes =
            transaction.iter().fold(Attributes::default(), Attributes::and_transaction);
        Self { head: commit.head, id: commit.id.clone(), digest: commit.digest, attributes }
    }
}
