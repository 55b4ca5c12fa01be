//! What nodes say to a sequencer about volumes, and what it says back.

use std::{sync::Arc, time::Duration};

use fencepost_core::{
    Commit, CommitId, Head, Lsn, PageSet, Proposal, Result, Shard, Tenure, Timestamp, VolumeName,
};
use serde::{Deserialize, Serialize};

use crate::{Terms, segments::ShardHistory};

/// The volumes in one answer to [`Question::List`] or [`Question::Heads`].
pub const LISTED_MAX: usize = 1024;

/// One node's connection to a sequencer. It delivers in order and never twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// From a node to a sequencer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// A question, with the number that its answer repeats.
    Ask(u64, Question),
    /// Send this volume's commits as they become durable. The node has them up to the LSN.
    Follow(VolumeName, Option<Lsn>),
    /// Stop sending them.
    Unfollow(VolumeName),
    /// The relay that was named for this volume is late or cannot be reached. A `Follow` comes next.
    Complain(VolumeName),
    /// This turn should hold these pages too, and its excerpt may start from this later state. A
    /// transaction that [runs](TurnTerms::run) for this long now waits for it.
    Widen(VolumeName, u64, Excerpt, Duration),
    /// The turn is still in use.
    Renew(VolumeName, u64),
    /// The turn is over, or no longer wanted.
    Release(VolumeName, u64),
    /// Send [`Reply::Fresh`] once it is certain that no other sequencer has acknowledged anything.
    Prove,
    /// Replies have arrived.
    Received(Receipt),
    /// So many more starts have come for these volumes, whether or not they went on.
    Offered(Vec<(VolumeName, u32)>),
    /// The node has feeds of this volume's rows. Tell those who write it.
    WantRows(VolumeName),
}

/// How far a node has got with a link's replies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The sum of their [`Reply::size_bytes`], since the link opened.
    pub bytes: u64,
    /// How long ago the last of them arrived.
    pub held: Duration,
}

/// A request that has one answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Commit this.
    Commit {
        /// It is refused unless it has passed [`Proposal::checked`].
        proposal: Arc<Proposal>,
        /// Its node has no other copy that could still be accepted, so [`Answer::Stale`] will do.
        only_copy: bool,
        /// How many commits its node sent in the same turn before it, if later ones may build on it.
        place: Option<u32>,
        /// If set, `Stale` may come as the answer to a [`Question::Peek`] at its pages, from this state.
        peek: Option<Head>,
    },
    /// Say when this proposal's reads are durable and current. Nothing is committed.
    Confirm(Arc<Proposal>),
    /// A fresh head.
    Head(VolumeName),
    /// The same, once every commit that is dated at or before this time is durable.
    HeadPast(VolumeName, Timestamp),
    /// Fresh heads of volumes of one shard, whether they exist or not.
    Heads(Shard, Vec<VolumeName>),
    /// The fresh heads of one shard's volumes, in name order.
    List {
        /// The shard.
        shard: Shard,
        /// What the names start with.
        prefix: String,
        /// What they sort after.
        after: String,
        /// How many at most.
        limit: usize,
        /// Whether deleted volumes count.
        deleted: bool,
    },
    /// Where some of a volume's durable commits are.
    Locate(Locate),
    /// The same for commits that a relay has yet to bring. A node gets each only once, so it never
    /// waits for a compaction.
    Pull(Locate),
    /// Queue for a turn on these pages.
    Turn(VolumeName, PageSet, TurnTerms),
    /// Show the tip of some pages at once, as a grant would, but hold nothing. It is `Stale` if
    /// these pages are so wanted that the node had better queue for a turn.
    Peek(VolumeName, Excerpt),
    /// The whole commits after this LSN and up to this tip, of which a grant brought an excerpt.
    Queued(VolumeName, Lsn, Head),
    /// The tenure for which to upload.
    Tenure(Shard),
    /// A few other nodes that have committed to this volume, and so probably cache its pages.
    Writers(VolumeName),
    /// The nodes that run a volume's SQL. Asking keeps a node among them.
    Homes {
        /// The volume.
        volume: VolumeName,
        /// The asker joins them if they are fewer than this.
        seats: usize,
        /// If set, it joins only in this tenure.
        only_in: Option<Tenure>,
        /// For what share of the time its tasks cannot run, if it is the home or a warm standby.
        late_percent: Option<u8>,
    },
    /// Accept no proposal with this id from now on.
    Recall {
        /// The volume.
        volume: VolumeName,
        /// The id.
        id: CommitId,
        /// The only tenure in which it can be proposed.
        tenure: Tenure,
        /// It can be proposed only on a state before this, and conflicts with any later commit.
        until: Lsn,
    },
    /// Who is at work on a volume.
    Activity(VolumeName),
    /// Queue for a *reservation* with this id: a turn on the whole volume that keeps out all writers
    /// but those of [`Question::ReservedTurn`]. [`Request::Release`] ends it.
    Reserve(VolumeName, u64),
    /// Renew a reservation. The answer is `Stale` if it is lost.
    Keep(VolumeName, u64),
    /// Queue for a turn on the whole volume. While the asker has a reservation, it passes the queue.
    ReservedTurn(VolumeName, TurnTerms),
    /// The fresh heads of those of a shard's volumes that have had commits lately. From protocol 7 on.
    News {
        /// The shard.
        shard: Shard,
        /// What their names start with.
        prefix: String,
        /// Since when, as the last answer gave it.
        after: Option<Bookmark>,
    },
    /// For how long this turn or reservation is sure to keep other writers out, even if the link breaks
    /// or the sequencer is replaced. The answer is `Stale` if it is lost. From protocol 8 on.
    ///
    /// This sequencer keeps it for the given *grace* beyond that time, but a successor does not.
    Lease(VolumeName, u64, Duration),
}

impl Question {
    /// Whether its usual answer says that no other sequencer has acknowledged anything.
    pub fn needs_lease(&self) -> bool {
        matches!(
            self,
            Self::Confirm(_)
                | Self::Head(_)
                | Self::HeadPast(..)
                | Self::Heads(..)
                | Self::List { .. }
                | Self::News { .. }
                | Self::Locate(Locate { fresh: true, .. })
        )
    }

    /// The shard that it is about.
    pub fn shard(&self) -> Shard {
        match self {
            Self::Commit { proposal, .. } | Self::Confirm(proposal) => proposal.volume.shard(),
            Self::Head(volume)
            | Self::HeadPast(volume, _)
            | Self::Writers(volume)
            | Self::Activity(volume)
            | Self::Reserve(volume, _)
            | Self::Keep(volume, _)
            | Self::Lease(volume, ..)
            | Self::ReservedTurn(volume, _)
            | Self::Homes { volume, .. }
            | Self::Recall { volume, .. }
            | Self::Queued(volume, ..)
            | Self::Peek(volume, _)
            | Self::Turn(volume, ..) => volume.shard(),
            Self::Locate(locate) | Self::Pull(locate) => locate.volume.shard(),
            Self::List { shard, .. }
            | Self::News { shard, .. }
            | Self::Heads(shard, _)
            | Self::Tenure(shard) => *shard,
        }
    }
}

/// A moment in the commits of a shard. Only the sequencer that gave it can tell what came after it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    /// That sequencer's.
    pub tenure: Tenure,
    /// When it gave its first, as a tenure recurs in a bucket that is put back.
    pub began: Timestamp,
    /// In its own count.
    pub place: u64,
}

/// What a node asks of a turn, beside its pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TurnTerms {
    /// It is never used again.
    pub id: u64,
    /// The turn ends if it is not renewed for this long.
    pub lapse: Duration,
    /// How long the quickest of its transactions is expected to run.
    pub run: Duration,
    /// What a grant must bring if the node follows through a relay. `None` if the node needs whole
    /// commits, and then it is not handed to a relay for a while.
    pub excerpt: Option<Excerpt>,
}

/// Runs that are shorter than this count as equal, or the noise in them would reorder the queue.
const RUN_MIN: Duration = Duration::from_millis(4);
/// So do those that are longer than this, or they would starve on a page that always has a queue.
const RUN_MAX: Duration = Duration::from_millis(64);

/// Ranks those who wait for a turn, on a node and in the sequencer. The highest goes first, so each
/// waits in proportion to the time for which it will make the others wait.
pub fn rank_in_queue(waited: Duration, run: Duration) -> u128 {
    waited.as_nanos() / run.clamp(RUN_MIN, RUN_MAX).as_millis()
}

/// The changes to some pages after one LSN.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// The pages.
    pub pages: PageSet,
    /// The state before the changes. It is durable.
    pub after: Head,
}

/// Asks for the commits after one LSN, up to another that is known to be durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Locate {
    /// The volume.
    pub volume: VolumeName,
    /// The last LSN not wanted.
    pub after: Lsn,
    /// The last LSN wanted.
    pub upto: Lsn,
    /// If set, commits that alter none of these pages are left out.
    pub pages: Option<PageSet>,
    /// Whether the segments named must be the current ones.
    pub fresh: bool,
}

/// Segments for the older commits, and some of the newer ones themselves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Located {
    /// The shard's segments.
    pub history: Arc<ShardHistory>,
    /// The volume's last LSN in them.
    pub compacted: Lsn,
    /// The commits after both `compacted` and the question's `after`, up to `through`.
    pub commits: Vec<Arc<Commit>>,
    /// Short of the question's `upto` if one answer cannot hold them all.
    pub through: Lsn,
}

/// A turn, with the volume as of the tip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    /// The volume.
    pub volume: VolumeName,
    /// Whose tip it is.
    pub tenure: Tenure,
    /// The head.
    pub head: Head,
    /// The state after the last queued commit. It may never become durable.
    pub tip: Head,
    /// The commits from the head to the tip. Those that an earlier grant brought are left out until
    /// the node puts them back.
    pub queued: Vec<Arc<Commit>>,
    /// If set, `queued` has these changes instead, up to the tip, as commits cut down to them.
    pub excerpt: Option<Excerpt>,
}

/// What a question comes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The commit is durable at this LSN, or the reads hold there.
    Saved(Lsn),
    /// This copy was not accepted. What stood in its way may not be durable. Unless it was the only
    /// copy, this means that its upload is fenced or of an earlier tenure, and will never be accepted.
    Stale,
    /// Nothing was done: ask whoever has the shard now.
    NotHere,
    /// For [`Question::Head`].
    Head(Head),
    /// For [`Question::List`] and [`Question::Heads`].
    Listed(Vec<(VolumeName, Head)>),
    /// For [`Question::Locate`].
    Located(Located),
    /// For [`Question::Turn`] and [`Question::Peek`].
    Turn(Grant),
    /// For [`Question::Queued`]: the first of them. If that tip is lost or forgotten, it is `Stale`.
    Queued(Vec<Arc<Commit>>),
    /// For [`Question::Tenure`].
    Tenure(Tenure),
    /// For [`Question::Writers`]: their addresses, in the order in which to ask them.
    Writers(Vec<String>),
    /// For [`Question::Homes`]: their addresses in order, and a head that need not be fresh.
    Homes(Vec<String>, Tenure, Head),
    /// For [`Question::Recall`].
    Recalled {
        /// The sequencer's.
        tenure: Tenure,
        /// The volume's last durable LSN.
        durable: Lsn,
        /// The LSN of its last accepted commit.
        tip: Lsn,
    },
    /// For [`Question::Activity`].
    Activity(crate::Activity),
    /// For [`Question::Reserve`] and [`Question::Keep`].
    Reserved(Reserved),
    /// For [`Question::News`]. If the volumes are not known, a listing after this answer has them.
    News(Bookmark, Option<Vec<(VolumeName, Head)>>),
    /// For [`Question::Lease`]: it is held now, and for this long by the sequencer's clock.
    Lease(Duration),
}

/// How a volume stands while the asker has reserved it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reserved {
    /// Its last durable LSN.
    pub durable: Lsn,
    /// The LSN of its last accepted commit.
    pub tip: Lsn,
    /// Whether another writer waits for the reservation to end.
    pub is_wanted: bool,
}

/// From a sequencer to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The answer to the question with this number.
    Answer(u64, Result<Answer>),
    /// Following starts from this state. The volume has reached this LSN, and the commits between
    /// come as the link has credit for them.
    Following(VolumeName, Head, Lsn),
    /// The next durable commit of a volume that the node follows.
    Commit(VolumeName, Arc<Commit>),
    /// In place of [`Reply::Commit`], for the oldest commit of the volume that a grant has brought.
    Durable(VolumeName),
    /// From now on the volume's commits are to be had from the node at this address.
    Relay(VolumeName, String),
    /// Every commit acknowledged before the node's [`Request::Prove`] has been sent, but for the
    /// volumes that are relayed or wait for credit. Theirs reach up to these LSNs.
    Fresh(Vec<(VolumeName, Lsn)>),
    /// On what terms transactions may start, and how long ago those were set. On a new link all may.
    Terms(Arc<Terms>, Duration),
    /// The answer to a ping. It has a receipt like any reply, so an idle link is measured too.
    Pong,
    /// In place of [`Reply::Following`]: the node has an LSN that the volume has not reached, and no
    /// successor can have made it. So the bucket was put back from a copy.
    Diverged(VolumeName),
    /// The volume's shard has been found damaged, so the node cannot count on its commits.
    Condemned(VolumeName),
    /// In place of [`Reply::Commit`], for a commit that came over this link and is not answered yet.
    Stamped {
        /// The number of the question that brought it.
        question: u64,
        /// The volume after it.
        head: Head,
        /// The volume's size before it.
        page_count_before: u32,
    },
    /// Some node would use rows that are [attached](fencepost_core::attachment) to the next commits.
    RowsWanted(VolumeName),
}

impl Reply {
    /// What any reply counts as, beside the commits in it.
    pub const BYTES_MIN: usize = 32;

    /// Roughly what it takes on a link. Both ends must come to the same figure.
    pub fn size_bytes(&self) -> usize {
        let commits = match self {
            Self::Commit(_, commit) => std::slice::from_ref(commit),
            Self::Fresh(heads) => return Self::BYTES_MIN * (1 + heads.len()),
            Self::Answer(_, Ok(Answer::Queued(commits)))
            | Self::Answer(_, Ok(Answer::Turn(Grant { queued: commits, .. })))
            | Self::Answer(_, Ok(Answer::Located(Located { commits, .. }))) => commits,
            _ => &[],
        };
        Self::BYTES_MIN + commits.iter().map(|commit| commit.carried_bytes()).sum::<usize>()
    }
}
