//! What keeps any request, and any number of them, from taking the node's memory.
//!
//! A request is bounded three times on its way through the node:
//!
//! 1. While it arrives, its bytes count against a [pool] (`incoming`).
//! 2. Before it is decoded, its strings and lists are checked against one table (`fields`).
//!    While it then runs, it counts against a [`Budget`].
//! 3. Until the client has taken its answer, that counts against a pool again (`outgoing`).
//!
//! The node decides how long step 2 lasts, so a full budget simply refuses. The client decides how
//! long steps 1 and 3 last, so a full pool first takes memory back from the slowest clients.
//! Feeds and sessions stay open for as long as their clients like, so they have a budget
//! in which the largest client gives way. So have the [connections] themselves. All of these are
//! [sized](sizes) by the node's memory.
//!
//! The node's time is shared by one queue, in which requests wait before they [start](starts).

mod admission;
mod budget;
mod connections;
mod fields;
mod incoming;
mod outgoing;
mod pool;
mod sizes;
mod starts;

use std::{future::poll_fn, net::SocketAddr, pin::pin, sync::Arc, task::ready, time::Duration};

use fencepost_core::Result;
use tokio::task::yield_now;

pub use admission::Priority;
use budget::ConnectionId;
pub use budget::{Budget, Ticket};
use connections::Connections;
pub use connections::{Busy, Seat};
pub use fields::{Schema, check_json, check_name_part, check_reads, method_at};
use incoming::ReadBuffer;
pub use incoming::{Intake, LOOP_BYTES_MAX, SMALL_BYTES_MAX};
pub use outgoing::Outgoing;
pub use pool::Hold;
use pool::Pool;
pub use sizes::Budgets;
pub use starts::Starts;

const BUFFERS_PATIENCE: Duration = Duration::from_secs(1);
const TRANSFERS_PATIENCE: Duration = Duration::from_secs(5);
/// What a client is served at a time while the buffers are crowded.
const LITTLE_BYTES: usize = 8 << 10;

/// A node's memory that waits for clients.
#[derive(Clone)]
pub struct Pools {
    buffers: Arc<Pool>,
    transfers: Arc<Pool>,
    streams: Budget,
    pub connections: Connections,
    pub budgets: Budgets,
}

impl Pools {
    pub fn new(budgets: Budgets) -> Self {
        Self {
            // Past its limit, large reads are refused. At twice that, the slowest clients go.
            buffers: Pool::new(budgets.buffers / 2, BUFFERS_PATIENCE),
            transfers: Pool::new(budgets.transfers, TRANSFERS_PATIENCE),
            streams: Budget::new(budgets.streams),
            connections: Connections::new(budgets.all_connections()),
            budgets,
        }
    }

    pub fn used_bytes(&self) -> usize {
        let pools = self.buffers.used_bytes() + self.transfers.used_bytes();
        pools + self.streams.used_bytes() + self.connections.used_bytes()
    }
}

/// The other end of a connection.
pub struct Client {
    pub address: SocketAddr,
    pub encrypted: bool,
    pools: Pools,
    id: ConnectionId,
    pub read_buffer: ReadBuffer,
    pub seat: Arc<Seat>,
}

impl Client {
    pub fn new(seat: Arc<Seat>, encrypted: bool, pools: Pools) -> Arc<Self> {
        let address = seat.address;
        let read_buffer = ReadBuffer::new(pools.buffers.hold(address, &seat.evicted));
        let id = ConnectionId::new(address);
        Arc::new(Self { address, encrypted, pools, id, read_buffer, seat })
    }

    pub fn budgets(&self) -> &Budgets {
        &self.pools.budgets
    }

    /// Admits a feed or a session.
    pub fn stream(&self, bytes: usize) -> Result<Ticket> {
        self.pools.streams.admit_from(self.id, &self.seat.evicted, bytes)
    }

    /// Runs this client's connection until it ends or is evicted. It lets evicted ones go first.
    pub async fn serve(&self, connection: impl Future<Output = ()>) {
        let mut connection = pin!(connection);
        let yielding = poll_fn(|cx| {
            if self.pools.buffers.is_freeing() {
                // A plain wake-up would have the connection's task poll this again at once.
                ready!(pin!(yield_now()).poll(cx));
            }
            connection.as_mut().poll(cx)
        });
        self.seat.evicted.run_until_cancelled(yielding).await;
    }

    /// Counts memory that is taken already, and stays so until this client sends or reads more.
    pub fn buffer(&self, bytes: usize) -> Hold {
        let hold = self.pools.buffers.hold(self.address, &self.seat.evicted);
        hold.set(bytes);
        hold.wait();
        hold
    }

    /// Whether much waits for this node's clients.
    pub fn is_in_a_crowd(&self) -> bool {
        self.pools.buffers.is_crowded()
    }

    /// How much of a feed to make ready at a time.
    pub fn serving_bytes(&self, usual_bytes: usize) -> usize {
        if self.is_in_a_crowd() { LITTLE_BYTES } else { usual_bytes }
    }

    /// Refuses to start on a large answer while many are unsent.
    pub fn check_room(&self) -> Result<()> {
        self.pools.buffers.make_room(0)
    }

    /// Admits a transfer. It cannot be evicted until it begins to [wait](Hold::wait).
    pub fn transfer(&self, bytes: usize) -> Result<Hold> {
        let hold = self.pools.transfers.hold(self.address, &self.seat.evicted);
        hold.try_set(budget::REQUEST_BYTES + bytes).map(|()| hold)
    }
}
