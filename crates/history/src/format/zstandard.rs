//! The compression of blocks, and of the batches in slots.

use std::{cell::RefCell, io};

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size, get_frame_content_size};

/// The first bytes of all that [`compress`] gives.
pub const MAGIC: [u8; 4] = MAGICNUMBER.to_le_bytes();
/// The largest blocks are lists of heads. This fits two million volumes in one shard.
const PLAIN_BYTES_MAX: usize = 256 << 20;
/// Zstandard cannot shrink data more than this, so a larger claimed size is damage.
const RATIO_MAX: usize = 1 << 15;
const LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// One Zstandard frame, which states its size before compression.
pub fn compress(plain: &[u8]) -> Vec<u8> {
    assert!(plain.len() <= PLAIN_BYTES_MAX, "what is stored must stay readable");
    COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(plain)).expect("any bytes can be compressed")
}

/// What follows the first Zstandard frame of `packed`.
pub(super) fn after_frame(packed: &[u8]) -> &[u8] {
    find_frame_compressed_size(packed).map_or(&[], |size| &packed[size..])
}

/// Reads what [`compress`] gave.
pub fn decompress(packed: &[u8]) -> io::Result<Vec<u8>> {
    let size_max = PLAIN_BYTES_MAX.min(packed.len() * RATIO_MAX) as u64;
    let size = get_frame_content_size(packed).ok().flatten().filter(|size| *size <= size_max);
    let size = size.ok_or_else(|| io::Error::other("compressed bytes have a wrong header"))?;
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(packed, size as usize))
}
