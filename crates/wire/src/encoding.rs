//! Messages as bytes, in a way that lets them grow.
//!
//! Postcard has no field tags, so a reader can skip only what comes last, and only if it knows where
//! the message ends. A call or an opening ends with its body or frame. On a link, where a frame has
//! many messages, each has its length before it.

use std::{fmt, marker::PhantomData};

use bytes::Bytes;
use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// One message as bytes.
pub fn encode(message: &impl Serialize) -> Bytes {
    extend(Vec::new(), message).into()
}

/// One message from bytes, if they are well formed. Bytes after its last known field are ignored.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// Adds a message to a frame, after its length as a varint.
pub fn append(frame: Vec<u8>, message: &impl Serialize) -> Vec<u8> {
    // Moving the message up saves walking it twice, first for its length.
    let start = frame.len();
    let frame = extend(frame, message);
    let length = frame.len() - start;
    let mut frame = extend(frame, &length);
    frame[start..].rotate_left(length);
    frame
}

/// The bytes of a frame's first message, and the rest of the frame.
pub fn split(frame: &[u8]) -> Option<(&[u8], &[u8])> {
    postcard::take_from_bytes(frame).ok()
}

fn extend(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("messages have no unsized sequences")
}

/// A field that a message has gained. It reads as its default where the message ends before it.
///
/// Only other such fields may follow it in the whole message, so it cannot be in an item of a list.
/// An older node ignores it, so nothing may depend on its being read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Added<T>(pub T);

/// Comes before the value, to tell a field that is absent from one that is cut short.
const PRESENT: u8 = 1;

impl<T: Serialize> Serialize for Added<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (PRESENT, &self.0).serialize(to)
    }
}

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for Added<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, AddedVisitor(PhantomData))
    }
}

struct AddedVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de> + Default> Visitor<'de> for AddedVisitor<T> {
    type Value = Added<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an added field, or the end of the message")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Added<T>, A::Error> {
        let value = match parts.next_element::<u8>() {
            // Reading one byte fails only at the end.
            Err(_) => Some(T::default()),
            Ok(Some(PRESENT)) => parts.next_element()?,
            Ok(_) => None,
        };
        value.map(Added).ok_or_else(|| de::Error::custom("an added field is malformed"))
    }
}
