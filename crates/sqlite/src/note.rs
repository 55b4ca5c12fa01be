//! The note of a connection's next commit.

use fencepost_client::limits::NOTE_BYTES_MAX;

use crate::fault::{Fault, Result};

#[derive(Default)]
pub struct Note {
    text: String,
    /// Whether it was set after BEGIN, and so ends with that transaction's write lock.
    inside: bool,
}

impl Note {
    pub fn new(text: String, inside: bool) -> Result<Self> {
        if text.len() > NOTE_BYTES_MAX {
            return Err(Fault::refused(format!("a note is at most {NOTE_BYTES_MAX} bytes")));
        }
        Ok(Self { text, inside })
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// The transaction has ended.
    pub fn end(&mut self) {
        if self.inside {
            *self = Self::default();
        }
    }
}
