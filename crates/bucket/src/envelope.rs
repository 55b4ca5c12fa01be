//! The wrapping of every small object: its kind, the format version, compression and a checksum.
//!
//! | bytes | field |
//! |---|---|
//! | 4 | kind |
//! | 2 | format version, little-endian |
//! | 4 | size of the postcard encoding, little-endian, or 0 if it is not compressed |
//! | rest | that encoding, as one LZ4 block or as it is |
//! | 8 | CRC-64/NVME of all before it, little-endian |

use std::borrow::Cow;

use bytes::Bytes;
use fencepost_core::{Error, Result};
use serde::{Serialize, de::DeserializeOwned};

pub use crate::format::{
    FORMAT_VERSION, check_page_count, pages_max, raise_written_format, require_format,
    written_format,
};

const HEADER_BYTES: usize = 6;
/// The made-up format of the upgrade test has this after the header.
#[cfg(feature = "next-release")]
const NEXT_FORMATS_BYTE: u8 = 0xFF;
/// In place of the size of an encoding that is not compressed.
const PLAIN: [u8; 4] = [0; 4];
/// LZ4 cannot shrink data more than this, so a larger claimed size is damage.
const RATIO_MAX: usize = 255;

/// A value that is stored as one object.
pub trait Stored: Serialize + DeserializeOwned {
    /// The object's first bytes.
    const KIND: [u8; 4];

    /// False for a value whose bulk is compressed already.
    const COMPRESSES: bool = true;

    /// The version that it is always written with, if it is for nodes of any release.
    const VERSION: Option<u16> = None;

    /// The kinds that it had in earlier formats.
    const EARLIER_KINDS: &[[u8; 4]] = &[];

    /// Writes its fields. A type whose layout has changed writes that of [`Encoder::format`] here.
    fn encode(&self, to: &mut Encoder) {
        to.put(self);
    }

    /// Reads its fields. Such a type reads the layout of [`Decoder::format`] here.
    fn decode(from: Decoder<'_>) -> Result<Self> {
        from.take()
    }

    /// The object's content.
    fn seal(&self) -> Bytes {
        self.seal_as(Self::VERSION.unwrap_or_else(written_format))
    }

    /// The same in a given version of the format.
    fn seal_as(&self, format: u16) -> Bytes {
        seal_with(self, format, &[])
    }

    /// Reads the object that has `key`. Bad bytes are an error that names the key.
    fn open(key: &str, bytes: &[u8]) -> Result<Self> {
        let Envelope { kind, version: format, packed } = Envelope::of(key, bytes)?;
        accept_version(key, format)?;
        if kind != Self::KIND && !Self::EARLIER_KINDS.contains(&kind) {
            return Err(Error::damaged(key, "its header is wrong"));
        }
        Self::decode(Decoder { kind, format, key, plain: &decompress(key, packed)? })
    }
}

/// An object's content, with `tail` after the value's fields.
pub(crate) fn seal_with<T: Stored>(value: &T, format: u16, tail: &[u8]) -> Bytes {
    let header = [&T::KIND[..], &format.to_le_bytes()].concat();
    let encode_after = |bytes| {
        let mut encoder = Encoder { format, bytes };
        value.encode(&mut encoder);
        encoder.bytes.extend(tail);
        encoder.bytes
    };
    let mut bytes = match T::COMPRESSES {
        true => [header, compress(&encode_after(Vec::new()))].concat(),
        false => encode_after([&header[..], &PLAIN].concat()),
    };
    #[cfg(feature = "next-release")]
    if format == FORMAT_VERSION {
        bytes.insert(HEADER_BYTES, NEXT_FORMATS_BYTE);
    }
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes.into()
}

/// Takes an object's fields. Postcard encodes a tuple as it does a struct with those fields.
pub struct Encoder {
    /// The version that the object will have.
    pub format: u16,
    bytes: Vec<u8>,
}

impl Encoder {
    /// Appends fields.
    pub fn put(&mut self, fields: &impl Serialize) {
        postcard::to_io(fields, &mut self.bytes).expect("stored types have no unsized sequences");
    }
}

/// Gives an object's fields.
pub struct Decoder<'a> {
    /// The object's first bytes.
    pub kind: [u8; 4],
    /// The version that it was written with.
    pub format: u16,
    key: &'a str,
    plain: &'a [u8],
}

impl Decoder<'_> {
    /// Reads them all.
    pub fn take<T: DeserializeOwned>(self) -> Result<T> {
        decode(self.key, self.plain)
    }
}

/// The size of an encoding, and then that encoding compressed.
fn compress(plain: &[u8]) -> Vec<u8> {
    assert!(u32::try_from(plain.len()).is_ok(), "a stored value is far below 4 GiB");
    lz4_flex::block::compress_prepend_size(plain)
}

fn decompress<'a>(key: &str, packed: &'a [u8]) -> Result<Cow<'a, [u8]>> {
    match packed.split_first_chunk() {
        Some((&PLAIN, plain)) => Ok(plain.into()),
        Some((size, block)) if u32::from_le_bytes(*size) as usize <= block.len() * RATIO_MAX => {
            let plain = lz4_flex::block::decompress_size_prepended(packed);
            Ok(plain.map_err(|e| Error::damaged(key, e))?.into())
        }
        _ => Err(Error::damaged(key, "its header is wrong")),
    }
}

fn decode<T: DeserializeOwned>(key: &str, plain: &[u8]) -> Result<T> {
    postcard::from_bytes(plain).map_err(|e| Error::damaged(key, e))
}

/// Reads the size of an encoding and then that encoding, compressed or not, from the object that has `key`.
pub fn unpack<T: DeserializeOwned>(key: &str, packed: &[u8]) -> Result<T> {
    decode(key, &decompress(key, packed)?)
}

/// An object whose checksum holds.
pub(crate) struct Envelope<'a> {
    kind: [u8; 4],
    pub version: u16,
    packed: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn of(key: &str, bytes: &'a [u8]) -> Result<Self> {
        let damaged = |reason: &str| Error::damaged(key, reason);
        let (covered, sum) = bytes.split_last_chunk().ok_or_else(|| damaged("it is cut short"))?;
        if checksum(covered) != u64::from_le_bytes(*sum) {
            return Err(damaged("its checksum is wrong"));
        }
        let (header, packed): (&[u8; HEADER_BYTES], _) =
            covered.split_first_chunk().ok_or_else(|| damaged("it is cut short"))?;
        let [kind @ .., v0, v1] = *header;
        let version = u16::from_le_bytes([v0, v1]);
        #[cfg(feature = "next-release")]
        let packed = match (version, packed) {
            (FORMAT_VERSION, [NEXT_FORMATS_BYTE, rest @ ..]) => rest,
            (FORMAT_VERSION, _) => return Err(damaged("its header is wrong")),
            _ => packed,
        };
        Ok(Self { kind, version, packed })
    }
}

/// The format version that an object was written with.
pub fn version(key: &str, bytes: &[u8]) -> Result<u16> {
    Ok(Envelope::of(key, bytes)?.version)
}

/// Refuses an object that a later release wrote. Otherwise this process writes no older format from
/// now on.
pub fn accept_version(key: &str, version: u16) -> Result<()> {
    if version <= FORMAT_VERSION {
        raise_written_format(version);
        return Ok(());
    }
    Err(Error::Unavailable(format!(
        "{key} has format version {version}, and this release reads up to {FORMAT_VERSION}; \
         upgrade Fencepost"
    )))
}

/// The checksum that guards stored bytes.
pub fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}
