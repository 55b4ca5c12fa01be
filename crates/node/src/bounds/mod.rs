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

mod budget;
mod fields;
mod incoming;
mod outgoing;
mod pool;

use std::{future::poll_fn, net::SocketAddr, pin::pin, sync::Arc, task::ready, time::Duration};

use fencepost_core::Result;
use tokio::task::yield_now;
use tokio_util::sync::CancellationToken;

pub use budget::{Budget, Ticket};
pub use fields::{Schema, check_json, check_name_part, check_reads, method_at};
use incoming::ReadBuffer;
pub use incoming::{Intake, SMALL_BYTES_MAX};
pub use outgoing::Outgoing;
pub use pool::Hold;
use pool::Pool;

use crate::Ticks;

/// Small requests that are still arriving, and answers that are yet to leave. Past this, large
/// reads are refused. At twice this, the slowest clients lose their connections.
const BUFFERS_BYTES: usize = 256 << 20;
const BUFFERS_PATIENCE: Duration = Duration::from_secs(1);
/// Exports, uploads, comparisons and large requests. They can last long, so they must not use up
/// the room for commits.
const TRANSFERS_BYTES: usize = 512 << 20;
const TRANSFERS_PATIENCE: Duration = Duration::from_secs(5);

/// A node's memory that waits for clients.
#[derive(Clone)]
pub struct Pools {
    buffers: Arc<Pool>,
    transfers: Arc<Pool>,
}

impl Default for Pools {
    fn default() -> Self {
        Self {
            buffers: Pool::new(BUFFERS_BYTES, BUFFERS_PATIENCE),
            transfers: Pool::new(TRANSFERS_BYTES, TRANSFERS_PATIENCE),
        }
    }
}

/// The other end of a connection.
pub struct Client {
    pub address: SocketAddr,
    pub encrypted: bool,
    pools: Pools,
    /// What is told of its transactions.
    pub ticks: Arc<Ticks>,
    pub read_buffer: ReadBuffer,
    /// Cancelled in order to close the connection, which frees all that is buffered for it.
    evicted: CancellationToken,
}

impl Client {
    pub fn new(address: SocketAddr, encrypted: bool, pools: Pools, ticks: Arc<Ticks>) -> Arc<Self> {
        let evicted = CancellationToken::new();
        let read_buffer = ReadBuffer::new(pools.buffers.hold(address, &evicted));
        Arc::new(Self { address, encrypted, pools, ticks, read_buffer, evicted })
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
        self.evicted.run_until_cancelled(yielding).await;
    }

    /// Counts memory that is taken already, and stays so until this client sends or reads more.
    pub fn buffer(&self, bytes: usize) -> Hold {
        let hold = self.pools.buffers.hold(self.address, &self.evicted);
        hold.set(bytes);
        hold.wait();
        hold
    }

    /// Refuses to start on a large answer while many are unsent.
    pub fn check_room(&self) -> Result<()> {
        self.pools.buffers.make_room(0)
    }

    /// Admits a transfer. It cannot be evicted until it begins to [wait](Hold::wait).
    pub fn transfer(&self, bytes: usize) -> Result<Hold> {
        let hold = self.pools.transfers.hold(self.address, &self.evicted);
        hold.try_set(budget::REQUEST_BYTES + bytes).map(|()| hold)
    }
}
