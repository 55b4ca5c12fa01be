//! The one object of a lane that changes.

use std::{collections::BTreeMap, sync::Arc};

use fencepost_bucket::envelope::{Decoder, Encoder, Stored};
use fencepost_bucket::{Condition, Race, Store, Version};
use fencepost_core::{Error, Lane, Result, Shard};
use fencepost_history::ShardHistory;
use fencepost_wire::peers::Placement;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Layout, Position, SlotStore};

/// Who appends to a lane, where its log starts, and the compacted history of its shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The lane that it describes.
    pub lane: Lane,
    /// Rises with every write, so that no version recurs.
    pub counter: u64,
    /// The epoch of the last sequencer to claim the lane.
    pub epoch: Epoch,
    /// That sequencer's address, unless it has left the lane.
    pub sequencer: Option<String>,
    /// The node that it would have take over.
    pub standby: Option<String>,
    /// The first slot that segments may not cover.
    pub floor: Position,
    /// The fences of epochs under the floor that are not collected yet.
    pub ended: Vec<Position>,
    /// The epoch's first inbox entry that may be free.
    pub inbox: u64,
    /// Every shard that the lane carries or ever did.
    pub shards: BTreeMap<Shard, Claim>,
    /// Which of the epochs from the floor on lie on log buckets. It is stored from format 6 on.
    #[serde(skip)]
    pub layout: Layout,
    /// The version that was read or written.
    #[serde(skip)]
    version: Option<Version>,
    /// Those of that version.
    #[serde(skip)]
    stored: Counts,
}

/// The numbers in a manifest that no write may lower.
#[derive(Clone, Debug, Default, PartialEq)]
struct Counts {
    epoch: u32,
    /// The number of its epoch, and its slot.
    floor: (u32, u64),
    moves: Vec<(Shard, u32)>,
}

/// Where a shard is. Among all manifests, the claim with the most moves is the true one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// How often the shard had moved when the claim was made.
    pub moves: u32,
    /// The manifest's own lane if it carries the shard, else the lane that it gave the shard to.
    pub lane: Lane,
    /// The shard's segments. A giver drops them once the receiver has them.
    #[serde(with = "fencepost_wire::segments::stored_history")]
    pub history: Option<Arc<ShardHistory>>,
}

/// Tells one write of a lane's manifest from all others.
#[derive(Clone, Debug, Default)]
pub struct Revision {
    /// See [`Manifest::epoch`].
    pub epoch: Epoch,
    /// See [`Manifest::counter`].
    pub counter: u64,
    version: Option<Version>,
}

impl Revision {
    /// That of the manifest which is stored now, if there is one. It is fetched only if it is another.
    pub async fn renewed(self, store: &Store, lane: Lane) -> Result<Option<Self>> {
        match store.version(&Manifest::key(lane)).await? {
            None => Ok(None),
            same if same == self.version => Ok(Some(self)),
            Some(_) => Ok(Manifest::read(store, lane).await?.as_ref().map(Manifest::revision)),
        }
    }
}

/// What a write of a manifest came to.
#[must_use]
pub enum Save {
    /// It is stored.
    Won,
    /// This one is stored in its place.
    Lost(Box<Manifest>),
}

impl Stored for Manifest {
    const KIND: [u8; 4] = *b"FPMF";

    fn encode(&self, to: &mut Encoder) {
        to.put(self);
        match to.format >= Layout::FORMAT {
            true => to.put(&self.layout),
            false => assert!(self.layout.is_empty(), "a setting of log buckets raises the format"),
        }
    }

    fn decode(from: Decoder<'_>) -> Result<Self> {
        if from.format < Layout::FORMAT {
            return from.take();
        }
        let (manifest, layout) = from.take()?;
        Ok(Self { layout, ..manifest })
    }
}

impl Manifest {
    /// The key of a lane's manifest.
    pub fn key(lane: Lane) -> String {
        format!("lanes/{lane}/manifest")
    }

    /// Reads a lane's manifest. A lane that nobody has taken yet has a blank one.
    pub async fn load(store: &Store, lane: Lane) -> Result<Self> {
        if let Some(manifest) = Self::read(store, lane).await? {
            return Ok(manifest);
        }
        // A lane's first fence comes after its manifest and stays for ever. It tells a new lane
        // from one whose manifest was removed.
        if store.get(&Position::default().key(lane)).await?.is_none() {
            return Ok(Self::blank(lane));
        }
        Self::read(store, lane)
            .await?
            .ok_or_else(|| Error::damaged(Self::key(lane), "it is missing"))
    }

    /// The one manifest of a cluster that is recovered from these histories, each with the moves
    /// that it had made. One more move puts all their objects in earlier tenures.
    pub fn recovered(shards: impl Iterator<Item = (Shard, u32, Arc<ShardHistory>)>) -> Self {
        let lane = Lane::FIRST;
        let claim = |(shard, moves, history): (_, u32, _)| {
            (shard, Claim { moves: moves + 1, lane, history: Some(history) })
        };
        Self { counter: 1, shards: shards.map(claim).collect(), ..Self::blank(lane) }
    }

    /// Writes this manifest over the version that it was read as.
    pub async fn save(&mut self, store: &Store) -> Result<Save> {
        let (Counts { epoch, floor, moves }, new) = (&self.stored, self.counts());
        assert!(*epoch <= new.epoch, "a lane's epochs only grow");
        assert!(*floor <= new.floor, "a floor never falls");
        for (shard, moves) in moves {
            let new = self.shards.get(shard).map(|claim| claim.moves);
            assert!(Some(*moves) <= new, "a shard's count of moves only grows");
        }
        self.counter += 1;
        self.save_again(store).await
    }

    /// Repeats a [`Manifest::save`] that failed. That write may have landed and is known by its
    /// bytes, so nothing may have been changed since.
    pub async fn save_again(&mut self, store: &Store) -> Result<Save> {
        let key = Self::key(self.lane);
        let condition = self.version.clone().map_or(Condition::Absent, Condition::Is);
        Ok(match store.put(&key, self.seal(), condition).await? {
            Race::Won(version) => {
                (self.version, self.stored) = (Some(version), self.counts());
                Save::Won
            }
            Race::Lost(other) => {
                Save::Lost(Box::new(Self::open(&key, &other.bytes)?.stored_as(other.version)))
            }
        })
    }

    /// As it was read or written.
    pub fn revision(&self) -> Revision {
        Revision { epoch: self.epoch, counter: self.counter, version: self.version.clone() }
    }

    /// Where the slots of an epoch from the floor on lie.
    pub fn slots(&self, main: &Store, epoch: Epoch) -> SlotStore {
        SlotStore::new(main, self.layout.buckets(epoch))
    }

    /// Moves the floor into the newest epoch. `ends` are those of the epochs that it leaves.
    pub fn raise_floor(&mut self, slot: u64, ends: impl IntoIterator<Item = Position>) {
        let floor = self.epoch.slot(slot);
        assert!(self.floor.epoch != self.epoch || self.floor.slot <= slot, "a floor never falls");
        self.floor = floor;
        self.ended.extend(ends);
        self.layout.forget_before(self.epoch);
    }

    /// The shards that the lane carries, each with its moves and its segments.
    pub fn held(&self) -> impl Iterator<Item = (Shard, u32, &Arc<ShardHistory>)> {
        self.claimed_for(self.lane)
    }

    /// The shards that this manifest assigns to `lane`.
    pub fn claimed_for(
        &self,
        lane: Lane,
    ) -> impl Iterator<Item = (Shard, u32, &Arc<ShardHistory>)> {
        let claims = self.shards.iter().filter(move |(_, claim)| claim.lane == lane);
        claims.filter_map(|(&shard, claim)| Some((shard, claim.moves, claim.history.as_ref()?)))
    }

    /// Fails unless the lane carries a shard of which `slot` has a commit above the floor.
    pub fn check_carries(&self, shard: Shard, slot: Position) -> Result<()> {
        if self.shards.get(&shard).is_some_and(|claim| claim.lane == self.lane) {
            return Ok(());
        }
        let reason = format!("it has a commit of shard {shard}, which the lane does not carry");
        Err(Error::damaged(slot.key(self.lane), reason))
    }

    /// Its claims, without their segments.
    pub fn placements(&self) -> Vec<Placement> {
        let place = |(&shard, &Claim { moves, lane, .. })| Placement { shard, moves, lane };
        self.shards.iter().map(place).collect()
    }

    /// Whether a transfer with this many moves is new. An old one would bring back an old history.
    pub fn may_adopt(&self, shard: Shard, moves: u32) -> bool {
        self.shards.get(&shard).is_none_or(|claim| claim.moves < moves)
    }

    /// Has whoever carries the shard next compare its history with its folder.
    pub fn put_in_doubt(&mut self, shard: Shard) {
        if let Some(Claim { history: Some(history), .. }) = self.shards.get_mut(&shard) {
            *history = history.in_doubt();
        }
    }

    pub(crate) fn is_stored(&self) -> bool {
        self.version.is_some()
    }

    async fn read(store: &Store, lane: Lane) -> Result<Option<Self>> {
        match store.load::<Self>(&Self::key(lane)).await? {
            Some((found, _)) if found.lane != lane => {
                Err(Error::damaged(Self::key(lane), "it describes another lane"))
            }
            found => Ok(found.map(|(found, version)| found.stored_as(version))),
        }
    }

    fn stored_as(self, version: Version) -> Self {
        Self { version: Some(version), stored: self.counts(), ..self }
    }

    fn counts(&self) -> Counts {
        let moves = self.shards.iter().map(|(shard, claim)| (*shard, claim.moves)).collect();
        Counts {
            epoch: self.epoch.number,
            floor: (self.floor.epoch.number, self.floor.slot),
            moves,
        }
    }

    fn blank(lane: Lane) -> Self {
        let empty = || Claim { moves: 0, lane, history: Some(Arc::default()) };
        let shards = Shard::all().filter(|_| lane == Lane::FIRST).map(|shard| (shard, empty()));
        Self {
            lane,
            counter: 0,
            epoch: Epoch::default(),
            sequencer: None,
            standby: None,
            floor: Position::default(),
            ended: Vec::new(),
            inbox: 0,
            shards: shards.collect(),
            layout: Layout::default(),
            version: None,
            stored: Counts::default(),
        }
    }
}
