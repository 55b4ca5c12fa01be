//! The limits on a client's SQL. A request past one fails as a whole, and saves nothing.

use std::sync::LazyLock;
use std::time::Duration;

pub(crate) use fencepost_sqlite_build::node_bytes_max;
pub use fencepost_sqlite_build::{connection_bytes_max, set_memory};

/// How long a request's SQL may run, and how long a transaction may keep other writers waiting.
pub const RUN_TIME_MAX: Duration = Duration::from_secs(5);
/// A request is answered within this, which leaves time to pass the answer on through another node.
pub const ANSWER_TIME_MAX: Duration = Duration::from_millis(8500);
/// How long a stream that keeps nobody waiting may be silent, if it has a transaction or stored SQL.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(30);
/// A new transaction waits this long to begin on a crowded volume. The rest of its time is for its locks.
pub const LINE_TIME_MAX: Duration = Duration::from_secs(4);
/// The streams with a transaction or stored SQL on one node. Each may wait with a connection from its
/// client and one between two nodes, so few open files allow fewer.
pub static STREAMS_MAX: LazyLock<usize> =
    LazyLock::new(|| (fencepost_bucket::open_files_max() / 4).min(1024));
/// A deferred transaction that has not written within this is taken for a reader, and keeps nobody waiting.
pub const READING_TIME_MAX: Duration = Duration::from_millis(100);
/// The statements and arguments of a transaction that can be run again.
pub const TRANSCRIPT_BYTES_MAX: usize = 256 << 10;
/// Its instructions in SQLite and the bytes of its results. Other writers wait while it runs again.
pub const TRANSCRIPT_WORK_MAX: u64 = 4_000_000;
/// The texts that one stream may store.
pub const STORED_BYTES_MAX: usize = 1 << 20;
/// A request's body.
pub const BODY_BYTES_MAX: usize = 16 << 20;
/// One statement, text, blob or row.
pub const VALUE_BYTES_MAX: usize = 8 << 20;
/// A query's instructions times its longest value, as one row's work cannot be interrupted.
pub const ROW_WORK_MAX: usize = 1 << 33;
/// A pattern of LIKE or GLOB. A match costs up to this times the text's length.
pub const PATTERN_BYTES_MAX: usize = 500;
/// The pages that one request may change: 64 MiB.
pub const CHANGED_PAGES_MAX: usize = 16_384;

/// The temporary files of one report.
pub const SPILL_BYTES_MAX: u64 = 32 << 30;
/// The reports that wait for a place on one node.
pub const REPORTS_WAITING_MAX: usize = 64;

/// What reports leave free of a disk. It is twice what the disk cache leaves, so they give way first.
pub(crate) fn spill_free_bytes_min(disk_bytes: u64) -> u64 {
    (disk_bytes / 10).min(20 << 30)
}

/// The unchanged pages that a connection keeps. SQLite gives none of them up when memory runs out.
pub(crate) fn cache_bytes_max() -> usize {
    (connection_bytes_max() / 4).min(32 << 20)
}

/// The rows of one answer, roughly as JSON.
pub(crate) fn answer_bytes_max() -> usize {
    (node_bytes_max() / 8).min(32 << 20)
}
