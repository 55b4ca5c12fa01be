//! Memory that requests, feeds and sessions hold, counted by who holds it.
//!
//! When room is short, the holder with most gives way:
//!
//! - A volume's requests end by themselves, but queue behind a slow transaction. So it must leave as
//!   much free as it takes, up to a quarter of the budget. It also leaves an eighth to the requests of
//!   open transactions, which count as no volume's.
//! - A connection keeps its feeds and sessions for as long as it likes, and a client that leaks can
//!   open several. So it may take all there is, and is closed in favour of one that holds far less.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::{collections::hash_map::Entry, net::SocketAddr, sync::Arc};

use fencepost_core::{Error, Result, VolumeName};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio_util::sync::CancellationToken;

/// What a request counts as before its pages, so that one budget bounds their number too.
pub(super) const REQUEST_BYTES: usize = 8 << 10;
/// A request need leave no more than this many times its own size. So a queue of large ones does not
/// shut out the COMMIT that it waits for.
const LEAVE_TIMES_MAX: usize = 64;
/// Volumes leave one part in this many to requests that have no holder.
const RESERVED_SHARE: usize = 8;
/// A connection with a few feeds and sessions is never closed, or a full node would keep trading
/// one such client for another.
const ORDINARY_BYTES: usize = 1 << 20;

/// It never waits: a queue would only turn overload into latency.
#[derive(Clone)]
pub struct Budget(Arc<Ledger>);

struct Ledger {
    limit_bytes: usize,
    free_bytes: AtomicUsize,
    holders: Mutex<FxHashMap<Holder, Holding>>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    Volume(VolumeName),
    Connection(ConnectionId),
}

/// An address may be used again while the last connection from it still holds memory.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ConnectionId(SocketAddr, u64);

#[derive(Default)]
struct Holding {
    bytes: usize,
    /// Closes its connection.
    evicted: Option<CancellationToken>,
    /// Its bytes count as free already, as the connection is being closed.
    is_written_off: bool,
}

/// A share of a budget, returned when dropped.
#[must_use]
pub struct Ticket {
    ledger: Arc<Ledger>,
    /// Boxed, as most tickets have none, and each call carries several.
    holder: Option<Box<Holder>>,
    bytes: usize,
}

impl ConnectionId {
    pub fn new(address: SocketAddr) -> Self {
        static MADE: AtomicU64 = AtomicU64::new(0);
        Self(address, MADE.fetch_add(1, Relaxed))
    }
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(Ledger {
            limit_bytes,
            free_bytes: limit_bytes.into(),
            holders: Mutex::default(),
        }))
    }

    pub fn is_empty(&self) -> bool {
        self.used_bytes() == 0
    }

    pub fn used_bytes(&self) -> usize {
        self.0.limit_bytes - self.0.free_bytes.load(Relaxed)
    }

    pub fn admit(&self, bytes: usize) -> Result<Ticket> {
        self.ticket(None, bytes)
    }

    pub fn admit_on(&self, volume: &VolumeName, bytes: usize) -> Result<Ticket> {
        self.ticket(Some(Holder::Volume(volume.clone())), bytes)
    }

    /// For a connection, which `evicted` closes.
    pub(super) fn admit_from(
        &self,
        id: ConnectionId,
        evicted: &CancellationToken,
        bytes: usize,
    ) -> Result<Ticket> {
        let ticket = self.ticket(Some(Holder::Connection(id)), bytes)?;
        let mut holders = self.0.holders.lock();
        holders.entry(Holder::Connection(id)).and_modify(|it| it.evicted = Some(evicted.clone()));
        Ok(ticket)
    }

    fn ticket(&self, holder: Option<Holder>, bytes: usize) -> Result<Ticket> {
        let mut ticket = Ticket { ledger: self.0.clone(), holder: holder.map(Box::new), bytes: 0 };
        ticket.grow(REQUEST_BYTES + bytes).map(|()| ticket)
    }
}

impl Ledger {
    fn take(&self, bytes: usize, to_leave: usize) -> Option<()> {
        let take = |free: usize| (free >= bytes + to_leave).then(|| free - bytes);
        self.free_bytes.fetch_update(Relaxed, Relaxed, take).ok().map(drop)
    }

    fn take_for(&self, holder: &Holder, bytes: usize) -> Option<()> {
        let (limit, holders) = (self.limit_bytes, &mut *self.holders.lock());
        let share = match holders.get(holder) {
            Some(Holding { is_written_off: true, .. }) => return None,
            holding => holding.map_or(0, |it| it.bytes) + bytes,
        };
        let to_leave = match holder {
            // A request that is nearly as large as the budget must fit too.
            Holder::Volume(_) => {
                let for_volumes = share.min(limit / 4).min(LEAVE_TIMES_MAX * bytes);
                (for_volumes + limit / RESERVED_SHARE).min((limit - bytes) / 2)
            }
            Holder::Connection(_) => 0,
        };
        while self.take(bytes, to_leave).is_none() {
            // Nobody holds more than all there is, so the largest are refused without a search.
            let floor_bytes = ORDINARY_BYTES.max(2 * share);
            (to_leave == 0 && floor_bytes < limit)
                .then(|| self.close_largest(holders, floor_bytes))??;
        }
        holders.entry(holder.clone()).or_default().bytes = share;
        Some(())
    }

    /// Closes the connection that holds most, if that is over `floor_bytes`.
    fn close_largest(
        &self,
        holders: &mut FxHashMap<Holder, Holding>,
        floor_bytes: usize,
    ) -> Option<()> {
        let large =
            holders.iter_mut().filter(|(_, it)| !it.is_written_off && it.bytes > floor_bytes);
        let (Holder::Connection(ConnectionId(client, _)), largest) =
            large.max_by_key(|(_, it)| it.bytes)?
        else {
            return None;
        };
        largest.evicted.as_ref()?.cancel();
        largest.is_written_off = true;
        self.free_bytes.fetch_add(largest.bytes, Relaxed);
        let mib = largest.bytes >> 20;
        tracing::warn!(%client, mib, "out of room for feeds and sessions; closing the largest");
        Some(())
    }

    /// Says whether the bytes still count as taken.
    fn release(&self, holder: &Holder, bytes: usize) -> bool {
        let mut holders = self.holders.lock();
        let Entry::Occupied(mut holding) = holders.entry(holder.clone()) else { return false };
        holding.get_mut().bytes -= bytes;
        let counts = !holding.get().is_written_off;
        if holding.get().bytes == 0 {
            holding.remove();
        }
        counts
    }
}

impl Ticket {
    /// Another share for the same holder.
    pub fn empty_twin(&self) -> Self {
        Self { ledger: self.ledger.clone(), holder: self.holder.clone(), bytes: 0 }
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        check_fits(bytes, self.ledger.limit_bytes)?;
        if bytes > self.bytes {
            return self.grow(bytes - self.bytes);
        }
        if bytes < self.bytes {
            self.shrink(self.bytes - bytes);
        }
        Ok(())
    }

    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        check_fits(bytes, self.ledger.limit_bytes)?;
        let taken = match &self.holder {
            Some(holder) => self.ledger.take_for(holder, bytes),
            None => self.ledger.take(bytes, 0),
        };
        taken.map(|()| self.bytes += bytes).ok_or_else(|| {
            Error::Overloaded(match self.holder.as_deref() {
                Some(Holder::Connection(_)) => {
                    "too many feeds, sessions and attempts are open; end some, or try again later"
                        .into()
                }
                _ => "too many requests are in flight; wait, then try again".into(),
            })
        })
    }

    pub fn shrink(&mut self, bytes: usize) {
        self.bytes -= bytes;
        if self.holder.as_ref().is_none_or(|holder| self.ledger.release(holder, bytes)) {
            self.ledger.free_bytes.fetch_add(bytes, Relaxed);
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.shrink(self.bytes);
    }
}

/// Refuses a request that is larger than its whole budget, as trying again would not help it.
pub(super) fn check_fits(bytes: usize, limit_bytes: usize) -> Result<()> {
    if bytes <= limit_bytes {
        return Ok(());
    }
    Err(Error::TooLarge(format!(
        "this request needs {} MiB of memory, and this node has {} MiB for its kind; divide it, or \
         use a node with more memory",
        bytes.div_ceil(1 << 20),
        limit_bytes >> 20
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn long_queues_on_some_volumes_leave_room_for_another() {
        let budget = Budget::new(16 * MIB);
        let admit = |volume: &str, bytes| budget.admit_on(&volume.parse().unwrap(), bytes).ok();
        let queue = |(volume, bytes)| Vec::from_iter(std::iter::from_fn(|| admit(volume, bytes)));
        let queues = [("a", MIB), ("b", 100), ("c", 100_000), ("d", 100), ("e", 100)].map(queue);
        assert_eq!(queues[0].len(), 9);
        assert!(admit("a", 100).is_none() && admit("till", 10_000).is_some());
        drop(queues);
        assert!(budget.is_empty() && budget.0.holders.lock().is_empty());
        assert!(admit("a", 15 * MIB).is_some());
    }

    #[test]
    fn new_requests_of_many_volumes_leave_room_for_those_of_open_transactions() {
        let budget = Budget::new(16 * MIB);
        let new = |shop: usize| budget.admit_on(&format!("shop-{shop}").parse().unwrap(), 0).ok();
        let _waiting = Vec::from_iter((0..).map_while(new));
        assert!(Vec::from_iter(std::iter::from_fn(|| budget.admit(0).ok())).len() >= 256);
    }

    fn open(budget: &Budget, bytes: usize) -> Result<(Ticket, CancellationToken)> {
        let evicted = CancellationToken::new();
        let id = ConnectionId::new(([127, 0, 0, 1], 1).into());
        budget.admit_from(id, &evicted, bytes - REQUEST_BYTES).map(|ticket| (ticket, evicted))
    }

    #[test]
    fn only_the_largest_gives_way_and_only_to_one_that_holds_far_less() {
        let budget = Budget::new(20 * MIB);
        let mut clients = [6, 10, 4].map(|mib| open(&budget, mib * MIB).unwrap());
        for (ticket, _) in &mut clients[..2] {
            assert_eq!(ticket.grow(1).unwrap_err().code(), "overloaded");
        }
        assert_eq!(open(&budget, 21 * MIB).err().unwrap().code(), "too_large");
        assert!(clients.iter().all(|(_, evicted)| !evicted.is_cancelled()));
        let newcomer = open(&budget, MIB).unwrap();
        assert_eq!(clients.each_ref().map(|(_, e)| e.is_cancelled()), [false, true, false]);
        assert!(clients[1].0.grow(1).is_err(), "it is being closed");
        drop((clients, newcomer));
        assert!(budget.is_empty() && budget.0.holders.lock().is_empty());
    }

    #[test]
    fn a_node_that_is_full_of_ordinary_clients_keeps_them() {
        let budget = Budget::new(20 * MIB);
        let clients = [(); 20].map(|()| open(&budget, MIB).unwrap());
        assert_eq!(open(&budget, 64 << 10).err().unwrap().code(), "overloaded");
        assert!(clients.iter().all(|(_, evicted)| !evicted.is_cancelled()));
    }
}
