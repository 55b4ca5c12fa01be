//! A commit that takes all its pages from a state of another volume.

use serde::{Deserialize, Serialize};

use crate::{Attributes, Changes, Head, Lsn, PageSet, Proposal, Resize, VolumeName};

/// Names the state that a volume starts from. It names no object, so the parent's may be merged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(VolumeName, Head)", into = "(VolumeName, Head)")]
pub struct Fork {
    /// The volume that has the pages.
    pub parent: VolumeName,
    /// A durable state of it.
    pub state: Head,
    pub(crate) pages: PageSet,
}

impl Fork {
    /// The commit that takes the place of a fork which has failed, on a `base` where its volume does not exist.
    pub fn fence(volume: &VolumeName, base: Lsn) -> Proposal {
        Proposal {
            volume: volume.clone(),
            id: format!("failed-fork-{}", base.next()).parse().expect("it is a short id"),
            base: base.into(),
            reads: None,
            changes: Changes::default(),
            resize: Resize::Delete,
            attributes: Attributes::with_note(String::from("in place of a fork that failed")),
        }
    }
}

impl From<(VolumeName, Head)> for Fork {
    fn from((parent, state): (VolumeName, Head)) -> Self {
        Self { parent, state, pages: std::iter::once(0..state.page_count).collect() }
    }
}

impl From<Fork> for (VolumeName, Head) {
    fn from(fork: Fork) -> Self {
        (fork.parent, fork.state)
    }
}
