//! A commit that takes all its pages from a state of another volume.

use serde::{Deserialize, Serialize};

use crate::{Head, PageSet, VolumeName};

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
