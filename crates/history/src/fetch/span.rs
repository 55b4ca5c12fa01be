//! Joins reads of nearby blocks into one request.

use bytes::Bytes;
use fencepost_core::Result;

use crate::format::{Extent, Role, frame};

/// How much one request may cover.
#[derive(Clone, Copy)]
pub struct Reach {
    /// Unwanted bytes between two blocks.
    gap_bytes: u64,
    pub span_bytes: u64,
}

impl Reach {
    /// A request costs the bucket far more than some extra bytes do.
    pub const BUCKET: Self = Self { gap_bytes: 256 << 10, span_bytes: 4 << 20 };
    /// An answer shares its node's network link with commits, so it is kept short.
    pub const RELAY: Self = Self { gap_bytes: 16 << 10, span_bytes: 256 << 10 };

    pub fn of(role: Role) -> Self {
        if role == Role::Young { Self::RELAY } else { Self::BUCKET }
    }
}

/// Blocks of one object, and the range that covers them.
pub struct Span {
    pub whole: Extent,
    pub blocks: Vec<Extent>,
}

impl Span {
    /// Covers `blocks`, which may repeat and be in any order. The result is sorted.
    pub fn cover(mut blocks: Vec<Extent>, reach: impl Fn(Role) -> Reach) -> Vec<Self> {
        blocks.sort_unstable();
        blocks.dedup();
        let mut spans: Vec<Self> = Vec::new();
        for block in blocks {
            if !spans.last_mut().is_some_and(|span| span.extend(block, reach(block.object.role))) {
                spans.push(Self { whole: block, blocks: vec![block] });
            }
        }
        spans
    }

    fn extend(&mut self, block: Extent, reach: Reach) -> bool {
        let (have, want) = (self.whole.range(), block.range());
        let joins = self.whole.object == block.object
            && (have.end..=have.end + reach.gap_bytes).contains(&want.start)
            && want.end - have.start <= reach.span_bytes;
        if joins {
            self.whole.len = (want.end - have.start) as u32;
            self.blocks.push(block);
        }
        joins
    }

    /// Cuts the bytes of the whole range into the blocks' frames, and checks each.
    pub fn split(&self, bytes: &Bytes) -> Result<Vec<Bytes>> {
        let object = self.whole.object;
        if bytes.len() != self.whole.len as usize {
            return Err(object.damaged("it is cut short"));
        }
        let cut = |block: &Extent| {
            let start = (block.offset - self.whole.offset) as usize;
            let frame = bytes.slice(start..start + block.len as usize);
            frame::check(object, &frame).map(|_| frame)
        };
        self.blocks.iter().map(cut).collect()
    }
}
