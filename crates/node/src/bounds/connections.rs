//! The memory that a connection takes by itself, whatever is sent on it.
//!
//! A connection may stay idle for as long as there is room. When there is none, those that have been
//! idle longest are closed. Clients' busy connections must leave a part of the room, so that other nodes
//! and load balancers always get in, and a further client can be told why it does not. Feeds never end,
//! so they must leave a part of the busy connections' room to sales. Nor do sessions end, but one
//! keeps its connection busy only while it has calls or attempts.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use fencepost_core::{Error, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::budget::{Budget, REQUEST_BYTES, Ticket};
use super::pool::{Hold, Pool};

pub const CONNECTION_BYTES: usize = 28 << 10;
/// What each of these adds.
const HTTP2_BYTES: usize = 52 << 10;
const TLS_BYTES: usize = 24 << 10;
/// A new connection has this long to send its first request.
const PATIENCE: Duration = Duration::from_secs(1);
const LOOK_GAP: Duration = Duration::from_millis(20);
/// Busy connections leave one part in this many, and so do feeds.
const SPARE_SHARE: usize = 4;

#[derive(Clone)]
pub struct Connections {
    all: Arc<Pool>,
    busy: Budget,
    /// Past this, no feed starts.
    feeding_bytes_max: usize,
    /// Past this, no refusal is held back.
    lingering_bytes_max: usize,
}

/// One connection's part of that.
pub struct Seat {
    connections: Connections,
    pub address: SocketAddr,
    /// Cancelled in order to close the connection, which frees all that is buffered for it.
    pub evicted: CancellationToken,
    state: Mutex<State>,
}

struct State {
    /// `None` once the connection has ended, or has been upgraded and counts elsewhere.
    hold: Option<Hold>,
    bytes: usize,
    requests: usize,
    /// While it has requests of a client.
    ticket: Option<Ticket>,
}

/// Keeps a connection from being idle until it is dropped.
pub struct Busy(Arc<Seat>);

impl Connections {
    pub fn new(limit_bytes: usize) -> Self {
        let spare = |bytes| bytes - bytes / SPARE_SHARE;
        Self {
            all: Pool::new(limit_bytes, PATIENCE),
            busy: Budget::new(spare(limit_bytes)),
            feeding_bytes_max: spare(spare(limit_bytes)),
            lingering_bytes_max: spare(limit_bytes).midpoint(spare(spare(limit_bytes))),
        }
    }

    pub fn used_bytes(&self) -> usize {
        self.all.used_bytes()
    }

    /// Waits until there is room, which takes a second at most.
    pub async fn seat(&self, address: SocketAddr) -> Arc<Seat> {
        while self.all.make_room(CONNECTION_BYTES).is_err() {
            tokio::time::sleep(LOOK_GAP).await;
        }
        let evicted = CancellationToken::new();
        let hold = self.all.hold(address, &evicted);
        hold.set(CONNECTION_BYTES);
        hold.wait();
        let state = State { hold: Some(hold), bytes: CONNECTION_BYTES, requests: 0, ticket: None };
        Arc::new(Seat { connections: self.clone(), address, evicted, state: state.into() })
    }
}

impl Seat {
    /// Notes a request, which shows what the connection speaks.
    pub fn begin(self: &Arc<Self>, is_http2: bool, is_encrypted: bool) -> Busy {
        let wanted = CONNECTION_BYTES
            + usize::from(is_http2) * HTTP2_BYTES
            + usize::from(is_encrypted) * TLS_BYTES;
        let State { hold, bytes, requests, .. } = &mut *self.state.lock();
        *requests += 1;
        if let Some(hold) = hold {
            hold.work();
            if wanted > *bytes {
                // Its buffers exist already. Without room, the next connection waits.
                _ = self.connections.all.make_room(wanted - *bytes);
                hold.set(wanted);
                *bytes = wanted;
            }
        }
        Busy(self.clone())
    }

    /// Notes work within a request whose answer does not keep the connection busy.
    pub fn work(self: &Arc<Self>) -> Busy {
        self.begin(false, false)
    }

    /// For a request that has begun, and is a client's.
    pub fn admit(&self) -> Result<()> {
        let state = &mut *self.state.lock();
        if state.ticket.is_none() {
            let why = "too many connections to this node are busy; wait, then try again";
            let ticket = self.connections.busy.admit(state.bytes - REQUEST_BYTES);
            state.ticket = Some(ticket.map_err(|_| Error::Overloaded(why.into()))?);
        }
        Ok(())
    }

    /// For a request that has been admitted, and would keep the connection busy for good.
    pub fn admit_feed(&self) -> Result<()> {
        let Connections { busy, feeding_bytes_max, .. } = &self.connections;
        if self.state.lock().ticket.is_some() && busy.used_bytes() > *feeding_bytes_max {
            let why =
                "too many connections to this node are busy for another feed; use another node";
            return Err(Error::Overloaded(why.into()));
        }
        Ok(())
    }

    /// Whether a refusal may keep the connection busy for a while. Refusals leave half of the room that
    /// feeds leave, as a request of an open transaction must find some.
    pub fn may_linger(&self) -> bool {
        let Connections { busy, lingering_bytes_max, .. } = &self.connections;
        busy.used_bytes() < *lingering_bytes_max && self.admit().is_ok()
    }

    /// HTTP has let go of the connection.
    pub fn leave(&self) {
        self.state.lock().hold = None;
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.requests -= 1;
        if state.requests == 0 {
            state.ticket = None;
            state.hold.as_ref().inspect(|hold| hold.wait());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn feeds_leave_room_for_sales() {
        let connections = Connections::new(16 * CONNECTION_BYTES + CONNECTION_BYTES / 2);
        let seats = join_all((0..12).map(|_| connections.seat(([127, 0, 0, 1], 1).into()))).await;
        let follow = |seat: &Arc<Seat>| {
            let busy = seat.begin(false, false);
            seat.admit().and_then(|()| seat.admit_feed()).ok().map(|()| busy)
        };
        let feeds = Vec::from_iter(seats.iter().filter_map(follow));
        assert_eq!(feeds.len(), 9);
        assert!(seats[9..].iter().all(|seat| seat.admit().is_ok()));
    }

    #[tokio::test]
    async fn refusals_that_are_held_back_leave_room_for_open_transactions() {
        let connections = Connections::new(32 * CONNECTION_BYTES);
        let seats = join_all((0..24).map(|_| connections.seat(([127, 0, 0, 1], 1).into()))).await;
        assert_eq!(seats.iter().filter(|seat| seat.may_linger()).count(), 21);
        assert!(seats.iter().all(|seat| seat.admit().is_ok()));
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_idle_makes_room_and_busy_ones_always_leave_some() {
        let connections = Connections::new(8 * CONNECTION_BYTES + CONNECTION_BYTES / 2);
        let seat = |_| connections.seat(([127, 0, 0, 1], 1).into());
        let seats = join_all((0..8).map(seat)).await;
        let mut busy = Vec::from_iter(seats.iter().map(|seat| seat.begin(false, false)));
        let verdicts = Vec::from_iter(seats.iter().map(|it| it.admit().map_err(|why| why.code())));
        assert_eq!(verdicts[5..], [Ok(()), Err("overloaded"), Err("overloaded")]);
        busy.pop();
        tokio::time::advance(PATIENCE / 2).await;
        busy.pop();
        let newcomer = seat(8).await;
        let closed = seats.iter().map(|seat| u8::from(seat.evicted.is_cancelled()));
        assert_eq!(Vec::from_iter(closed), [0, 0, 0, 0, 0, 0, 0, 1]);
        busy[0] = newcomer.begin(false, false);
        assert_eq!(newcomer.admit(), Ok(()));
        drop((seats, busy, newcomer));
        assert!(connections.used_bytes() == 0 && connections.busy.is_empty());
    }
}
