//! `Session` and `FollowMany` without HTTP/2.
//!
//! A client asks to upgrade an HTTP/1.1 request, which has its token. The connection then carries
//! that one stream's messages, each as a frame:
//!
//! | bytes | field |
//! |---|---|
//! | 1 | 0 for a message, or 128 for the node's last frame |
//! | 4 | the length of the rest, big-endian |
//! | rest | the message, or in the last frame a `Failure` |
//!
//! So a message is framed as in gRPC, and a node has one reader, with one set of bounds, for both.
//! An empty message is a heartbeat. See `journal/frames.md`.

mod socket;

use bytes::{Buf, Bytes, BytesMut};
use fencepost_core::limits::REQUEST_BYTES_MAX;
use fencepost_core::{Error, Result};
use prost::Message;

use crate::{Answer, Call, Failure};
pub use socket::Socket;

/// The value of the header `Upgrade`.
pub const PROTOCOL: &str = "fencepost-frames";

/// A stream that can be had in frames.
pub struct Route {
    /// Where to ask for the upgrade.
    pub path: &'static str,
    /// The method that has the same messages.
    pub grpc_path: &'static str,
}

/// `Calls`, and their `Answers`.
pub const SESSION: Route =
    Route { path: "/v1/frames/session", grpc_path: "/fencepost.v1.Fencepost/Session" };
/// Each `FeedCall`, and each `FeedBatch`.
pub const FEEDS: Route =
    Route { path: "/v1/frames/feeds", grpc_path: "/fencepost.v1.Fencepost/FollowMany" };

/// A frame's kind and length.
pub const PREFIX_BYTES: usize = 5;
/// The largest message from a node. An update has a row's key three times, and UTF-16 can grow by
/// half in UTF-8.
pub const ANSWER_BYTES_MAX: usize = 2 * REQUEST_BYTES_MAX;

/// The kind of a frame that holds a message.
pub const MESSAGE: u8 = 0;
const END: u8 = 128;

/// What a node sends.
#[derive(Debug, PartialEq, Eq)]
pub enum Frame {
    /// An encoded message.
    Message(Bytes),
    /// Why the node has ended the stream. It has answered every call that it started.
    End(Error),
}

/// The kind of the frame that starts here and the length after its prefix, once that is whole.
pub fn prefix(start: &[u8]) -> Option<(u8, usize)> {
    let [kind, length @ ..] = *start.first_chunk::<PREFIX_BYTES>()?;
    Some((kind, u32::from_be_bytes(length) as usize))
}

/// Takes the first frame off `input`, if it is whole.
pub fn split_frame(input: &mut BytesMut) -> Result<Option<Frame>> {
    let malformed = || Error::Invalid("the bytes are not Fencepost's frames".into());
    let Some((kind, length)) = prefix(input) else { return Ok(None) };
    if !matches!(kind, MESSAGE | END) || length > ANSWER_BYTES_MAX {
        return Err(malformed());
    }
    if input.len() < PREFIX_BYTES + length {
        return Ok(None);
    }
    input.advance(PREFIX_BYTES);
    let content = input.split_to(length).freeze();
    Ok(Some(match kind {
        MESSAGE => Frame::Message(content),
        _ => Frame::End(Failure::decode(content).map_err(|_| malformed())?.into()),
    }))
}

/// Adds a frame with this message.
pub fn put_message(output: &mut Vec<u8>, message: &impl Message) {
    put_frame(output, MESSAGE, |output| message.encode_raw(output));
}

/// Adds a `Calls` with this one call.
pub fn put_call(output: &mut Vec<u8>, call: &Call) {
    put_frame(output, MESSAGE, |output| prost::encoding::message::encode(1, call, output));
}

/// Adds an `Answers` with this one answer.
pub fn put_answer(output: &mut Vec<u8>, answer: &Answer) {
    put_frame(output, MESSAGE, |output| prost::encoding::message::encode(1, answer, output));
}

/// Adds the last frame.
pub fn put_end(output: &mut Vec<u8>, why: Error) {
    put_frame(output, END, |output| Failure::from(why).encode_raw(output));
}

fn put_frame(output: &mut Vec<u8>, kind: u8, put_content: impl FnOnce(&mut Vec<u8>)) {
    output.extend([kind, 0, 0, 0, 0]);
    let start = output.len();
    put_content(output);
    let length = u32::try_from(output.len() - start).expect("every message has a lower limit");
    output[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
}
