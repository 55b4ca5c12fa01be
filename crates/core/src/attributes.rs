//! What a commit says about itself, beside its writes.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::rows::Origin;
use crate::{Author, CommitId};

/// Starts each attribute after the note. UTF-8 never has this byte.
const SEPARATOR: u8 = 0xFF;
const AUTHOR: u8 = b'a';
const FORKED_AT: u8 = b'f';
const CONCEALED_ID: u8 = b'i';
const ORIGIN: u8 = b'o';
const TRANSACTION: u8 = b't';

/// A commit's note and its optional attributes, as they are stored: the note's text, and then for
/// each attribute a separator, a letter and its text.
///
/// So an attribute costs nothing where it is absent, and the bare note of formats 1 and 2 is valid.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Attributes(Box<[u8]>);

impl Attributes {
    /// A note, which travels to subscribers and may be empty, and nothing else.
    pub fn with_note(note: impl Into<String>) -> Self {
        Self(note.into().into_bytes().into())
    }

    /// Records what made the commit. An ordinary transaction needs no record.
    #[must_use]
    pub fn and_origin(self, origin: Option<Origin>) -> Self {
        match origin {
            Some(origin) => self.and(ORIGIN, origin.as_str()),
            None => self,
        }
    }

    /// Records that the commit is an ordinary transaction, unless it has an origin.
    #[must_use]
    pub(crate) fn or_ordinary(self) -> Self {
        if self.has_origin() { self } else { self.and(ORIGIN, "") }
    }

    /// Records the id that a client gave to the SQL transaction that made the commit.
    #[must_use]
    pub fn and_transaction(self, id: &CommitId) -> Self {
        self.and(TRANSACTION, id.as_str())
    }

    /// Records how a fork's request named its parent's state.
    #[must_use]
    pub fn and_forked_at(self, at: &str) -> Self {
        self.and(FORKED_AT, at)
    }

    /// How a fork's request named its parent's state. Release 0.5 did not record that.
    pub fn forked_at(&self) -> Option<&str> {
        self.get(FORKED_AT)
    }

    /// Records the commit's own id, for a receipt.
    #[must_use]
    pub(crate) fn and_concealed_id(self, id: &CommitId) -> Self {
        self.and(CONCEALED_ID, id.concealed().as_str())
    }

    /// Whether they are what is left of an erased fork or restore with this id.
    pub fn are_receipt_of(&self, id: &CommitId) -> bool {
        self.get(CONCEALED_ID).is_some_and(|kept| kept == id.concealed().as_str())
    }

    /// Records the subject of the token that made the commit. Only a node calls this.
    pub fn set_author(&mut self, author: Option<&Author>) {
        if let Some(author) = author {
            *self = std::mem::take(self).and(AUTHOR, author.as_str());
        }
    }

    /// The subject of the token that made the commit, if it had one.
    pub fn author(&self) -> Option<&str> {
        self.get(AUTHOR)
    }

    /// The writer's note, or empty.
    pub fn note(&self) -> &str {
        text(self.fields().next().unwrap_or_default())
    }

    /// What made the commit, if that is recorded and is no ordinary transaction.
    pub fn origin(&self) -> Option<Origin> {
        self.get(ORIGIN)?.parse().ok()
    }

    /// Whether they are those of a feed's snapshot, which no stored commit has.
    pub fn is_snapshot(&self) -> bool {
        self.get(ORIGIN) == Some(Origin::Snapshot.as_str())
    }

    /// Whether an origin is recorded, be it that of an ordinary transaction.
    pub fn has_origin(&self) -> bool {
        self.get(ORIGIN).is_some()
    }

    /// The id of its SQL transaction, if the client gave one.
    pub fn transaction(&self) -> Option<&str> {
        self.get(TRANSACTION)
    }

    /// The stored form.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Reads the stored form. `None` for bytes that no writer makes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let this = Self(bytes.into());
        let is_text = this.fields().all(|field| str::from_utf8(field).is_ok());
        let has_letter = |field: &[u8]| field.first().is_some_and(u8::is_ascii_lowercase);
        (is_text && this.fields().skip(1).all(has_letter)).then_some(this)
    }

    fn and(self, letter: u8, value: &str) -> Self {
        assert!(self.get(letter).is_none(), "an attribute is set once");
        Self([&self.0, &[SEPARATOR, letter][..], value.as_bytes()].concat().into())
    }

    fn get(&self, letter: u8) -> Option<&str> {
        self.fields().skip(1).find_map(|field| field.strip_prefix(&[letter])).map(text)
    }

    fn fields(&self) -> impl Iterator<Item = &[u8]> {
        self.0.split(|byte| *byte == SEPARATOR)
    }
}

fn text(field: &[u8]) -> &str {
    str::from_utf8(field).expect("each field was text when it was added or read")
}

impl std::fmt::Debug for Attributes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.fields().map(text)).finish()
    }
}

impl Serialize for Attributes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Attributes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_bytes(<&[u8]>::deserialize(from)?)
            .ok_or_else(|| de::Error::custom("a commit's attributes are garbled"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_passes_for_another_attribute() {
        for text in ["o", "oimport", "\u{ff}oimport", "\0t\r\n"] {
            let bare = Attributes::with_note(text);
            assert_eq!(bare.as_bytes(), text.as_bytes());
            assert_eq!((bare.note(), bare.has_origin(), bare.transaction()), (text, false, None));
            let full =
                bare.and_transaction(&text.parse().unwrap()).and_origin(Some(Origin::Restore));
            let read = Attributes::from_bytes(full.as_bytes()).unwrap();
            assert_eq!((read.note(), read.transaction()), (text, Some(text)));
            assert_eq!(read.origin(), Some(Origin::Restore));
        }
    }

    #[test]
    fn garbled_attributes_are_refused() {
        for bytes in [&b"\xc3"[..], b"note\xff", b"\xfft\xfe", b"\xff\xc3\xa9"] {
            assert_eq!(Attributes::from_bytes(bytes), None, "{bytes:?}");
        }
    }
}
