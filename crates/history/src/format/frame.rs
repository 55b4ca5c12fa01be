//! The frame around every block. An object is nothing but frames, end to end.
//!
//! | bytes | field |
//! |---|---|
//! | 1 | kind |
//! | 2 | format version |
//! | 4 | size of the whole frame |
//! | 4 | size of the block before compression |
//! | rest | the block, as one Zstandard frame |
//! | 8 | the label: CRC-64/NVME of the object's key |
//! | 1 | whether another frame must follow |
//! | 8 | CRC-64/NVME of all before it |
//!
//! The *label* says which object a frame was written for, since another object's frames have sound
//! checksums too. Before format 6 it is optional, and has the header of a skippable Zstandard frame
//! before it. A frame that is copied to another object keeps its version.

use bytes::{Buf, BufMut, Bytes};
use fencepost_bucket::envelope::{
    FORMAT_VERSION, accept_version, checksum, raise_written_format, written_format,
};
use fencepost_core::{Result, VolumeName};
use serde::Serialize;

use super::{Extent, ObjectId, zstandard};

pub const HEADER_BYTES: usize = 11;
const CHECKSUM_BYTES: usize = 8;
/// With the byte after it.
const LABEL_BYTES: usize = 9;
/// The magic number of a skippable frame, and the size of what follows it.
const SKIPPABLE: [u8; 8] = [0x50, 0x2A, 0x4D, 0x18, 9, 0, 0, 0];

/// The content of one frame.
pub trait Block: Sized + Send + Sync + 'static {
    /// The frame's first byte.
    const KIND: u8;

    /// Reads a block that was stored at `at`. `None` for bytes that no writer makes.
    fn decode(plain: &Bytes, at: Extent) -> Option<Self>;

    /// Reads a block of another `kind` that stands for one of this.
    fn derive(_kind: u8, _plain: &Bytes) -> Option<Self> {
        None
    }

    /// Roughly the memory that it takes.
    fn weight_bytes(&self) -> usize;

    /// Whose it is, if it says so.
    fn owner(&self) -> Option<Owner> {
        None
    }
}

/// A hash of a volume's name, with which a block of the log ends. Unlike a label, it stays true if the
/// block is copied to another object. Releases before 0.6 neither write it nor look that far.
#[derive(Clone, Copy, PartialEq)]
pub struct Owner(pub [u8; 8]);

impl Owner {
    pub fn of(volume: &VolumeName) -> Self {
        Self(checksum(volume.as_str().as_bytes()).to_le_bytes())
    }

    /// Refuses a block that was found at the place of another volume's.
    pub fn check(block: &impl Block, volume: &VolumeName, at: Extent) -> Result<()> {
        let is_right = block.owner().is_none_or(|owner| owner == Self::of(volume));
        is_right
            .then_some(())
            .ok_or_else(|| at.object.damaged("it has the bytes of another object"))
    }
}

/// Frames a block: `fields` in postcard, then the `data` whose lengths they give. It has no label
/// until [`append`] puts it into an object.
pub fn seal<'a, B: Block>(
    fields: &impl Serialize,
    data: impl IntoIterator<Item = &'a [u8]>,
) -> Bytes {
    let mut plain = postcard::to_stdvec(fields).expect("blocks have no unsized sequences");
    data.into_iter().for_each(|bytes| plain.extend_from_slice(bytes));
    let packed = zstandard::compress(&plain);
    let version = written_format();
    let blank_label = if version >= 6 { LABEL_BYTES } else { 0 };
    let len = HEADER_BYTES + packed.len() + blank_label + CHECKSUM_BYTES;
    let mut frame = Vec::with_capacity(len);
    frame.put_u8(B::KIND);
    frame.put_u16_le(version);
    frame.put_u32_le(len as u32);
    frame.put_u32_le(plain.len() as u32);
    frame.put_slice(&packed);
    frame.put_bytes(0, blank_label);
    frame.put_u64_le(checksum(&frame));
    frame.into()
}

/// Adds a sealed frame to an object's bytes, with that object's label in place of any other. If it
/// `is_followed`, the object must not end with it.
pub fn append(bytes: &mut Vec<u8>, frame: &[u8], object: ObjectId, is_followed: bool) -> Extent {
    let start = bytes.len();
    bytes.put_slice(unlabelled(frame));
    bytes.put_slice(before_label(frame));
    bytes.put_slice(&label(object));
    bytes.put_u8(is_followed.into());
    let len = (bytes.len() - start + CHECKSUM_BYTES) as u32;
    (&mut bytes[start + 3..]).put_u32_le(len);
    bytes.put_u64_le(checksum(&bytes[start..]));
    Extent { object, offset: u32::try_from(start).expect("an object is far below 4 GiB"), len }
}

/// How many bytes [`append`] adds.
pub fn stored_size(frame: &[u8]) -> usize {
    unlabelled(frame).len() + before_label(frame).len() + LABEL_BYTES + CHECKSUM_BYTES
}

/// A frame without its label and its checksum.
fn unlabelled(frame: &[u8]) -> &[u8] {
    let covered = &frame[..frame.len() - CHECKSUM_BYTES];
    match version(frame) {
        ..=5 => &covered[..covered.len() - zstandard::after_frame(&covered[HEADER_BYTES..]).len()],
        _ => &covered[..HEADER_BYTES.max(covered.len() - LABEL_BYTES)],
    }
}

fn before_label(frame: &[u8]) -> &'static [u8] {
    if version(frame) <= 5 { &SKIPPABLE } else { &[] }
}

fn label(object: ObjectId) -> [u8; 8] {
    checksum(object.key().as_bytes()).to_le_bytes()
}

fn version(frame: &[u8]) -> u16 {
    (&frame[1..]).get_u16_le()
}

/// The size that the frame at the start of `bytes` says it has.
pub fn size(bytes: &[u8]) -> Option<u32> {
    bytes.get(3..7).map(|mut field| field.get_u32_le())
}

/// Checks the frame at the start of `bytes`, and returns its size.
pub fn check(object: ObjectId, bytes: &[u8]) -> Result<usize> {
    inspect(object, bytes).map(|(len, _)| len)
}

/// The same, and whether another frame must follow.
fn inspect(object: ObjectId, bytes: &[u8]) -> Result<(usize, bool)> {
    let frame = size(bytes).and_then(|len| bytes.get(..len as usize));
    let frame = frame.filter(|frame| frame.len() >= HEADER_BYTES + CHECKSUM_BYTES);
    let frame = frame.ok_or_else(|| object.damaged("a block is cut short"))?;
    let (covered, mut sum) = frame.split_at(frame.len() - CHECKSUM_BYTES);
    if checksum(covered) != sum.get_u64_le() {
        return Err(object.damaged("a block's checksum is wrong"));
    }
    match version(frame) {
        known @ ..=FORMAT_VERSION => raise_written_format(known),
        later => accept_version(&object.key(), later)?,
    }
    let trailer = &covered[unlabelled(frame).len()..];
    match trailer.strip_prefix(before_label(frame)).and_then(<[u8]>::split_last) {
        None if trailer.is_empty() && version(frame) <= 5 => Ok((frame.len(), false)),
        Some((&is_followed, found)) if found == label(object) => {
            Ok((frame.len(), is_followed != 0))
        }
        _ => Err(object.damaged("it has the bytes of another object")),
    }
}

/// Checks every frame of a whole object.
pub fn check_all(object: ObjectId, mut bytes: &[u8]) -> Result<()> {
    loop {
        let (len, is_followed) = inspect(object, bytes)?;
        bytes = &bytes[len..];
        if bytes.is_empty() && !is_followed {
            return Ok(());
        }
    }
}

/// Reads the frame that was stored at `at`.
pub fn open<B: Block>(at: Extent, bytes: &[u8]) -> Result<B> {
    let len = check(at.object, bytes)?;
    let (mut header, packed) = unlabelled(&bytes[..len]).split_at(HEADER_BYTES);
    let kind = header.get_u8();
    header.advance(6);
    let plain_len = header.get_u32_le() as usize;
    let plain = Bytes::from(zstandard::decompress(packed).map_err(|e| at.object.damaged(e))?);
    if len != bytes.len() || plain_len != plain.len() {
        return Err(at.object.damaged("a block is not what the index says"));
    }
    let block = if kind == B::KIND { B::decode(&plain, at) } else { B::derive(kind, &plain) };
    block.ok_or_else(|| at.object.damaged("a block does not decode"))
}

/// The bytes that follow a block's fields.
pub struct Data(Bytes);

impl Data {
    /// Splits a block into its fields and its data.
    pub fn after<'a, F: serde::Deserialize<'a>>(plain: &'a Bytes) -> Option<(F, Self)> {
        let (fields, rest) = postcard::take_from_bytes(plain).ok()?;
        Some((fields, Self(plain.slice(plain.len() - rest.len()..))))
    }

    /// What follows the last write.
    pub fn owner(self) -> Option<Owner> {
        self.0.first_chunk().copied().map(Owner)
    }

    /// The next `len` bytes, if it has them.
    pub fn take_all(&mut self, len: usize) -> Option<Bytes> {
        (len <= self.0.len()).then(|| self.0.split_to(len))
    }

    /// The bytes of the next write, if it lies inside its page.
    pub fn take(&mut self, offset: u16, len: u16) -> Option<Bytes> {
        let len = usize::from(len);
        let fits = usize::from(offset) + len <= fencepost_core::PAGE_BYTES && len <= self.0.len();
        fits.then(|| self.0.split_to(len))
    }
}
