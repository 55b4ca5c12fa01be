//! What the machine is told, what it may look at, and what it has its caller do.

use std::{num::NonZeroU64, sync::Arc, time::Duration};

use fencepost_core::{
    BuiltOn, Chainer, Commit, Error, Head, Lane, Lsn, PageSet, Proposal, Result, Shard, VolumeName,
};
use fencepost_wire::peers::Path;
use fencepost_wire::requests::{Answer, Question, Request};

use crate::View;

/// Names a transaction through all of its attempts. The caller chooses it, and never uses it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId(pub u64);

/// Names an [`Output::Ask`] or an [`Output::AwaitLink`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct QuestionId(pub u64);

/// Something that has happened.
#[derive(Debug)]
pub enum Input {
    /// A client's call, which gets one [`Output::Reply`] by the deadline. A transaction has one call
    /// at a time.
    Call {
        /// Its transaction.
        attempt: AttemptId,
        /// What it asks.
        call: Call,
        /// By when it is answered.
        deadline: Duration,
    },
    /// The client has gone. A commit that has been sent may still be saved.
    Abandon(AttemptId),
    /// A transaction has needed more than the excerpt that its grant brought.
    ExcerptFellShort(VolumeName),
    /// The answer to an [`Output::Ask`]. `None` if the link broke first, and the question may have
    /// arrived all the same.
    Answered(QuestionId, Option<Result<Answer>>),
    /// The end of an [`Output::AwaitLink`]: there may be a link now, or it is known why there is none.
    Linked(QuestionId, Result<()>),
    /// Only time has passed.
    Tick,
}

/// What a client asks. `Begin` and `Settle` start a transaction, and the others need one that runs.
#[derive(Debug)]
pub enum Call {
    /// Starts a transaction on a volume whose replica has this head.
    /// With a chainer, it may be seated in a chained turn.
    Begin(VolumeName, Head, Start, Option<Chainer>),
    /// Exchanges an attempt that has just begun for one in a turn on the whole volume.
    AwaitTurn {
        /// For how long it may keep other writers waiting.
        hold: Duration,
        /// If time runs out, a prompt call with the same number goes on from its place in the queue.
        waiter: NonZeroU64,
    },
    /// Sends a checked proposal for the first time.
    Commit {
        /// Its base is that of the attempt's view.
        proposal: Arc<Proposal>,
        /// If set, a stale commit brings another attempt, in a turn of at most this length.
        retry: Option<Duration>,
        /// How long the attempt has run.
        ran_for: Duration,
        /// What it has seen of a chained turn. Its base's position is then that count.
        built_on: BuiltOn,
    },
    /// Ends an attempt that writes nothing.
    Confirm {
        /// It has the attempt's base and reads.
        proposal: Arc<Proposal>,
        /// As for a commit.
        retry: Option<Duration>,
        /// As for a commit.
        built_on: BuiltOn,
    },
    /// Sends a checked proposal of which other copies may exist, for a final answer.
    Settle(Arc<Proposal>),
}

/// Where a transaction's first attempt runs.
#[derive(Debug)]
pub enum Start {
    /// On the replica's head.
    Durable,
    /// On the tip, as it will read these pages and others keep writing them.
    Busy(PageSet),
    /// In a turn of this length on the whole volume.
    Turn(Duration),
    /// The same, but inside this node's reservation of the volume, if it has one.
    ReservedTurn(Duration),
}

/// What a call comes to. The transaction goes on only after `Run`.
#[derive(Debug)]
pub enum Reply {
    /// Run it on this state.
    Run(View),
    /// The commit is durable at this LSN, or the reads hold there.
    Saved(Lsn),
    /// This copy was not accepted, and no retry was asked for. After [`Call::Settle`] it means that
    /// the proposal's upload has outlived its tenure.
    Stale,
}

/// Something for the caller to do. Requests must reach the link in this order.
#[derive(Debug)]
pub enum Output {
    /// Answer the transaction's call.
    Reply(AttemptId, Result<Reply>),
    /// Put this question on its shard's [`World::link`].
    Ask(QuestionId, Question),
    /// The same for a request.
    Send(Shard, Request),
    /// Say when the shard has a trusted link.
    AwaitLink(QuestionId, Shard),
    /// Its answer is no longer wanted.
    Forget(QuestionId),
    /// Have the sequencer send the volume's commits itself, and not through a relay.
    FollowDirectly(VolumeName),
    /// The volume has reached this LSN, though its relay may not have brought it yet.
    Expect(VolumeName, Lsn),
    /// Keep the volume's pages readable as of this LSN, or stop doing so.
    Pin(VolumeName, Option<Lsn>),
    /// These are the provisional commits of the volume's latest tip, for those who wait. There are
    /// none once nobody does.
    Preview(VolumeName, Vec<Arc<Commit>>),
    /// A transaction waits for a turn. If others do too, each miss holds up all of them.
    Queued {
        /// Its volume.
        volume: VolumeName,
        /// Whether it waits behind other writers, here or on another node.
        is_behind_others: bool,
    },
    /// A writer's attempt has conflicted, after running for this long.
    Lost(VolumeName, Duration),
    /// No sequencer will ever accept this proposal, so its upload can go.
    DiscardUpload(Arc<Proposal>),
}

/// What the machine may look at. A link must stay the same until the outputs are carried out.
pub trait World {
    /// The link whose sequencer takes questions about the shard.
    fn link(&self, shard: Shard) -> Option<Link>;
    /// Whether that link is trusted, lively and on no detour.
    fn hears_directly(&self, shard: Shard) -> bool;
    /// What a question on it and its answer take now, if that is known.
    fn round_trip(&self, shard: Shard) -> Option<Duration>;
    /// How the volume's replica stands.
    fn replica(&self, volume: &VolumeName) -> Following;
    /// Whether that replica has this very state.
    fn has_state(&self, volume: &VolumeName, state: Head) -> bool;
    /// An unpredictable number.
    fn random(&self) -> u64;
}

/// A link to a sequencer.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// Tells it from the node's earlier and later links.
    pub serial: u64,
    /// Nothing that is sent on the link reaches another.
    pub sequencer: SequencerId,
    /// How it reaches the sequencer.
    pub path: Path,
    /// A silent link takes no new questions, but may yet answer the old ones.
    pub is_trusted: bool,
}

/// One sequencer of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SequencerId {
    /// The lane.
    pub lane: Lane,
    /// The number of its epoch.
    pub epoch: u32,
}

impl SequencerId {
    /// Whether `other` can save no more, and this one has all that it did save.
    pub(crate) fn succeeds(self, other: Self) -> bool {
        self.lane == other.lane && self.epoch > other.epoch
    }
}

/// How a replica follows its volume.
#[derive(Clone, Copy, Debug, Default)]
pub struct Following {
    /// Its latest state, once it has one.
    pub head: Option<Head>,
    /// Whether its commits come through a relay.
    pub is_relayed: bool,
    /// Whether that relay is so far behind that a turn would have to wait for its commits.
    pub is_late: bool,
}

/// The error of a request that has changed nothing by its deadline.
pub fn out_of_time() -> Error {
    Error::Unavailable(
        "the volume's sequencer or the object store did not answer in time; try again".into(),
    )
}
