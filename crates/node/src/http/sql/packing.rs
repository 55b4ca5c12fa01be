//! A call or its answer between two nodes. libSQL's JSON repeats itself for each statement, and would
//! be several times the size of the sale's commit.

use bytes::Bytes;
use fencepost_bucket::leave_loop;
use fencepost_core::{Error, Result};
use lz4_flex::block::{compress_prepend_size, decompress, uncompressed_size};
use serde::{Serialize, de::DeserializeOwned};

use crate::bounds::LOOP_BYTES_MAX;

/// LZ4 packs nothing more tightly, so a larger size is false.
const RATIO_MAX: usize = 255;

/// A message of one statement seldom has more, and has few repeats. The search for them would cost more
/// than its sending.
const STORED_BYTES_MAX: usize = 1024;

pub fn pack(message: &impl Serialize) -> Bytes {
    let plain = postcard::to_extend(message, Vec::with_capacity(STORED_BYTES_MAX));
    let plain = plain.expect("it is plain data");
    if plain.len() <= STORED_BYTES_MAX { store(&plain) } else { compress_prepend_size(&plain) }
        .into()
}

/// The size, and a block of LZ4 that is one run of literals. The run's length is the sum of the upper
/// half of its first byte and, if that is 15, of the next bytes up to one that is not 255.
fn store(plain: &[u8]) -> Vec<u8> {
    let mut block = Vec::with_capacity(plain.len() + 16);
    block.extend((plain.len() as u32).to_le_bytes());
    block.push((plain.len().min(15) as u8) << 4);
    if let Some(rest) = plain.len().checked_sub(15) {
        block.extend(std::iter::repeat_n(u8::MAX, rest / 255).chain([(rest % 255) as u8]));
    }
    block.extend_from_slice(plain);
    block
}

pub async fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let sized = uncompressed_size(bytes).ok().filter(|(size, _)| *size <= RATIO_MAX * bytes.len());
    if sized.is_some_and(|(size, _)| size > LOOP_BYTES_MAX) {
        leave_loop().await;
    }
    let plain = sized.and_then(|(size, packed)| decompress(packed, size).ok());
    let message = plain.and_then(|plain| postcard::from_bytes(&plain).ok());
    message.ok_or_else(|| Error::Invalid("a node has passed on a malformed call".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_message_of_any_length_is_a_block_of_lz4() {
        for length in 0..STORED_BYTES_MAX + 9 {
            let message = "a".repeat(length);
            assert_eq!(unpack::<String>(&pack(&message)).await, Ok(message));
        }
    }
}
