//! What the bucket holds for one consumer, and the changes to it. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use bytes::Bytes;
use fencepost_bucket::envelope::Stored;
use fencepost_core::{Cursor, Error, Gap, Lsn, Result, Share, Timestamp, VolumeName};
use fencepost_wire::encoding::Added;
use serde::{Deserialize, Serialize};

use crate::cell::{Stamped, Value};
use crate::lineage::CopyId;
use crate::snapshots::FixedSnapshots;
use crate::workers::{Heartbeat, Workers};

/// Volumes in one consumer, whose object is written whole. A save past this is `too_large`.
pub const CURSORS_MAX: usize = 100_000;
/// The same for its gaps.
const GAPS_MAX: usize = 10_000;
/// The same for the prefixes that it has followed.
const PREFIXES_MAX: usize = 10_000;
/// What each of these takes while its consumer is written: as it was, as it becomes, and sealed.
const ENTRY_BYTES: usize = 400;

/// For each volume, the last LSN that a consumer has handled.
pub type Cursors = BTreeMap<VolumeName, Lsn>;
/// The same, each with its checksum if it was saved with one.
pub type CheckedCursors = BTreeMap<VolumeName, Cursor>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// How often the name has been removed. It keeps a repeated removal off a successor.
    pub removals: u64,
    pub cursors: CheckedCursors,
    /// It started at the heads. If there was no volume then, only this shows that it is not new.
    has_begun: bool,
    workers: Workers,
    /// The oldest first.
    pub gaps: Vec<Gap>,
    /// The address of the node that saved last, if others can hand their saves to it.
    pub writer: Option<String>,
    /// Those that its feeds have followed.
    prefixes: BTreeSet<String>,
    /// The last copying of the store after which an operator has let this consumer go on.
    pub confirmed: Option<CopyId>,
    /// Stored apart: see [`RecordWithSnapshots`].
    #[serde(skip)]
    snapshots: FixedSnapshots,
    /// How many of a topic's partitions its sinks spread the volumes over. Stored apart too.
    #[serde(skip)]
    pub partitions: Option<NonZeroU32>,
}

/// Where a consumer is, for its lag and for retention.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Standing {
    /// Its saved cursors.
    pub cursors: Cursors,
    /// It is at LSN 0 in each other volume that has one of these prefixes.
    pub prefixes: BTreeSet<String>,
    pub(crate) confirmed: Option<CopyId>,
}

impl Standing {
    /// Whether it would be at LSN 0 in this volume without a cursor.
    pub fn has_prefix_of(&self, volume: &VolumeName) -> bool {
        volume.prefixes().any(|prefix| self.prefixes.contains(prefix))
    }

    /// Whether it waits for an operator, given what [`Consumers::unconfirmed`] has found.
    ///
    /// [`Consumers::unconfirmed`]: crate::Consumers::unconfirmed
    pub fn is_unconfirmed(&self, copy: Option<CopyId>) -> bool {
        copy.is_some() && copy != self.confirmed
    }
}

impl From<Cursors> for Standing {
    fn from(cursors: Cursors) -> Self {
        Self { cursors, ..Self::default() }
    }
}

/// Why cursors are saved.
#[derive(Clone, Serialize, Deserialize)]
pub enum Occasion {
    /// Their commits have been handled.
    Progress,
    /// They are the heads, at which the consumer starts unless it exists.
    Beginning,
    /// A worker has handled their commits, and asks for its share.
    Heartbeat(Heartbeat),
    /// An operator moves a cursor past these commits.
    Skip(Gap),
    /// There are none. A feed starts to follow this prefix.
    Prefix(String),
    /// They are at 0, and hold retention back for these snapshots.
    Snapshots(FixedSnapshots),
}

impl Record {
    pub fn exists(&self) -> bool {
        self.has_position() || !self.prefixes.is_empty() || self.partitions.is_some()
    }

    /// Until it has one, it may still start at the heads.
    pub fn has_position(&self) -> bool {
        self.has_begun || !self.cursors.is_empty()
    }

    /// `None` unless it exists.
    pub fn into_standing(self) -> Option<Standing> {
        let (exists, Self { cursors, prefixes, confirmed, .. }) = (self.exists(), self);
        let cursors = cursors.into_iter().map(|(volume, cursor)| (volume, cursor.lsn)).collect();
        exists.then_some(Standing { cursors, prefixes, confirmed })
    }

    /// Whether it has followed every volume that has this prefix.
    pub fn has_prefix(&self, prefix: &str) -> bool {
        self.prefixes.iter().any(|known| prefix.starts_with(known))
    }

    /// The LSNs of the snapshots that are due. `None` unless all these volumes' starts are decided.
    pub fn into_snapshots(
        self,
        prefix: Option<&str>,
        named: &[VolumeName],
        tables: &[String],
    ) -> Option<Cursors> {
        let is_decided = |volume| self.has_moved(volume) || self.snapshots.decides(volume);
        (prefix.is_none_or(|it| self.snapshots.covers(it))
            && named.iter().all(is_decided)
            && self.snapshots.tables == tables)
            .then_some(self.snapshots.lsns)
    }

    /// The volumes whose snapshots are fixed, and not handled yet.
    pub fn into_due_snapshots(self) -> Vec<VolumeName> {
        let due = self.snapshots.lsns.into_iter().filter(|(_, lsn)| *lsn > Lsn::EMPTY);
        due.map(|(volume, _)| volume).collect()
    }

    fn has_moved(&self, volume: &VolumeName) -> bool {
        self.cursors.get(volume).is_some_and(|at| at.lsn > Lsn::EMPTY)
    }

    /// Forgets all but the count of removals, and an operator's confirmation.
    pub fn remove(&mut self) {
        *self = Self { removals: self.removals + 1, confirmed: self.confirmed, ..Self::default() };
    }

    /// Gives a worker's share, and an empty one on other occasions.
    pub fn save(
        &mut self,
        cursors: &CheckedCursors,
        occasion: &Occasion,
        now: Timestamp,
    ) -> Result<Share> {
        match occasion {
            Occasion::Progress => self.advance(cursors)?,
            Occasion::Beginning if self.has_position() => {}
            Occasion::Beginning => {
                self.advance(cursors)?;
                self.has_begun = true;
            }
            Occasion::Skip(gap) => self.skip(cursors, gap)?,
            Occasion::Prefix(prefix) => self.add_prefix(prefix)?,
            Occasion::Snapshots(offered) => {
                if self.snapshots.prefixes.len() >= PREFIXES_MAX {
                    return Err(too_many_prefixes());
                }
                self.advance(cursors)?;
                // Other tables number a snapshot's rows anew, so a later one is safer, unless a
                // worker still sends the old one.
                if offered.tables != self.snapshots.tables && self.workers.are_gone(now) {
                    self.snapshots = FixedSnapshots::default();
                }
                let mut offered = offered.clone();
                offered.lsns.retain(|volume, _| !self.has_moved(volume));
                self.snapshots.add(offered);
            }
            Occasion::Heartbeat(heartbeat) => {
                self.advance(cursors)?;
                return self.workers.hear(heartbeat, now);
            }
        }
        Ok(Share::default())
    }

    fn add_prefix(&mut self, prefix: &str) -> Result<()> {
        if !self.has_prefix(prefix) {
            self.prefixes.retain(|known| !known.starts_with(prefix));
            if self.prefixes.len() >= PREFIXES_MAX {
                return Err(too_many_prefixes());
            }
            self.prefixes.insert(prefix.into());
        }
        Ok(())
    }

    fn skip(&mut self, cursors: &CheckedCursors, gap: &Gap) -> Result<()> {
        let is_repeat =
            |old: &Gap| (&old.volume, old.first, old.last) == (&gap.volume, gap.first, gap.last);
        if self.gaps.iter().any(is_repeat) {
            return Ok(());
        }
        if !self.exists() {
            return Err(Error::Invalid("there is no such consumer".into()));
        }
        if self.gaps.len() >= GAPS_MAX {
            return Err(Error::TooLarge(format!("a consumer has at most {GAPS_MAX} gaps")));
        }
        gap.check_follows(self.cursors.get(&gap.volume).map_or(Lsn::EMPTY, |at| at.lsn))?;
        if !self.snapshots.skip(gap)? {
            self.advance(cursors)?;
        }
        self.gaps.push(gap.clone());
        Ok(())
    }

    fn advance(&mut self, cursors: &CheckedCursors) -> Result<()> {
        let added = cursors.keys().filter(|volume| !self.cursors.contains_key(*volume)).count();
        if self.cursors.len() + added > CURSORS_MAX {
            return Err(Error::TooLarge(format!(
                "a consumer has at most {CURSORS_MAX} volumes; share them among several consumers"
            )));
        }
        for (volume, &new) in cursors {
            let cursor = self.cursors.entry(volume.clone()).or_default();
            if new.lsn > cursor.lsn {
                *cursor = new;
                self.snapshots.lsns.remove(volume);
            }
        }
        Ok(())
    }
}

fn too_many_prefixes() -> Error {
    Error::TooLarge(format!("a consumer follows at most {PREFIXES_MAX} prefixes"))
}

impl Stored for Record {
    const KIND: [u8; 4] = *b"FPCP";
}

/// A node of 0.5 reads only the first part, and drops the others when it saves. One of 0.6 drops
/// the third.
#[derive(Serialize, Deserialize)]
struct RecordWithSnapshots(Stamped<Record>, Added<FixedSnapshots>, Added<Option<NonZeroU32>>);

impl Stored for RecordWithSnapshots {
    const KIND: [u8; 4] = Record::KIND;
}

/// A consumer of format 4. Its next save replaces it.
#[derive(Serialize, Deserialize)]
struct PrefixlessRecord {
    older: UnsignedRecord,
    writer: Option<String>,
}

impl Stored for PrefixlessRecord {
    const KIND: [u8; 4] = *b"FPCN";
}

/// A consumer of format 3. Its next save replaces it.
#[derive(Serialize, Deserialize)]
struct UnsignedRecord {
    older: GaplessRecord,
    gaps: Vec<Gap>,
}

impl Stored for UnsignedRecord {
    const KIND: [u8; 4] = *b"FPCG";
}

/// A consumer of format 2. Its next save replaces it.
#[derive(Serialize, Deserialize)]
struct GaplessRecord {
    removals: u64,
    cursors: CheckedCursors,
    has_begun: bool,
    workers: Workers,
}

impl Stored for GaplessRecord {
    const KIND: [u8; 4] = *b"FPCW";
}

/// A consumer of format 1. Its next save replaces it.
#[derive(Serialize, Deserialize)]
struct BareRecord {
    removals: u64,
    cursors: Cursors,
}

impl Stored for BareRecord {
    const KIND: [u8; 4] = *b"FPCO";
}

impl Value for Record {
    fn writing_bytes(&self) -> usize {
        let entries = self.cursors.len() + self.snapshots.lsns.len() + self.prefixes.len();
        let gaps = self.gaps.iter().map(|gap| ENTRY_BYTES + 3 * gap.reason.len());
        entries * ENTRY_BYTES + gaps.sum::<usize>()
    }

    fn seal_stamped(stamped: &Stamped<Self>) -> Bytes {
        let Self { snapshots, partitions, .. } = &stamped.value;
        if *snapshots == FixedSnapshots::default() && partitions.is_none() {
            return stamped.seal();
        }
        RecordWithSnapshots(stamped.clone(), Added(snapshots.clone()), Added(*partitions)).seal()
    }

    fn open_stamped(key: &str, bytes: &[u8]) -> Result<Stamped<Self>> {
        let upgrade = |GaplessRecord { removals, cursors, has_begun, workers }| Self {
            removals,
            cursors,
            has_begun,
            workers,
            ..Self::default()
        };
        let with_gaps = |UnsignedRecord { older, gaps }| Self { gaps, ..upgrade(older) };
        if bytes.starts_with(&PrefixlessRecord::KIND) {
            let upgrade = |PrefixlessRecord { older, writer }| Self { writer, ..with_gaps(older) };
            return Ok(Stamped::open(key, bytes)?.map(upgrade));
        }
        if bytes.starts_with(&UnsignedRecord::KIND) {
            return Ok(Stamped::open(key, bytes)?.map(with_gaps));
        }
        if bytes.starts_with(&GaplessRecord::KIND) {
            return Ok(Stamped::open(key, bytes)?.map(upgrade));
        }
        if !bytes.starts_with(&BareRecord::KIND) {
            let RecordWithSnapshots(stamped, Added(snapshots), Added(partitions)) =
                Stored::open(key, bytes)?;
            return Ok(stamped.map(|record| Self { snapshots, partitions, ..record }));
        }
        Ok(Stamped::open(key, bytes)?.map(|BareRecord { removals, cursors }| Self {
            removals,
            cursors: cursors.into_iter().map(|(volume, lsn)| (volume, lsn.into())).collect(),
            ..Self::default()
        }))
    }
}
