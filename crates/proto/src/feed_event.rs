//! An [`Event`](crate::Event) on its way through a feed, without building one.
//!
//! A commit reaches several subscribers, so this is the most frequent message. A node encodes it
//! straight from the commit, and a client decodes it once for all its feeds.

use bytes::{BufMut, Bytes};
use fencepost_core::{Commit, Error, Head, PageSet, Result, VolumeName, WriteRef, Writes};
use prost::Message;
use prost::encoding::{self, WireType, encode_key, encode_varint, encoded_len_varint};

use crate::{Failure, PageRun, VolumeState, Write};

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

/// A decoded event. It shares no memory with the message that brought it, as it may wait for long.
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
    pub writes: Writes,
    /// An encoded [`Rows`](crate::Rows). Decoded, they take many times the credit that they used.
    pub rows: Vec<u8>,
    pub more: bool,
}

/// [`Event`](crate::Event), with its rows left as they are.
#[derive(Message)]
struct Fields {
    #[prost(string, tag = "1")]
    volume: String,
    #[prost(message, optional, tag = "2")]
    state: Option<VolumeState>,
    #[prost(string, tag = "3")]
    id: String,
    #[prost(string, tag = "4")]
    note: String,
    #[prost(message, repeated, tag = "5")]
    pages: Vec<PageRun>,
    #[prost(message, repeated, tag = "6")]
    writes: Vec<Write>,
    #[prost(bool, tag = "7")]
    more: bool,
    #[prost(bytes = "vec", tag = "8")]
    rows: Vec<u8>,
    #[prost(message, optional, boxed, tag = "9")]
    trouble: Option<Box<Failure>>,
    #[prost(string, tag = "10")]
    author: String,
    #[prost(bytes = "bytes", tag = "15")]
    packed_writes: Bytes,
}

impl FeedEvent {
    /// Decodes and checks one.
    pub fn decode(event: Bytes) -> Result<Self> {
        let Fields {
            volume,
            state,
            id,
            note,
            author,
            pages,
            writes,
            more,
            rows,
            trouble,
            packed_writes,
        } = Fields::decode(event).map_err(|why| Error::Invalid(why.to_string()))?;
        if let Some(cause) = trouble {
            let volume = (!volume.is_empty()).then(|| volume.parse()).transpose()?;
            return Ok(Self::Trouble(volume, (*cause).into()));
        }
        let writes = match &packed_writes[..] {
            [] => Writes::pack(crate::writes(writes)?.iter().map(fencepost_core::Write::borrowed))?,
            packed => Writes::from_bytes(packed)?,
        };
        if writes.iter().has_shifts() {
            return Err(Error::Invalid("an event may not have shifts".into()));
        }
        let (volume, head, pages) =
            (volume.parse()?, crate::state(state)?, crate::page_set(&pages));
        Ok(Self::Part(EventPart { volume, head, id, note, author, pages, writes, rows, more }))
    }
}
