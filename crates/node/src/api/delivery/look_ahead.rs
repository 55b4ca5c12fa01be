//! How many pages a feed loads ahead of its reader.
//!
//! They wait among the node's buffers. While those are crowded, a feed gets only what its reader
//! will soon take, so that slow readers hold little and a quick one stays quick.

use tokio::time::Instant;

use crate::bounds::Client;

/// It may load one part in this many of what it has lately delivered.
const AHEAD_SHARE: usize = 8;
/// More than this needs room, as a large read does.
const ORDINARY_BYTES: usize = 64 << 10;

pub struct LookAhead {
    /// Delivered, and halved each second.
    recent_bytes: usize,
    halved_at: Instant,
}

impl LookAhead {
    pub fn new() -> Self {
        Self { recent_bytes: 0, halved_at: Instant::now() }
    }

    pub fn note_delivered(&mut self, bytes: usize) {
        self.recent_bytes = self.recent_bytes() + bytes;
    }

    /// Beside the part that is next.
    pub fn bytes_max(&mut self, client: &Client) -> usize {
        if !client.is_in_a_crowd() {
            return usize::MAX;
        }
        match self.recent_bytes() / AHEAD_SHARE {
            bytes if bytes > ORDINARY_BYTES && client.check_room().is_err() => ORDINARY_BYTES,
            bytes => bytes,
        }
    }

    fn recent_bytes(&mut self) -> usize {
        let seconds = self.halved_at.elapsed().as_secs();
        if seconds > 0 {
            self.recent_bytes >>= seconds.min(31);
            self.halved_at = Instant::now();
        }
        self.recent_bytes
    }
}
