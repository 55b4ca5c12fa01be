//! How a node divides the memory that its caches leave for requests.
//!
//! Each kind of request has a budget of its own, so that a flood of one kind leaves room for the
//! others. The budgets add up to the memory that they are given, so all can be full at once.

use super::connections::CONNECTION_BYTES;

/// The bytes of each budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budgets {
    /// Requests that the node is working on.
    pub(crate) in_flight: usize,
    /// Exports, uploads, comparisons and large requests. They can last long, so they must not use
    /// up the room for commits.
    pub(crate) transfers: usize,
    /// Small requests that are still arriving, and answers that are yet to leave.
    pub(crate) buffers: usize,
    /// Feeds and sessions, for as long as they are open.
    pub(crate) streams: usize,
    /// Connections, beyond those for which any node has room.
    connections: usize,
    /// Named consumers' stored cursors, in the same way.
    consumers: usize,
    /// Decoders of rows.
    pub(crate) decoders: usize,
    /// Decoded requests of SQL over HTTP.
    pub(crate) sql_requests: usize,
    /// SQLite's connections, and their answers.
    pub(crate) sql: usize,
}

const MIB: usize = 1 << 20;
/// So much of each fits in what a node takes anyway.
const FREE_CONNECTIONS_BYTES: usize = 128 * MIB;
const FREE_CONSUMERS_BYTES: usize = 64 * MIB;
/// Clients' connections leave this many open files, or half of all. Each request that is passed on needs
/// one, and so do those to the bucket.
const OWN_FILES: usize = 4096;

impl Budgets {
    /// Enough for one export, diff or restore, and for the largest commit that a client sends whole.
    pub const LEAST: Self = Self {
        in_flight: 64 * MIB,
        transfers: 96 * MIB,
        buffers: 32 * MIB,
        streams: 64 * MIB,
        connections: 0,
        consumers: 0,
        decoders: 16 * MIB,
        sql_requests: 16 * MIB,
        sql: 96 * MIB,
    };

    /// On a larger machine only those grow that hold something for each shop or client.
    pub const MOST: Self = Self {
        in_flight: 512 * MIB,
        transfers: 512 * MIB,
        buffers: 512 * MIB,
        streams: 2048 * MIB,
        connections: 512 * MIB,
        consumers: 256 * MIB,
        decoders: 256 * MIB,
        sql_requests: 512 * MIB,
        sql: 1536 * MIB,
    };

    /// The largest budgets that fit in `bytes`, and at least [`Self::LEAST`].
    pub fn within(bytes: usize) -> Self {
        let (least, most) = (Self::LEAST.total(), Self::MOST.total());
        let spare = bytes.clamp(least, most) - least;
        let beyond = bytes.saturating_sub(most);
        let size = |of: fn(&Self) -> usize| {
            let range_mib = (of(&Self::MOST) - of(&Self::LEAST)) / MIB;
            of(&Self::LEAST) + range_mib * spare / (most - least) * MIB
        };
        Self {
            in_flight: size(|all| all.in_flight),
            transfers: size(|all| all.transfers),
            buffers: size(|all| all.buffers),
            streams: size(|all| all.streams) + beyond / 8 * 3,
            connections: size(|all| all.connections) + beyond / 8,
            consumers: size(|all| all.consumers) + beyond / 8,
            decoders: size(|all| all.decoders) + beyond / 8,
            sql_requests: size(|all| all.sql_requests),
            sql: size(|all| all.sql) + beyond / 8,
        }
    }

    /// Their sum.
    pub fn total(&self) -> usize {
        let Self {
            in_flight,
            transfers,
            buffers,
            streams,
            connections,
            consumers,
            decoders,
            sql_requests,
            sql,
        } = self;
        in_flight
            + transfers
            + buffers
            + streams
            + connections
            + consumers
            + decoders
            + sql_requests
            + sql
    }

    pub(crate) fn all_connections(&self) -> usize {
        let files = fencepost_bucket::open_files_max();
        let by_files = CONNECTION_BYTES.saturating_mul(files - OWN_FILES.min(files / 2));
        by_files.min(FREE_CONNECTIONS_BYTES + self.connections)
    }

    pub(crate) fn all_consumers(&self) -> usize {
        FREE_CONSUMERS_BYTES + self.consumers
    }

    /// The part of `in_flight` that large reads and listings may take, so that commits find room.
    pub(crate) fn large_reads(&self) -> usize {
        self.in_flight / 4 * 3
    }

    /// The part of `decoders` in which late feeds of changes keep pages.
    pub(crate) fn shifted_pages(&self) -> usize {
        self.decoders / 4
    }

    /// One session's calls and unsent answers. It leaves room in `in_flight` for other sessions.
    pub(crate) fn session(&self) -> usize {
        (self.in_flight / 4 * 3).min(192 * MIB)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_node_has_room_for_600_feeds_of_14000_volumes() {
        let beside_default_caches = (16 << 30) - (4096 + 256 + 512) * MIB;
        assert!(Budgets::within(beside_default_caches).streams > 600 * (14_000 * 400 + (32 << 10)));
    }

    #[test]
    fn the_budgets_fill_the_memory_that_they_are_given_and_no_more() {
        for bytes in (Budgets::LEAST.total()..Budgets::MOST.total()).step_by(37 * MIB + 1) {
            let total = Budgets::within(bytes).total();
            assert!((bytes - 9 * MIB..=bytes).contains(&total), "{total} of {bytes}");
        }
        assert_eq!(Budgets::within(0), Budgets::LEAST);
        let large = Budgets::within(Budgets::MOST.total() + (64 << 30));
        assert_eq!(large.total(), Budgets::MOST.total() + (56 << 30));
    }
}
