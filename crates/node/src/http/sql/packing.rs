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

pub fn pack(message: &impl Serialize) -> Bytes {
    compress_prepend_size(&postcard::to_stdvec(message).expect("it is plain data")).into()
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
