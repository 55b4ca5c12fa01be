//! Lets a read fetch an uploaded page together with the row that refers to it, and not after it.
//!
//! A shortcut only says what is worth fetching. The rows alone decide what a page holds.

use std::collections::BTreeMap;

use fencepost_core::{Lsn, PageNo, VolumeName};
use serde::{Deserialize, Serialize};

use super::{Content, Extent, Row};

/// A leaf with more has none, or it would take longer to read than they save. An upload of the
/// largest volume makes half as many.
const LEAF_SHORTCUTS_MAX: usize = 32 << 10;
/// A search looks at this many, from the last that starts at or before its page.
const SEARCH_MAX: usize = 64;

/// An uploaded block of whole pages, and the range of the rows that refer to it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shortcut {
    first: PageNo,
    last: PageNo,
    lsn: Lsn,
    block: Extent,
}

/// The shortcuts of one part. Each volume's ascend by first page.
#[derive(Default, Serialize, Deserialize)]
pub struct Shortcuts(BTreeMap<VolumeName, Vec<Shortcut>>);

impl Shortcuts {
    /// The block that probably has the newest uploaded image of `page` at `at`.
    pub fn find(&self, volume: &VolumeName, page: PageNo, at: Lsn) -> Option<Extent> {
        let all = self.0.get(volume)?;
        let near = all[..all.partition_point(|one| one.first <= page)].iter().rev();
        let fitting = near.take(SEARCH_MAX).filter(|one| page <= one.last && one.lsn <= at);
        fitting.max_by_key(|one| one.lsn).map(|one| one.block)
    }

    /// Adds a volume's rows, which ascend by page. So do the calls for one volume.
    pub fn add<'r>(&mut self, volume: &VolumeName, rows: impl Iterator<Item = &'r Row>) {
        let (mut added, mut positions) = (Vec::new(), BTreeMap::new());
        for &Row { page, lsn, ref content } in rows {
            if let Content::Upload { block, whole: true } = *content {
                let position = *positions.entry(block).or_insert(added.len());
                if position == added.len() {
                    added.push(Shortcut { first: page, last: page, lsn, block });
                }
                added[position].last = page;
            }
        }
        if !added.is_empty() {
            self.0.entry(volume.clone()).or_default().extend(added);
        }
    }

    /// Those of some volumes.
    pub fn of<'v>(&self, volumes: impl Iterator<Item = &'v VolumeName>) -> Self {
        Self(volumes.filter_map(|name| Some((name.clone(), self.0.get(name)?.clone()))).collect())
    }

    pub fn blocks(&self) -> impl Iterator<Item = Extent> {
        self.0.values().flatten().map(|one| one.block)
    }

    pub fn are_worth_storing(&self) -> bool {
        (1..=LEAF_SHORTCUTS_MAX).contains(&self.count())
    }

    pub fn weight_bytes(&self) -> usize {
        self.count() * size_of::<Shortcut>()
    }

    fn count(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }
}
