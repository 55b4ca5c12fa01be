//! The note of a connection's next commit.

use fencepost_client::limits::NOTE_BYTES_MAX;

use crate::fault::{Fault, Result};

/// It ends with the next write lock, whether or not that commits anything.
#[derive(Default)]
pub struct Note {
    text: String,
    /// What it was as the transaction began, and at each open savepoint.
    saved: Vec<String>,
}

impl Note {
    pub fn set(&mut self, text: String) -> Result<()> {
        if text.len() > NOTE_BYTES_MAX {
            return Err(Fault::refused(format!("a note is at most {NOTE_BYTES_MAX} bytes")));
        }
        self.text = text;
        Ok(())
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// A savepoint is made at this depth. Lower ones that it has not heard of had the same text.
    pub fn save(&mut self, depth: usize) {
        self.saved.truncate(depth);
        self.saved.resize(depth + 1, self.text.clone());
    }

    pub fn roll_back_to(&mut self, depth: usize) {
        self.saved.get(depth).into_iter().for_each(|text| self.text.clone_from(text));
    }
}
