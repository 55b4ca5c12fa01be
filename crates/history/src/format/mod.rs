//! Segments and uploads as bytes. `docs/format.md` describes them.

mod chain;
mod cuts;
pub mod frame;
mod index;
mod leaf;
mod log;
mod quarantine;
mod receipts;
mod rows;
mod shortcut;
pub mod zstandard;

pub use chain::{fold, needed};
pub use cuts::{Cut, Cuts, Stairs};
pub use fencepost_wire::segments::{Extent, Key, Layout, ObjectId, Piece, Point, Role, Section};
pub use frame::Block;
pub use index::{Arrival, Forks, Heads, Ledger, Root};
pub use leaf::{About, Elsewhere, Entry, Leaf, Run};
pub use log::{LogBlock, Logged};
pub use quarantine::QuarantineBlock;
pub use receipts::{ReceiptBlock, ReceiptRun};
pub use rows::{Content, Row, RowBlock};
pub use shortcut::Shortcuts;

use bytes::Bytes;
use fencepost_core::{Bulk, Checksum, PageSet, Tenure, VolumeName};
use serde::de::DeserializeOwned;

/// A field that an earlier release did not write at a block's end, and that then has its default.
fn take_if_any<T: Default + DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    if bytes.is_empty() { Some(Default::default()) } else { postcard::take_from_bytes(bytes).ok() }
}

/// Runs every decoder of this crate on `bytes`, for fuzzing. Returns how many accepted them.
///
/// The checksum would stop nearly all random input, so each decoder also gets them bare.
pub fn decode_as_every_block(bytes: &[u8]) -> usize {
    fn accepts<B: Block>(bytes: &Bytes, at: Extent) -> bool {
        let framed = frame::open::<B>(at, bytes).is_ok();
        B::decode(bytes, at).is_some() || framed
    }
    let bytes = Bytes::copy_from_slice(bytes);
    let volume: VolumeName = "fuzz".parse().expect("a valid name");
    let tenure = Tenure::default();
    let object = ObjectId { shard: volume.shard(), tenure, nonce: 0, role: Role::Old };
    let at = Extent { object, offset: 0, len: bytes.len() as u32 };
    let pages: PageSet = [0, 5].into_iter().collect();
    let content = Checksum::default();
    let bulk = Bulk { tenure, nonce: 0, pages, content, layout: bytes.clone() };
    let verdicts = [
        accepts::<LogBlock>(&bytes, at),
        accepts::<RowBlock>(&bytes, at),
        RowBlock::derive(LogBlock::KIND, &bytes).is_some(),
        accepts::<Cuts>(&bytes, at),
        accepts::<Leaf>(&bytes, at),
        Leaf::decode(&bytes, at).is_some_and(|leaf| leaf.runs().is_ok()),
        accepts::<Root>(&bytes, at),
        accepts::<Heads>(&bytes, at),
        accepts::<Ledger>(&bytes, at),
        accepts::<QuarantineBlock>(&bytes, at),
        accepts::<ReceiptBlock>(&bytes, at),
        Layout::of(&volume, &bulk).is_ok(),
        postcard::from_bytes::<crate::ShardHistory>(&bytes).is_ok(),
    ];
    verdicts.into_iter().filter(|accepted| *accepted).count()
}
