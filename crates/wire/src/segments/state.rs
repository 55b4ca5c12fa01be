//! The value that says which objects make up a shard's history.

use std::{ops::Range, sync::Arc};

use fencepost_core::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Extent, Key, ObjectId, Role};

/// All compacted history of one shard. Its size grows with the logarithm of that history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHistory {
    /// Oldest first, so levels never rise.
    pub segments: Vec<Segment>,
    /// Merges that need more steps. Readers use their inputs.
    pub merges: Vec<Merge>,
    /// Blocks of commits that came after the segments, and could not join them for damage.
    pub quarantine: Vec<Extent>,
    /// Why the shard's folder must be listed before the shard is served again.
    pub doubt: Option<Doubt>,
}

/// A reason to think that a history is older than its shard's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// The two have not been compared.
    Unchecked,
    /// This object has commits that the history lacks, though it may have others with their LSNs.
    Lost(ObjectId),
}

/// How a manifest stores an optional history, for `#[serde(with)]`.
pub mod stored_history {
    use std::{borrow::Cow, sync::Arc};

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Extent, Merge, Segment, ShardHistory};

    /// Format 1 has the first two choices, and formats 2 and 3 the first three.
    #[derive(Serialize, Deserialize)]
    enum Stored<'a> {
        Absent,
        Sound { segments: Cow<'a, [Segment]>, merges: Cow<'a, [Merge]> },
        WithQuarantine(Cow<'a, [Segment]>, Cow<'a, [Merge]>, Cow<'a, [Extent]>),
        InDoubt(Cow<'a, ShardHistory>),
    }

    /// Writes the shortest choice that holds the history.
    pub fn serialize<S: Serializer>(
        history: &Option<Arc<ShardHistory>>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        let stored = match history.as_deref() {
            None => Stored::Absent,
            Some(ShardHistory { segments, merges, quarantine, doubt: None }) => {
                let (segments, merges) = (segments.into(), merges.into());
                match quarantine.is_empty() {
                    true => Stored::Sound { segments, merges },
                    false => Stored::WithQuarantine(segments, merges, quarantine.into()),
                }
            }
            Some(history) => Stored::InDoubt(Cow::Borrowed(history)),
        };
        stored.serialize(to)
    }

    /// Reads any of the choices.
    pub fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<Arc<ShardHistory>>, D::Error> {
        let (segments, merges, quarantine) = match Stored::deserialize(from)? {
            Stored::Absent => return Ok(None),
            Stored::Sound { segments, merges } => (segments, merges, Vec::new()),
            Stored::WithQuarantine(segments, merges, blocks) => (segments, merges, blocks.into()),
            Stored::InDoubt(history) => return Ok(Some(Arc::new(history.into_owned()))),
        };
        let (segments, merges) = (segments.into(), merges.into());
        Ok(Some(Arc::new(ShardHistory { segments, merges, quarantine, doubt: None })))
    }
}

/// The commits of a stretch of time, in one object or several parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// 0 for a flush, one more than its inputs for a merge, or [`Segment::TRIMMED`].
    pub level: u8,
    /// The time of its latest commit.
    pub time: Timestamp,
    /// Its size before compression.
    pub weight_bytes: u64,
    pub index: Index,
    /// Whether any volume shrank in it. If not, a read need not look for cuts.
    pub has_cuts: bool,
    /// At level 0 the heads of its own volumes. Above, of every volume so far.
    pub heads: Extent,
    /// Left out when it would be empty.
    pub ledger: Option<Extent>,
    pub trim: Option<Trim>,
}

/// The top of a segment's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Index {
    /// The leaf of its only part.
    Leaf(Extent),
    /// The list of its parts' leaves.
    Root(Extent),
}

/// The pass of retention that made a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trim {
    /// The horizon at the time.
    pub before: Timestamp,
    /// Whether a cursor kept commits that were otherwise due to go.
    pub held: bool,
}

impl Segment {
    /// The level of the one segment that retention leaves at the start of a history.
    pub const TRIMMED: u8 = u8::MAX;

    /// Its last object.
    pub fn id(&self) -> ObjectId {
        self.heads.object
    }

    pub fn is_young(&self) -> bool {
        self.id().role == Role::Young
    }
}

/// Neighbouring segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inputs {
    pub first: ObjectId,
    pub count: usize,
}

/// A merge between two steps. Any later tenure can go on with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    pub inputs: Inputs,
    /// Holds all that sorts before `resume`.
    pub output: Segment,
    pub resume: Key,
}

/// A change to a [`ShardHistory`], whose objects are already in the bucket.
#[derive(Clone, Debug)]
pub struct Edit {
    pub change: Change,
    pub garbage: Vec<ObjectId>,
}

#[derive(Clone, Debug)]
pub enum Change {
    Nothing,
    Append(Segment),
    Advance(Merge),
    Replace(Inputs, Segment),
    Abandon(Inputs),
    Quarantine(Vec<Extent>),
    EndQuarantine,
    Doubt(Option<Doubt>),
}

impl ShardHistory {
    /// Applies an edit, and returns the keys to delete once the result is durable.
    ///
    /// One flush and one merge may be under way at once, and be applied in either order.
    pub fn apply(&mut self, edit: &Edit) -> Vec<String> {
        match &edit.change {
            Change::Nothing => {}
            Change::Append(segment) => self.segments.push(segment.clone()),
            Change::Advance(merge) => {
                self.forget_merge(merge.inputs);
                self.merges.push(merge.clone());
            }
            Change::Replace(inputs, output) => {
                self.forget_merge(*inputs);
                let range = self.position(*inputs).expect("only one merge runs at a time");
                self.segments.splice(range, [output.clone()]);
            }
            Change::Abandon(inputs) => self.forget_merge(*inputs),
            Change::Quarantine(blocks) => self.quarantine.extend(blocks),
            Change::EndQuarantine => self.quarantine.clear(),
            Change::Doubt(doubt) => self.doubt = *doubt,
        }
        edit.garbage.iter().map(ObjectId::key).collect()
    }

    /// How many segments a read may have to consult. It grows only if merges fall behind.
    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// The time of its segments' latest commit.
    pub fn time(&self) -> Timestamp {
        self.segments.last().map(|segment| segment.time).unwrap_or_default()
    }

    /// Whether any commits are in quarantine.
    pub fn has_quarantine(&self) -> bool {
        !self.quarantine.is_empty()
    }

    /// Whether it must pass [`History::settle`] before it is served.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// The same history, in doubt.
    pub fn in_doubt(&self) -> Arc<Self> {
        Arc::new(Self { doubt: self.doubt.or(Some(Doubt::Unchecked)), ..self.clone() })
    }

    /// The edit that empties the quarantine, for when segments hold all of its commits.
    pub fn end_quarantine(&self) -> Edit {
        let garbage = self.quarantine.iter().map(|block| block.object).collect();
        Edit { change: Change::EndQuarantine, garbage }
    }

    pub fn position(&self, inputs: Inputs) -> Option<Range<usize>> {
        let start = self.segments.iter().position(|segment| segment.id() == inputs.first)?;
        let end = start.checked_add(inputs.count)?;
        (start < end && end <= self.segments.len()).then_some(start..end)
    }

    fn forget_merge(&mut self, inputs: Inputs) {
        self.merges.retain(|merge| merge.inputs != inputs);
    }
}
