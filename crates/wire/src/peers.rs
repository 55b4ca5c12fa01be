//! What travels between nodes, beside the sequencer's own requests and replies.

#![allow(missing_docs, reason = "a bare variant or field is what its name and type say")]

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use fencepost_core::{Checksum, CommitId, Lane, Lsn, PageNo, Shard, VolumeName};
use serde::{Deserialize, Serialize};

use crate::requests::{Reply, Request};
use crate::{Epoch, Load, Versions, Zone, encoding::Added, segments::ShardHistory};

/// The first frame of a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Opening {
    Link(Hello),
    /// Send me this volume's durable commits after this LSN, as you get them, some in each frame.
    Commits(VolumeName, Lsn),
    /// Pass the connection on to this address, with this opening. It goes unread, as the two ends
    /// may know more than the node between them.
    Tunnel(String, Bytes),
}

/// Asks for a link to a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// What the node speaks. With [`Report::versions`] it settles the link's version for life.
    pub versions: Versions,
    pub lane: Lane,
    /// The address of the node that wants the link.
    pub from: String,
    pub path: Path,
    #[serde(skip_serializing_if = "is_default")]
    pub zone: Added<Zone>,
}

/// How a link reaches its sequencer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Path {
    /// The sequencer is this node.
    Local,
    Direct,
    /// Through another node.
    Tunnel,
    /// Through objects in the bucket.
    Inbox,
}

/// From a node to a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToLane {
    Request(Request),
    Ping,
    Presence(Presence),
    /// Asks for [`FromLane::Members`].
    Members,
    Order(Order),
    Time(Time),
    /// The made-up message of the upgrade test.
    #[cfg(feature = "next-release")]
    Novelty,
}

/// A node's clock, which it has read after sending all before this on the link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Time {
    /// Since the link opened.
    pub elapsed: Duration,
    /// Nodes that name the same machine are paused together.
    pub machine: Option<u32>,
    /// The [`FromLane::TellTime`] that this answers.
    pub round: Option<u64>,
}

/// What a node says of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Presence {
    /// Whether it would run a lane.
    pub sequences: bool,
    /// How busy it is with lanes: those that it runs, and those before this one that it stands by for.
    pub lanes: usize,
    /// Whether it runs the planner, which needs each lane's load without delay.
    pub plans: bool,
    /// Whether it found no peer at all when it last looked for this lane.
    pub isolated: bool,
    /// For what share of the last seconds its tasks could not run.
    pub late_percent: u8,
}

/// A change of placement, or other news for a compactor. A lane ignores one that no longer makes sense.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Give these shards to those lanes, which run on these nodes.
    Give { moves: Vec<(Shard, Lane)>, homes: BTreeMap<Lane, String> },
    /// The manifest of `from` is about to give you these.
    Expect { from: Lane, shards: Vec<Transfer> },
    /// The manifest of `from` gives this shard, and perhaps others, to you.
    Adopt { from: Lane, shard: Shard, moves: u32 },
    /// Have this node take over.
    HandOver(String),
    /// Do not give up on the upload with this nonce yet.
    Spare(Shard, u64),
}

/// A shard on its way to another lane, with its moves and its segments.
pub type Transfer = (Shard, u32, Arc<ShardHistory>);

/// From a lane to a node. The first is a report or a goodbye.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromLane {
    Reply(Reply),
    Report(Arc<Report>),
    Members(Members),
    /// These volumes have had their first commits. `None` if they are too many to name.
    Made(Option<Vec<VolumeName>>),
    /// These lanes have been opened on these nodes, and will soon have shards.
    Opened(Vec<(Lane, String)>),
    /// The lane does not run here, or no longer. The node named, if any, should take it.
    Goodbye(Option<String>),
    /// Asks for a [`Time`] with this round, at once. Only a node that has sent one is asked.
    TellTime(u64),
    /// Retention has dropped some of this shard's history.
    Trimmed(Shard),
    /// The made-up message of the upgrade test.
    #[cfg(feature = "next-release")]
    Novelty,
}

/// The state of a lane. Its size does not grow with the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// What the sequencer speaks.
    pub versions: Versions,
    pub epoch: Epoch,
    /// That of a manifest which the sequencer has stored.
    pub counter: u64,
    pub sequencer: String,
    pub standby: Option<String>,
    /// The nodes that stand in for the standby, in order.
    pub deputies: Vec<String>,
    /// A few more linked nodes, to ask about the sequencer when it falls silent.
    pub witnesses: Vec<String>,
    pub members: usize,
    /// The [`Members::digest`] of the list that the lane would send now.
    pub members_digest: u64,
    /// The shards that take questions here.
    pub serving: Vec<Shard>,
    pub claims: Vec<Placement>,
    pub load: Load,
    /// Whether the lane rations just now. `load` may be a second old.
    pub is_rationing: bool,
    /// The shards that answer everything with their damage.
    pub damaged: Added<Vec<Shard>>,
    /// Its largest volumes with their pages, the largest first.
    pub fullest: Added<Vec<(VolumeName, u32)>>,
}

/// Such a field reads the same if it is left out, as long as it is the last.
fn is_default<T: Default + PartialEq>(field: &Added<T>) -> bool {
    field.0 == T::default()
}

impl Report {
    /// The nodes that decide on a takeover.
    pub fn watchers(&self) -> impl Iterator<Item = &String> {
        self.standby.iter().chain(&self.deputies).chain(&self.witnesses)
    }
}

/// The nodes that are linked to a lane. The list grows with the cluster, so a node fetches it only
/// when it has changed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Members {
    pub digest: u64,
    /// In the order of their addresses.
    pub list: Vec<Member>,
    /// Their zones, in the same order. It is empty if none names any.
    #[serde(skip_serializing_if = "is_default")]
    pub zones: Added<Vec<Zone>>,
}

impl Members {
    /// The zone of the member at this address, as far as it is known.
    pub fn zone_of(&self, address: &str) -> Option<&Zone> {
        let place = self.list.binary_search_by_key(&address, |member| &member.address).ok()?;
        self.zones.0.get(place)
    }
}

/// Where one manifest says that a shard is. The claim with the most moves is the true one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub shard: Shard,
    pub moves: u32,
    pub lane: Lane,
}

/// What a node says when it is asked about a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Testimony {
    /// It hears the sequencer of this epoch right now, at this address.
    Hears(Epoch, String),
    /// It is taking the lane itself.
    Taking,
    Deaf,
}

/// A single question to another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// What do you know of this lane? Answered by a [`Testimony`].
    Testify(Lane),
    /// Run this unused lane. Answered by a `bool`.
    Open(Lane),
    /// An order for a lane of yours, from a node that has no link to it. Answered by `()`.
    Order(Lane, Order),
    /// Get ready to take this lane from me. Answered by the `Option<u64>` that my fence must name.
    Receive(Lane),
    /// A question for the node's history, and answered by it.
    History(Bytes),
    /// Copy these pages of a volume from your cache, as of this LSN or the last that you have.
    Pages(VolumeName, Lsn, Vec<PageNo>),
    /// Are you there? Answered at once, by nothing.
    Ping,
    /// Read from the bucket whether this id is banned. Answered by an `Option<bool>`. From protocol 7 on.
    IsBanned(CommitId),
    /// Give the rows of the commits that led to these states. Answered by a `Vec<Option<Bytes>>`.
    /// From protocol 8 on. The asker does not know the other's, and an older node answers nothing.
    Rows { volume: VolumeName, commits: Vec<(Lsn, Checksum)>, may_decode: bool },
}

/// One node of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The address that it advertises.
    pub address: String,
    /// Whether it offers to carry lanes.
    pub sequences: bool,
}
