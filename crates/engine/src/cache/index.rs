//! What a checkpoint writes beside a volume's pages, so that the next process can use them.

use bytes::Bytes;
use fencepost_core::{Head, VolumeName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Listing;

/// Changes with the layout, so that another release's index is never misread.
const VERSION: u32 = 1;

/// Whose index it is.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    version: u32,
    store: u128,
    volume: VolumeName,
}

impl Owner {
    pub fn new(store: u128, volume: VolumeName) -> Self {
        Self { version: VERSION, store, volume }
    }
}

/// Commits go on during a checkpoint, so each page is listed as of some state from `from` to
/// `until`. A write sets bytes to values, whatever they were. So replaying every commit after `from`
/// makes all pages right, once it has reached `until`. A shift must not apply twice, so a page that has
/// one in between is given up.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub from: Head,
    pub until: Head,
    pub listing: Listing,
}

impl Index {
    /// The owner and the index in postcard, then their XXH3-128.
    pub fn encode(&self, owner: &Owner) -> Bytes {
        let mut bytes = postcard::to_stdvec(&(owner, self)).expect("every sequence has a length");
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        bytes.into()
    }

    /// `None` if it is damaged, or not `owner`'s.
    pub fn decode(bytes: &[u8], owner: &Owner) -> Option<Self> {
        let (covered, checksum) = bytes.split_last_chunk()?;
        let covered = (xxh3_128(covered) == u128::from_le_bytes(*checksum)).then_some(covered)?;
        let (found, rest) = postcard::take_from_bytes::<Owner>(covered).ok()?;
        (found == *owner).then(|| postcard::from_bytes(rest).ok())?
    }
}
