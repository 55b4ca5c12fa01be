//! An [`Event`](crate::Event) on its way through a feed, without building one.
//!
//! A commit reaches several subscribers, so this is the most frequent message. A node encodes it
//! straight from the commit, and a client decodes it only when its feed is read.

use std::fmt::Display;

use bytes::{BufMut, Bytes};
use fencepost_core::{
    self as core, Commit, Error, Head, PageSet, Result, VolumeName, WriteRef, Writes,
};
use prost::Message;
use prost::encoding::{self, WireType, encode_key, encode_varint, encoded_len_varint};
use prost::encoding::{decode_key, decode_varint, skip_field};

use crate::{Failure, PageRun, Write};

/// Enough for a sale's name, state and id.
const HEAD_BYTES: usize = 128;

/// An event that is being encoded.
pub struct EventEncoder(Vec<u8>);

impl EventEncoder {
    /// Starts an event of this commit, with room for `content_bytes` more.
    pub fn new(volume: &VolumeName, commit: &Commit, more: bool, content_bytes: usize) -> Self {
        let mut this = Self(Vec::with_capacity(HEAD_BYTES + content_bytes));
        this.put_bytes(1, volume.as_str().as_bytes());
        this.put_state(&commit.head);
        this.put_bytes(3, commit.id.as_str().as_bytes());
        this.put_bytes(4, commit.attributes.note().as_bytes());
        this.put_number(7, more.into());
        this.put_bytes(10, commit.attributes.author().unwrap_or_default().as_bytes());
        this
    }

    /// Adds the numbers of the pages written.
    pub fn put_pages(&mut self, pages: &PageSet) {
        encoding::message::encode_repeated(5, &crate::page_runs(pages), &mut self.0);
    }

    /// Adds a write as a message of its own.
    pub fn put_write(&mut self, write: WriteRef) {
        let offset = (!write.is_whole()).then_some(write.offset.into());
        let (place, length) =
            (Write { page: write.page, offset, data: Bytes::new() }, write.data.len());
        self.put_length(6, place.encoded_len() + 1 + encoded_len_varint(length as u64) + length);
        place.encode_raw(&mut self.0);
        self.put_bytes(3, write.data);
    }

    /// Adds all of the commit's writes, for a client that has asked for them packed.
    pub fn put_packed(&mut self, writes: &Writes) {
        self.put_bytes(15, writes.as_bytes());
    }

    /// The event, with [encoded](crate::encode_rows) rows if its feed has rows.
    pub fn finish(mut self, rows: Option<&[u8]>) -> Bytes {
        if let Some(rows) = rows {
            self.put_length(8, rows.len());
            self.0.put_slice(rows);
        }
        self.0.into()
    }

    fn put_state(&mut self, head: &Head) {
        self.put_length(2, 0);
        let start = self.0.len();
        self.put_number(1, head.lsn.0);
        self.put_number(2, head.page_count.into());
        self.put_bytes(3, &head.checksum.0);
        self.put_number(4, head.time.0);
        self.put_number(5, head.deleted.into());
        // A state has at most 48 bytes, so its length takes one.
        self.0[start - 1] = (self.0.len() - start) as u8;
    }

    fn put_number(&mut self, field: u32, number: u64) {
        if number != 0 {
            encoding::uint64::encode(field, &number, &mut self.0);
        }
    }

    fn put_bytes(&mut self, field: u32, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.put_length(field, bytes.len());
            self.0.put_slice(bytes);
        }
    }

    fn put_length(&mut self, field: u32, length: usize) {
        encode_key(field, WireType::LengthDelimited, &mut self.0);
        encode_varint(length as u64, &mut self.0);
    }
}

/// A decoded event.
#[derive(Debug, PartialEq, Eq)]
pub enum FeedEvent {
    /// A commit, or a part of one.
    Part(EventPart),
    /// A volume waits, for this cause. Without a name, those of a damaged shard do.
    Trouble(Option<VolumeName>, Error),
}

/// The fields of an [`Event`](crate::Event) that reports no trouble.
#[derive(Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the contract explains them")]
pub struct EventPart {
    pub volume: VolumeName,
    pub head: Head,
    pub id: String,
    pub note: String,
    pub author: String,
    pub pages: PageSet,
    pub writes: Vec<core::Write>,
    /// An encoded [`Rows`](crate::Rows).
    pub rows: Bytes,
    pub more: bool,
}

/// The value of a field. One of fixed width is in no event, and is passed over.
enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

impl FeedEvent {
    /// Decodes and checks one. Its writes and rows share the memory of `event`.
    pub fn decode(event: &Bytes) -> Result<Self> {
        let [mut volume, mut id, mut note, mut author] = [""; 4];
        let (mut head, mut more, mut trouble, mut rows) = (None, false, None, Bytes::new());
        let (mut pages, mut writes) = (Vec::new(), Vec::new());
        let text = |bytes| str::from_utf8(bytes).map_err(malformed);
        each_field(event, |field, value| {
            match (field, value) {
                (1, Value::Bytes(it)) => volume = text(it)?,
                (2, Value::Bytes(it)) => head = Some(decode_head(it)?),
                (3, Value::Bytes(it)) => id = text(it)?,
                (4, Value::Bytes(it)) => note = text(it)?,
                (5, Value::Bytes(it)) => pages.push(PageRun::decode(it).map_err(malformed)?),
                (6, Value::Bytes(it)) => {
                    writes.push(Write::decode(event.slice_ref(it)).map_err(malformed)?.try_into()?);
                }
                (7, Value::Number(it)) => more = it != 0,
                (8, Value::Bytes(it)) => rows = event.slice_ref(it),
                (9, Value::Bytes(it)) => trouble = Some(it),
                (10, Value::Bytes(it)) => author = text(it)?,
                (15, Value::Bytes(it)) => writes = Writes::unpack(&event.slice_ref(it))?,
                _ => {}
            }
            Ok(())
        })?;
        if let Some(cause) = trouble {
            let volume = (!volume.is_empty()).then(|| volume.parse()).transpose()?;
            return Ok(Self::Trouble(volume, Failure::decode(cause).map_err(malformed)?.into()));
        }
        let head = head.ok_or_else(|| malformed("it has no volume state"))?;
        let (volume, pages) = (volume.parse()?, crate::page_set(&pages));
        let (id, note, author) = (id.into(), note.into(), author.into());
        Ok(Self::Part(EventPart { volume, head, id, note, author, pages, writes, rows, more }))
    }
}

fn decode_head(state: &[u8]) -> Result<Head> {
    let (mut head, mut checksum) = (Head::default(), &[][..]);
    each_field(state, |field, value| {
        match (field, value) {
            (1, Value::Number(it)) => head.lsn.0 = it,
            (2, Value::Number(it)) => head.page_count = it.try_into().map_err(malformed)?,
            (3, Value::Bytes(it)) => checksum = it,
            (4, Value::Number(it)) => head.time.0 = it,
            (5, Value::Number(it)) => head.deleted = it != 0,
            _ => {}
        }
        Ok(())
    })?;
    Ok(Head { checksum: checksum.try_into()?, ..head })
}

/// Unlike a generated decoder, it borrows what it finds.
fn each_field<'a>(
    mut message: &'a [u8],
    mut take: impl FnMut(u32, Value<'a>) -> Result<()>,
) -> Result<()> {
    while !message.is_empty() {
        match decode_key(&mut message).map_err(malformed)? {
            (field, WireType::Varint) => {
                take(field, Value::Number(decode_varint(&mut message).map_err(malformed)?))?;
            }
            (field, WireType::LengthDelimited) => {
                let length = prost::decode_length_delimiter(&mut message).map_err(malformed)?;
                let bytes = message.split_off(..length).ok_or_else(|| malformed("it is cut short"));
                take(field, Value::Bytes(bytes?))?;
            }
            (field, other) => {
                skip_field(other, field, &mut message, Default::default()).map_err(malformed)?;
            }
        }
    }
    Ok(())
}

fn malformed(why: impl Display) -> Error {
    Error::Invalid(format!("an event cannot be read: {why}"))
}
