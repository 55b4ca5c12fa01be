//! The commits that shrank a volume. One entry stands for all the pages that it cut off.

use std::sync::Arc;

use bytes::Bytes;
use fencepost_core::{Commit, Lsn, PageNo};
use serde::{Deserialize, Serialize};

use super::{Block, Extent, Point};

/// From `lsn` on, pages from `page_count` up are zeros until they are written again. A fork cuts
/// all pages, and has its parent's in the place of zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub lsn: Lsn,
    pub page_count: u32,
}

impl Cut {
    pub fn of(commit: &Commit) -> Option<Self> {
        if commit.changes.fork().is_some() {
            return Some(Self { lsn: commit.lsn(), page_count: 0 });
        }
        let cut = Self { lsn: commit.lsn(), page_count: commit.head.page_count };
        (!commit.cut().is_empty()).then_some(cut)
    }

    pub fn point(&self) -> Point {
        Point { place: 0, lsn: self.lsn }
    }
}

/// Cuts of one volume, by LSN.
#[derive(Default)]
pub struct Cuts(pub Vec<Cut>);

impl Cuts {
    /// Joins blocks, oldest first.
    pub fn join(blocks: &[Arc<Self>]) -> Self {
        Self(blocks.iter().flat_map(|block| &block.0).copied().collect())
    }

    /// The cuts from `since` to `at`, ready for look-ups.
    pub fn between(&self, since: Lsn, at: Lsn) -> Stairs {
        let end = self.0.partition_point(|cut| cut.lsn <= at);
        let mut stairs: Vec<Cut> = Vec::new();
        for cut in self.0[..end].iter().rev().take_while(|cut| cut.lsn >= since) {
            if stairs.last().is_none_or(|later| cut.page_count < later.page_count) {
                stairs.push(*cut);
            }
        }
        Stairs(stairs)
    }
}

impl Block for Cuts {
    const KIND: u8 = b'C';

    fn decode(plain: &Bytes, _: Extent) -> Option<Self> {
        postcard::from_bytes(plain).ok().map(Self)
    }

    fn weight_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// The cuts that no later one went below, newest first, so each is deeper than the one before.
pub struct Stairs(Vec<Cut>);

impl Stairs {
    pub fn has(&self, cut: &Cut) -> bool {
        self.last_cut(cut.page_count) == Some(cut.lsn)
    }

    /// When `page` was last cut off.
    pub fn last_cut(&self, page: PageNo) -> Option<Lsn> {
        self.0.get(self.0.partition_point(|cut| cut.page_count > page)).map(|cut| cut.lsn)
    }
}
