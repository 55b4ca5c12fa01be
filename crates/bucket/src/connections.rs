//! The cap on a node's requests in flight, each of which needs a connection of its own.
//!
//! A new connection costs a TLS handshake, so a few that are used again beat many at once. Each
//! urgency has a cap that it shares with all lower ones. That keeps some connections free for the
//! higher ones, and since each queue is served in order, none starves.

use tokio::sync::{Semaphore, SemaphorePermit};

/// The most requests in flight to the store from one node.
pub const CONNECTIONS_MAX: usize = 192;
pub(crate) const BACKGROUND_MAX: usize = 64;
/// A listing that is lost keeps its connection for minutes, so some are left to other background work.
const LISTINGS_MAX: usize = 56;
/// The caps, in the order of [`Urgency`].
const CAPS: [usize; 4] = [CONNECTIONS_MAX, 176, 160, BACKGROUND_MAX];

/// Who waits for a request. The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Puts of slots and manifests.
    Commit,
    /// Reads of whole objects, on which leases and takeovers depend.
    Log,
    /// Segments: a client's reads of them, and their puts.
    Data,
    /// Catch-up reads, merges, listings and deletes.
    Background,
}

/// The right to have one request in flight.
pub(crate) struct Permit<'a> {
    _held: Vec<SemaphorePermit<'a>>,
}

pub(crate) struct Connections {
    caps: [Semaphore; CAPS.len()],
    listings: Semaphore,
}

impl Default for Connections {
    fn default() -> Self {
        Self { caps: CAPS.map(Semaphore::new), listings: Semaphore::new(LISTINGS_MAX) }
    }
}

impl Connections {
    pub async fn acquire(&self, urgency: Urgency) -> Permit<'_> {
        let mut held = Vec::with_capacity(CAPS.len());
        for cap in self.caps(urgency) {
            held.push(cap.acquire().await.expect("nothing closes the semaphore"));
        }
        Permit { _held: held }
    }

    /// A listing in the background takes this before its connection.
    pub async fn place_for_listing(&self) -> SemaphorePermit<'_> {
        self.listings.acquire().await.expect("nothing closes the semaphore")
    }

    /// `None` if it would have to wait.
    pub fn try_acquire(&self, urgency: Urgency) -> Option<Permit<'_>> {
        let held = self.caps(urgency).map(|cap| cap.try_acquire().ok());
        Some(Permit { _held: held.collect::<Option<_>>()? })
    }

    /// The narrowest first, so that a request that waits holds nothing that a more urgent one needs.
    fn caps(&self, urgency: Urgency) -> impl Iterator<Item = &Semaphore> {
        self.caps[..=urgency as usize].iter().rev()
    }
}
