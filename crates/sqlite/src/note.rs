//! The note of a connection's next commit.

use std::ffi::c_int;

use fencepost_client::limits::NOTE_BYTES_MAX;

use crate::{
    fault::{Fault, Result},
    ffi::Connection,
};

#[derive(Default)]
pub struct Note {
    text: String,
    /// Whether it was set after BEGIN, and so ends with that transaction.
    inside: bool,
    /// The transaction's mark. Without a write lock it may end unheard by the volume.
    mark: c_int,
}

impl Note {
    pub fn new(text: String, connection: &Connection) -> Result<Self> {
        if text.len() > NOTE_BYTES_MAX {
            return Err(Fault::refused(format!("a note is at most {NOTE_BYTES_MAX} bytes")));
        }
        Ok(Self { text, inside: connection.is_in_transaction(), mark: connection.mark() })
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

    /// Looks whether it has.
    pub fn end_with_transaction(&mut self, connection: &Connection) {
        if !connection.is_in_transaction() || connection.mark() < self.mark {
            self.end();
        }
    }
}
