//! The bytes in which rows pass from one node to another.
//!
//! A part is the feed's own protobuf, in LZ4 with its commit's writes as the dictionary, since new
//! rows' text is in those too. An attachment is one part. Rows that are kept may have several.

use bytes::{Buf, BufMut, Bytes};
use fencepost_core::Commit;
use lz4_flex::block::{compress_prepend_size_with_dict, decompress_with_dict, uncompressed_size};

/// Of one commit's attached rows, which followers unpack on their loops.
pub const ATTACHED_BYTES_MAX: usize = 64 << 10;
/// Of one part of rows that are kept.
pub const PART_BYTES_MAX: usize = 1 << 20;

pub fn pack(commit: &Commit, encoded: &[u8]) -> Vec<u8> {
    compress_prepend_size_with_dict(encoded, commit.write_buffer())
}

pub fn unpack(commit: &Commit, packed: &[u8], bytes_max: usize) -> Option<Vec<u8>> {
    let (size, packed) = uncompressed_size(packed).ok()?;
    (size <= bytes_max).then(|| decompress_with_dict(packed, size, commit.write_buffer()).ok())?
}

/// A commit's packed parts, as they are kept.
pub fn join(commit: &Commit, parts: &[Vec<u8>]) -> Bytes {
    let mut joined = Vec::with_capacity(parts.iter().map(|it| size_of::<u32>() + it.len()).sum());
    for part in parts {
        joined.put_u32_le(part.len() as u32);
        joined.put_slice(part);
    }
    commit.seal(&joined).into()
}

/// The encoded parts, of which there is at least one, if these rows were kept for this very commit.
pub fn split(commit: &Commit, kept: &[u8]) -> Option<Vec<Vec<u8>>> {
    let (mut rest, mut parts) = (commit.unseal(kept)?, Vec::new());
    while parts.is_empty() || !rest.is_empty() {
        let length = rest.try_get_u32_le().ok()? as usize;
        parts.push(unpack(commit, rest.split_off(..length)?, PART_BYTES_MAX)?);
    }
    Some(parts)
}
