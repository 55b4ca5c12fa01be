//! The note of a connection's next commit.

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
    /// Whether the transaction has a mark. Without a write lock it may end unheard by the volume.
    is_marked: bool,
}

impl Note {
    pub fn new(text: String, connection: &Connection, has_write_lock: bool) -> Result<Self> {
        if text.len() > NOTE_BYTES_MAX {
            return Err(Fault::refused(format!("a note is at most {NOTE_BYTES_MAX} bytes")));
        }
        let inside = connection.is_in_transaction();
        let is_marked = inside && !has_write_lock && connection.mark_transaction();
        Ok(Self { text, inside, is_marked })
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
        if self.inside
            && (!connection.is_in_transaction() || (self.is_marked && !connection.has_mark()))
        {
            self.end();
        }
    }
}
