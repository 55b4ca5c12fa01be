//! What the bucket holds for one consumer, and the changes to it. No I/O.

mod earlier;
pub mod spilled;

use std::collections::{BTreeMap, BTreeSet};

use fencepost_bucket::envelope::{Decoder, Encoder, written_format};
pub use fencepost_core::limits::CURSORS_MAX;
use fencepost_core::{Cursor, Error, Gap, Lsn, Result, Share, Timestamp, VolumeName};
use serde::{Deserialize, Serialize};

use self::spilled::Spilled;
use crate::Packed;
use crate::cell::{Stamped, Value};
use crate::lineage::CopyId;
use crate::snapshots::FixedSnapshots;
use crate::workers::{Heartbeat, Workers};

/// The first stored format that has spills.
pub const SPILLS_FORMAT: u16 = 6;
/// Volumes in a consumer that can have them.
const SPILLED_CURSORS_MAX: usize = 2_000_000;
/// The gaps of a consumer.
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
    /// Each is further than its volume's cursor in a spill, if there is one.
    cursors: CheckedCursors,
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
    /// But for the LSNs in shards that have a spill.
    snapshots: FixedSnapshots,
    pub spilled: Spilled,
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
        self.has_position() || !self.prefixes.is_empty()
    }

    /// Until it has one, it may still start at the heads.
    pub fn has_position(&self) -> bool {
        self.has_begun || !self.cursors.is_empty() || !self.spilled.ids.is_empty()
    }

    pub fn cursor(&self, volume: &VolumeName) -> Option<Cursor> {
        self.cursors.get(volume).copied().or_else(|| self.spilled.cursor(volume))
    }

    /// The cursors in the record itself.
    pub fn recent_count(&self) -> usize {
        self.cursors.len()
    }

    /// Its cursors in these shards. `None` unless it has a position.
    pub fn into_cursors(mut self, shards: Share) -> Option<CheckedCursors> {
        let has_position = self.has_position();
        self.gather(shards);
        self.cursors.retain(|volume, _| shards == Share::ALL || shards.covers(volume));
        has_position.then_some(self.cursors)
    }

    /// `None` unless it exists.
    pub fn into_packed(self) -> Option<Packed> {
        let (exists, Self { cursors, prefixes, confirmed, spilled, .. }) = (self.exists(), self);
        let cursors = cursors.into_iter().map(|(volume, cursor)| (volume, cursor.lsn)).collect();
        let spills = spilled.all().map(|(shard, spill)| (shard, spill.clone())).collect();
        exists.then(|| Packed::from(Standing { cursors, prefixes, confirmed }).over(spills))
    }

    /// Whether it has followed every volume that has this prefix.
    pub fn has_prefix(&self, prefix: &str) -> bool {
        self.prefixes.iter().any(|known| prefix.starts_with(known))
    }

    /// The LSNs of the snapshots that are due. `None` unless all these volumes' starts are decided.
    pub fn into_snapshots(
        mut self,
        prefix: Option<&str>,
        named: &[VolumeName],
        tables: &[String],
    ) -> Option<Cursors> {
        self.gather(Share::ALL);
        let is_decided = |volume| self.has_moved(volume) || self.snapshots.decides(volume);
        (prefix.is_none_or(|it| self.snapshots.covers(it))
            && named.iter().all(is_decided)
            && self.snapshots.tables == tables)
            .then_some(self.snapshots.lsns)
    }

    /// The volumes whose snapshots are fixed, and not handled yet.
    pub fn into_due_snapshots(mut self) -> Vec<VolumeName> {
        self.gather(Share::ALL);
        let due = self.snapshots.lsns.into_iter().filter(|(_, lsn)| *lsn > Lsn::EMPTY);
        due.map(|(volume, _)| volume).collect()
    }

    fn has_moved(&self, volume: &VolumeName) -> bool {
        self.cursor(volume).is_some_and(|at| at.lsn > Lsn::EMPTY)
    }

    /// Forgets all but its counts, and an operator's confirmation.
    pub fn remove(&mut self) {
        let (removals, confirmed) = (self.removals + 1, self.confirmed);
        // A spill that is on its way for the next edition can then be swept at once.
        let edition = self.spilled.edition + u64::from(self.spilled.edition > 0);
        let spilled = Spilled { edition, ..Spilled::default() };
        *self = Self { removals, confirmed, spilled, ..Self::default() };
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
                self.gather(Share::ALL);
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
        gap.check_follows(self.cursor(&gap.volume).unwrap_or_default().lsn)?;
        self.gather([gap.volume.shard()].into_iter().collect());
        if !self.snapshots.skip(gap)? {
            self.advance(cursors)?;
        }
        self.gaps.push(gap.clone());
        Ok(())
    }

    fn advance(&mut self, cursors: &CheckedCursors) -> Result<()> {
        self.check_room(cursors)?;
        let mut moved = Vec::new();
        for (volume, &new) in cursors {
            let old = self.cursor(volume);
            if new.lsn > old.unwrap_or_default().lsn {
                moved.push((volume.clone(), new));
                self.snapshots.lsns.remove(volume);
            } else if old.is_none() {
                moved.push((volume.clone(), Cursor::default()));
            }
        }
        extend(&mut self.cursors, moved);
        Ok(())
    }

    fn check_room(&self, cursors: &CheckedCursors) -> Result<()> {
        let (most, remedy) = match written_format() {
            ..SPILLS_FORMAT => (CURSORS_MAX, ", or run `fencepost upgrade --finish`"),
            _ => (SPILLED_CURSORS_MAX, ""),
        };
        let spilled: usize = self.spilled.all().map(|(_, spill)| spill.cursors.len()).sum();
        let count = || {
            let recent = self.cursors.keys().filter(|it| self.spilled.cursor(it).is_none());
            spilled + recent.count() + cursors.keys().filter(|it| self.cursor(it).is_none()).count()
        };
        if spilled + self.cursors.len() + cursors.len() > most && count() > most {
            return Err(Error::TooLarge(format!(
                "a consumer has at most {most} volumes; share them among several consumers{remedy}"
            )));
        }
        Ok(())
    }
}

/// Fills an empty map at once, and not by a search for each entry.
fn extend(map: &mut CheckedCursors, more: Vec<(VolumeName, Cursor)>) {
    match map.is_empty() {
        true => *map = more.into_iter().collect(),
        false => map.extend(more),
    }
}

fn too_many_prefixes() -> Error {
    Error::TooLarge(format!("a consumer follows at most {PREFIXES_MAX} prefixes"))
}

impl Value for Record {
    const KIND: [u8; 4] = *b"FPCP";
    const EARLIER_KINDS: &[[u8; 4]] = &earlier::KINDS;

    fn writing_bytes(&self) -> usize {
        let entries = self.cursors.len() + self.snapshots.lsns.len() + self.prefixes.len();
        let gaps = self.gaps.iter().map(|gap| ENTRY_BYTES + 3 * gap.reason.len());
        entries * ENTRY_BYTES + gaps.sum::<usize>()
    }

    fn encode(stamped: &Stamped<Self>, to: &mut Encoder) {
        match to.format {
            ..=5 => earlier::encode(stamped, to),
            _ => to.put(stamped),
        }
    }

    fn decode(from: Decoder<'_>) -> Result<Stamped<Self>> {
        match from.format {
            ..=5 => earlier::decode(from),
            _ => from.take(),
        }
    }
}
