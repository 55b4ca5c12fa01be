//! Where in an upload each page lies. The commit carries this, so an upload needs no index.

use bytes::Bytes;
use fencepost_core::{Bulk, Error, PageNo, Result, VolumeName};
use serde::{Deserialize, Serialize};

use super::{Extent, ObjectId, Role};

/// One block of an upload.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// How far its last page lies beyond that of the block before.
    pub pages: u32,
    /// The size of its frame.
    pub len: u32,
    /// Whether all its writes are whole pages.
    pub whole: bool,
}

/// An upload's blocks. A full volume has a quarter of a million.
pub struct Layout {
    first_part: ObjectId,
    blocks: Vec<Placed>,
}

#[derive(Clone, Copy)]
struct Placed {
    /// The number of the page after its last.
    end: PageNo,
    part: u32,
    offset: u32,
    len: u32,
    whole: bool,
}

/// Refuses an upload whose layout does not cover its pages.
pub fn check_upload(volume: &VolumeName, bulk: &Bulk) -> Result<()> {
    let flaw =
        |_| Error::Invalid("the layout of the commit's upload does not fit its pages".into());
    Layout::of(volume, bulk).map(drop).map_err(flaw)
}

impl Layout {
    /// The value of [`Bulk::layout`] for these parts.
    pub fn encode(parts: &[Vec<Piece>]) -> Bytes {
        postcard::to_stdvec(parts).expect("a layout has no unsized sequences").into()
    }

    pub fn of(volume: &VolumeName, bulk: &Bulk) -> Result<Self> {
        let Bulk { tenure, nonce, .. } = *bulk;
        let part =
            |number| ObjectId { shard: volume.shard(), tenure, nonce, role: Role::Upload(number) };
        let damaged = || part(0).damaged("the layout in its commit is wrong");
        let parts: Vec<Vec<Piece>> = postcard::from_bytes(&bulk.layout).map_err(|_| damaged())?;
        let mut blocks = Vec::new();
        let mut end: PageNo = 0;
        for (number, pieces) in (0..).zip(parts) {
            let mut extent = Extent::start_of(part(number));
            for Piece { pages, len, whole } in pieces {
                (end, extent) = (end.saturating_add(pages), extent.next(len));
                blocks.push(Placed { end, part: number, offset: extent.offset, len, whole });
            }
        }
        if end == bulk.pages.end() {
            Ok(Self { first_part: part(0), blocks })
        } else {
            Err(damaged())
        }
    }

    fn extent(&self, &Placed { part, offset, len, .. }: &Placed) -> Extent {
        Extent { object: ObjectId { role: Role::Upload(part), ..self.first_part }, offset, len }
    }

    /// The block with the writes to `page`, which must be one of the upload's pages, and whether all
    /// its writes are whole pages.
    pub fn block_of(&self, page: PageNo) -> (Extent, bool) {
        let block = &self.blocks[self.blocks.partition_point(|block| block.end <= page)];
        (self.extent(block), block.whole)
    }

    /// The upload's blocks from `first` on.
    pub fn blocks_from(&self, first: Extent) -> impl Iterator<Item = Extent> {
        let start = self.blocks.partition_point(|block| self.extent(block) < first);
        self.blocks[start..].iter().map(|block| self.extent(block))
    }

    /// All its blocks.
    pub fn into_blocks(self) -> impl Iterator<Item = Extent> {
        (0..self.blocks.len()).map(move |at| self.extent(&self.blocks[at]))
    }

    /// The upload's objects.
    pub fn parts(&self) -> impl Iterator<Item = ObjectId> {
        self.blocks.iter().filter(|it| it.offset == 0).map(|block| self.extent(block).object)
    }
}
