//! Requests that have not yet arrived whole.

use std::sync::Arc;

use fencepost_core::Result;
use parking_lot::Mutex;

use super::{Client, Hold, budget::REQUEST_BYTES};

/// A larger body or message counts as a transfer.
pub const SMALL_BYTES_MAX: usize = 256 << 10;
/// A longer request or answer in SQL is not read, decoded or encoded on the loop.
pub const LOOP_BYTES_MAX: usize = 32 << 10;

/// Collects one body or message, and counts it as it grows.
pub struct Intake {
    client: Arc<Client>,
    bytes: Vec<u8>,
    hold: Hold,
}

impl Intake {
    pub fn new(client: &Arc<Client>) -> Self {
        Self { client: client.clone(), bytes: Vec::new(), hold: client.buffer(REQUEST_BYTES) }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// `total` is the most that will come. Room is taken only as bytes do come.
    pub fn push(&mut self, chunk: &[u8], total: usize) -> Result<()> {
        let (needed, before) = (self.bytes.len() + chunk.len(), self.bytes.capacity());
        if needed > before {
            let ceiling = if needed <= SMALL_BYTES_MAX { SMALL_BYTES_MAX } else { total };
            let capacity = (2 * before).min(ceiling).min(total).max(needed);
            if capacity <= SMALL_BYTES_MAX {
                self.hold.set(REQUEST_BYTES + capacity);
            } else if before <= SMALL_BYTES_MAX {
                self.hold = self.client.transfer(capacity)?;
                self.hold.wait();
            } else {
                self.hold.try_set(REQUEST_BYTES + capacity)?;
            }
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(chunk);
        self.hold.moved(chunk.len());
        Ok(())
    }

    /// What came, and its hold, which no longer waits.
    pub fn finish(self) -> (Vec<u8>, Hold) {
        self.hold.work();
        self.client.read_buffer.spare();
        (self.bytes, self.hold)
    }
}

/// Counts an HTTP/1 connection's read buffer, in which the head of its next request collects.
pub struct ReadBuffer(Mutex<Option<Reading>>);

struct Reading {
    hold: Hold,
    /// Read, and not yet passed on.
    unparsed_bytes: usize,
    /// The most that there ever was. The buffer does not shrink while the client is silent.
    peak_bytes: usize,
    has_sent_a_body: bool,
}

impl ReadBuffer {
    pub fn new(hold: Hold) -> Self {
        hold.wait();
        Self(Mutex::new(Some(Reading {
            hold,
            unparsed_bytes: 0,
            peak_bytes: 0,
            has_sent_a_body: false,
        })))
    }

    pub fn read(&self, bytes: usize) {
        let Some(reading) = &mut *self.0.lock() else { return };
        reading.unparsed_bytes += bytes;
        // Every connection has a buffer of this size, whatever its client does.
        if reading.unparsed_bytes > reading.peak_bytes.max(REQUEST_BYTES) {
            reading.peak_bytes = reading.unparsed_bytes;
            // The buffer doubles when it is full.
            reading.hold.set(2 * reading.peak_bytes);
        }
    }

    /// The connection has passed on a head, or a piece of a body.
    pub fn passed_on(&self) {
        let Some(reading) = &mut *self.0.lock() else { return };
        if std::mem::take(&mut reading.unparsed_bytes) > 0 && reading.peak_bytes > 0 {
            reading.hold.work();
            reading.hold.wait();
            if reading.has_sent_a_body {
                reading.hold.spare();
            }
        }
    }

    /// The client has sent a whole body. Its buffer stays large while the node works on that and
    /// later requests, which is no reason to close it before the clients that stall.
    fn spare(&self) {
        let Some(reading) = &mut *self.0.lock() else { return };
        reading.has_sent_a_body = true;
        reading.hold.spare();
    }

    /// The request has been answered, and the connection is idle.
    pub fn rest(&self) {
        self.0.lock().as_ref().inspect(|reading| reading.hold.rest());
    }

    /// The connection does not speak HTTP/1 any more.
    pub fn end(&self) {
        self.0.lock().take();
    }
}
