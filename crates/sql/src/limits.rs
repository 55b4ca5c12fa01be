//! The limits on a client's SQL. A request past one fails as a whole, and saves nothing.

use std::time::Duration;

/// How long a request's SQL may run, and how long a transaction may keep other writers waiting.
pub const RUN_TIME_MAX: Duration = Duration::from_secs(5);
/// A request is answered within this, which leaves time to pass the answer on through another node.
pub const ANSWER_TIME_MAX: Duration = Duration::from_millis(8500);
/// How long a stream that keeps nobody waiting may be silent, if it has a transaction or stored SQL.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(30);
/// Such streams on one node.
pub const STREAMS_MAX: usize = 1024;
/// The texts that one stream may store.
pub const STORED_BYTES_MAX: usize = 1 << 20;
/// A request's body.
pub const BODY_BYTES_MAX: usize = 16 << 20;
/// One statement, text, blob or row.
pub const VALUE_BYTES_MAX: usize = 8 << 20;
/// A pattern of LIKE or GLOB. A match cannot be interrupted, and costs this times the text's length.
pub const PATTERN_BYTES_MAX: usize = 500;
/// The rows of one answer, roughly as JSON.
pub const ANSWER_BYTES_MAX: usize = 32 << 20;
/// The pages that one request may change: 64 MiB.
pub const CHANGED_PAGES_MAX: usize = 16_384;
/// What SQLite may allocate for one connection: cached and changed pages, sorts and temporary tables.
pub const CONNECTION_BYTES_MAX: usize = 256 << 20;
/// The same for all connections and answers of a node. Past it, only small requests are served.
pub const NODE_BYTES_MAX: usize = 1 << 30;
