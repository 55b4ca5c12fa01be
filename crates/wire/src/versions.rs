//! How two nodes agree on a version of the peer protocol.
//!
//! A version only appends variants to the one before, and a node sends a variant only where both
//! ends speak its version. A field that is [`Added`](crate::encoding::Added) needs no new version.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The versions of the peer protocol that a node speaks. As text it is `6-7`, or `6` for just one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The first.
    pub oldest: u32,
    /// The last.
    pub newest: u32,
}

impl Versions {
    /// This release's. A release that raises `newest` goes on speaking the version before, so that
    /// nodes can be upgraded one at a time.
    pub const SPOKEN: Self = Self { oldest: 6, newest: 8 + cfg!(feature = "next-release") as u32 };

    /// Reads the text.
    pub fn parse(text: &str) -> Option<Self> {
        let (oldest, newest) = text.split_once('-').unwrap_or((text, text));
        let (oldest, newest) = (oldest.parse().ok()?, newest.parse().ok()?);
        (oldest <= newest).then_some(Self { oldest, newest })
    }

    /// Whether a message of this version may be sent to a node that speaks these. Each end of a link
    /// keeps the other's, from its `Hello` or its `Report`.
    pub fn allow(self, version: u32) -> bool {
        Self::SPOKEN.agree(self).is_ok_and(|agreed| version <= agreed)
    }

    /// The highest version that both nodes speak. Either comes to the same.
    ///
    /// # Errors
    /// If there is none, the words with which this node refuses the other.
    pub fn agree(self, other: Self) -> Result<u32, String> {
        let highest = self.newest.min(other.newest);
        if highest < self.oldest.max(other.oldest) {
            // Diallers of every release know this refusal by the words "speaks peer protocol".
            return Err(format!(
                "speaks peer protocol {self}, not {other}; upgrade the older node"
            ));
        }
        Ok(highest)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "{}", self.newest),
            false => write!(f, "{}-{}", self.oldest, self.newest),
        }
    }
}
