//! Memory that feeds and sessions hold for as long as their clients keep them open.
//!
//! A client may hold as much of it as it likes while there is room. When room runs out, the
//! connection that holds most is closed in favour of one that holds far less. A cap for each
//! connection would not do, as a client that leaks can open several.

use std::{net::SocketAddr, sync::Arc};

use fencepost_core::{Error, Result};
use parking_lot::Mutex;
use slab::Slab;
use tokio_util::sync::CancellationToken;

use super::budget::Account;

/// A connection with a few feeds and sessions is never closed, or a full node would keep trading
/// one such client for another.
const ORDINARY_BYTES: usize = 1 << 20;

pub struct Standing {
    limit_bytes: usize,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    used_bytes: usize,
    connections: Slab<Connection>,
}

struct Connection {
    address: SocketAddr,
    evicted: CancellationToken,
    /// `None` once they are written off, as the connection is being closed.
    bytes: Option<usize>,
}

/// One connection's part of it.
pub struct Tenant {
    standing: Arc<Standing>,
    key: usize,
}

impl Standing {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, ledger: Mutex::default() })
    }

    /// The account of the connection from `address`, which `evicted` closes.
    pub fn tenant(self: &Arc<Self>, address: SocketAddr, evicted: &CancellationToken) -> Tenant {
        let connection = Connection { address, evicted: evicted.clone(), bytes: Some(0) };
        Tenant { standing: self.clone(), key: self.ledger.lock().connections.insert(connection) }
    }
}

impl Ledger {
    /// Closes the connection that holds most, if that is over `floor_bytes`.
    fn evict_largest(&mut self, floor_bytes: usize) -> Option<()> {
        let (_, largest) = self.connections.iter_mut().max_by_key(|(_, other)| other.bytes)?;
        let bytes = largest.bytes.take_if(|bytes| *bytes > floor_bytes)?;
        self.used_bytes -= bytes;
        largest.evicted.cancel();
        let (client, mib) = (largest.address, bytes >> 20);
        tracing::warn!(%client, mib, "out of room for feeds and sessions; closing the largest");
        Some(())
    }
}

impl Account for Tenant {
    fn limit_bytes(&self) -> usize {
        self.standing.limit_bytes
    }

    fn take(&self, bytes: usize) -> Result<()> {
        let full = || {
            let why =
                "too many feeds, sessions and attempts are open; end some, or try again later";
            Error::Overloaded(why.into())
        };
        let ledger = &mut *self.standing.ledger.lock();
        let after = ledger.connections[self.key].bytes.ok_or_else(full)? + bytes;
        while ledger.used_bytes + bytes > self.standing.limit_bytes {
            // Nobody holds more than all there is, so the largest are refused without a search.
            let floor_bytes = ORDINARY_BYTES.max(2 * after);
            (floor_bytes < ledger.used_bytes)
                .then(|| ledger.evict_largest(floor_bytes))
                .flatten()
                .ok_or_else(full)?;
        }
        ledger.used_bytes += bytes;
        ledger.connections[self.key].bytes = Some(after);
        Ok(())
    }

    fn give_back(&self, bytes: usize) {
        let ledger = &mut *self.standing.ledger.lock();
        if let Some(held) = &mut ledger.connections[self.key].bytes {
            *held -= bytes;
            ledger.used_bytes -= bytes;
        }
    }
}

impl Drop for Tenant {
    fn drop(&mut self) {
        self.standing.ledger.lock().connections.remove(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::super::budget::{REQUEST_BYTES, Ticket};
    use super::*;

    const MIB: usize = 1 << 20;

    fn open(standing: &Arc<Standing>, bytes: usize) -> Result<(Ticket, CancellationToken)> {
        let evicted = CancellationToken::new();
        let tenant = standing.tenant(([127, 0, 0, 1], 1).into(), &evicted);
        Ticket::new(Arc::new(tenant), bytes - REQUEST_BYTES).map(|ticket| (ticket, evicted))
    }

    #[test]
    fn only_the_largest_gives_way_and_only_to_one_that_holds_far_less() {
        let standing = Standing::new(20 * MIB);
        let mut clients = [6, 10, 4].map(|mib| open(&standing, mib * MIB).unwrap());
        for (ticket, _) in &mut clients[..2] {
            assert_eq!(ticket.grow(1).unwrap_err().code(), "overloaded");
        }
        assert_eq!(open(&standing, 21 * MIB).err().unwrap().code(), "too_large");
        assert!(clients.iter().all(|(_, evicted)| !evicted.is_cancelled()));
        let newcomer = open(&standing, MIB).unwrap();
        assert_eq!(clients.each_ref().map(|(_, e)| e.is_cancelled()), [false, true, false]);
        assert!(clients[1].0.grow(1).is_err(), "it is being closed");
        drop((clients, newcomer));
        let ledger = standing.ledger.lock();
        assert_eq!((ledger.used_bytes, ledger.connections.len()), (0, 0));
    }

    #[test]
    fn a_node_that_is_full_of_ordinary_clients_keeps_them() {
        let standing = Standing::new(20 * MIB);
        let clients = [(); 20].map(|()| open(&standing, MIB).unwrap());
        assert_eq!(open(&standing, 64 << 10).err().unwrap().code(), "overloaded");
        assert!(clients.iter().all(|(_, evicted)| !evicted.is_cancelled()));
    }
}
