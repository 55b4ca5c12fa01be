//! Memory that reads or writes of consumers share, and for which they wait in turn.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// So much needs no room, and thus never waits behind more.
const SMALL_BYTES_MAX: usize = 16 << 10;

#[derive(Clone)]
pub struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// A part of a room, returned when dropped.
pub type Taken = OwnedSemaphorePermit;

impl Room {
    pub fn new(bytes: usize) -> Self {
        Self { free: Semaphore::new(bytes).into(), bytes }
    }

    pub fn try_take(&self, bytes: usize) -> Option<Taken> {
        self.free.clone().try_acquire_many_owned(self.permits(bytes)).ok()
    }

    pub async fn take(&self, bytes: usize) -> Taken {
        self.free.clone().acquire_many_owned(self.permits(bytes)).await.expect("it is never closed")
    }

    /// What is larger than the room has it to itself.
    fn permits(&self, bytes: usize) -> u32 {
        let bytes = if bytes > SMALL_BYTES_MAX { bytes.min(self.bytes) } else { 0 };
        bytes.try_into().unwrap_or(u32::MAX)
    }
}
