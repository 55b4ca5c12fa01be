//! How the recoveries of one prefix keep out of each other's way.
//!
//! Any that seems killed may only be paused, and its puts may land at any time. So the marker tells each
//! what earlier ones may write. The first to finish only creates objects. One that follows it with a later
//! generation must replace those, so it first puts a *hold* in the identity's place. No other can then
//! store the identity, which alone lets nodes start.

use std::collections::BTreeSet;

use bytes::Bytes;
use fencepost_access::merge_revoked;
use fencepost_bucket::envelope::{Decoder, Encoder, Stored};
use fencepost_bucket::{Condition, Race, Store, Version};
use fencepost_core::{Error, Result, Timestamp};
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};

use crate::settings::{IDENTITY, REVOKED};

/// In this folder it counts as data, so no node sets the prefix up meanwhile.
pub const MARKER: &str = "shards/recovering";
const HOLD: &str = "A recovery has yet to finish here. Run it again.\n";

#[derive(Serialize, Deserialize)]
pub struct Marker {
    pub cluster: u128,
    pub time: Option<Timestamp>,
    pub generation: u64,
    pub stage: Stage,
    pub nonce: u64,
    /// The generation's nonce. Another backup of the cluster has the same numbers.
    pub generation_nonce: Option<u64>,
    pub traces: Traces,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Copying,
    /// All under `shards/` is there.
    Finishing,
    /// The backup was damaged.
    Abandoned,
}

/// What this recovery and those before it may store. Release 0.5 does not say.
#[derive(Default, Serialize, Deserialize)]
pub struct Traces {
    /// The keys under `shards/`.
    pub parts: BTreeSet<String>,
    /// The keys of this one's settings.
    pub settings: BTreeSet<String>,
    /// Whether one before it had begun to finish.
    pub replaces: bool,
}

impl Stored for Marker {
    const KIND: [u8; 4] = *b"FPBR";

    fn encode(&self, to: &mut Encoder) {
        if to.format >= 6 {
            return to.put(self);
        }
        let Self { cluster, time, generation, stage, nonce, generation_nonce, traces } = self;
        to.put(&(cluster, time, generation, stage, nonce, Added(generation_nonce), Added(traces)));
    }

    fn decode(from: Decoder<'_>) -> Result<Self> {
        if from.format >= 6 {
            return from.take();
        }
        let (cluster, time, generation, stage, nonce, Added(generation_nonce), Added(traces)) =
            from.take()?;
        Ok(Self { cluster, time, generation, stage, nonce, generation_nonce, traces })
    }
}

impl Marker {
    /// Says whether the marker is then at that stage, by this call or by another.
    pub async fn enter(&mut self, store: &Store, version: Version, stage: Stage) -> Result<bool> {
        // Another recovery may have ended, and MinIO takes `If-Match` on a key that is gone.
        check_unused(store).await?;
        self.stage = stage;
        Ok(matches!(store.put(MARKER, self.seal(), Condition::Is(version)).await?, Race::Won(_)))
    }

    /// Shuts out any earlier recovery that had begun to finish.
    pub async fn writer<'a>(&self, store: &'a Store) -> Result<Writer<'a>> {
        let mut hold = None;
        while self.traces.replaces && hold.is_none() {
            // In this order, one that has been followed cannot take the hold back.
            let held = check_unused(store).await?;
            if store.load::<Self>(MARKER).await?.is_none_or(|(it, _)| it.nonce != self.nonce) {
                return Err(overtaken());
            }
            let text = format!("{HOLD}{:016x}\n", store.host().random());
            if let Race::Won(version) = store.put(IDENTITY, text.into(), over(held)).await? {
                hold = Some(version);
            }
        }
        Ok(Writer { store, hold })
    }
}

/// Stores the objects that differ between generations.
pub struct Writer<'a> {
    store: &'a Store,
    hold: Option<Version>,
}

impl Writer<'_> {
    /// Fails if another recovery has finished, or has shut this one out.
    pub async fn check(&self) -> Result<()> {
        (check_unused(self.store).await? == self.hold).then_some(()).ok_or_else(overtaken)
    }

    /// It replaces only what it has read before a look at its hold, and so nothing of a later recovery
    /// or of a node. Tokens may have been revoked since an earlier try stored their list.
    pub async fn put(&self, key: String, mut bytes: Bytes) -> Result<()> {
        let mut condition = Condition::Absent;
        while let Race::Lost(found) = self.store.put(&key, bytes.clone(), condition).await? {
            if key == REVOKED {
                bytes = merge_revoked(&bytes, found.bytes)?;
            } else if self.hold.is_none() {
                break;
            } else {
                self.check().await?;
            }
            condition = Condition::Is(found.version);
        }
        Ok(())
    }

    /// Lets nodes start, unless another recovery has shut this one out.
    pub async fn open(self, identity: Bytes) -> Result<()> {
        self.store.put(IDENTITY, identity, over(self.hold)).await.map(drop)
    }
}

fn over(version: Option<Version>) -> Condition {
    version.map_or(Condition::Absent, Condition::Is)
}

/// Gives the hold, if any. A node that started at the same moment as the recovery may have missed the
/// marker.
pub async fn check_unused(store: &Store) -> Result<Option<Version>> {
    match store.get(IDENTITY).await? {
        Some(found) if !found.bytes.starts_with(HOLD.as_bytes()) => Err(in_use(IDENTITY)),
        hold => Ok(hold.map(|it| it.version)),
    }
}

pub fn in_use(key: &str) -> Error {
    Error::Invalid(format!(
        "the store's prefix is in use, as it has {key:?}; recover to an empty one"
    ))
}

pub fn overtaken() -> Error {
    let why = "another recovery has taken the store over, or found the backup damaged";
    Error::Unavailable(why.into())
}
