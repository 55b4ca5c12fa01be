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

/// An upload's blocks, each with the number of the page after its last.
pub struct Layout(Vec<(PageNo, Extent, bool)>);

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
                blocks.push((end, extent, whole));
            }
        }
        if end == bulk.pages.end() { Ok(Self(blocks)) } else { Err(damaged()) }
    }

    /// The block with the writes to `page`, which must be one of the upload's pages, and whether all
    /// its writes are whole pages.
    pub fn block_of(&self, page: PageNo) -> (Extent, bool) {
        let (_, block, whole) = self.0[self.0.partition_point(|(end, ..)| *end <= page)];
        (block, whole)
    }

    /// The upload's blocks from `first` on.
    pub fn blocks_from(&self, first: Extent) -> impl Iterator<Item = Extent> {
        let start = self.0.partition_point(|(_, extent, _)| *extent < first);
        self.0[start..].iter().map(|(_, extent, _)| *extent)
    }

    /// All its blocks.
    pub fn into_blocks(self) -> impl Iterator<Item = Extent> {
        self.0.into_iter().map(|(_, extent, _)| extent)
    }

    /// The upload's objects.
    pub fn parts(&self) -> impl Iterator<Item = ObjectId> {
        self.0
            .iter()
            .filter(|(_, extent, _)| extent.offset == 0)
            .map(|(_, extent, _)| extent.object)
    }
}
