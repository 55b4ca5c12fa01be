//! The limits that users can meet. A request past one is refused and changes nothing.

use std::time::Duration;

/// The size of every page.
pub const PAGE_BYTES: usize = 4096;
/// Pages in a volume: 32 GiB.
pub const PAGES_MAX: u32 = 1 << 23;
/// The same in stored format 5, and all that clients before release 0.7 can address: 2 GiB.
pub const NARROW_PAGES_MAX: u32 = 1 << 19;
/// The pages that stored commits and segments can address: 1 TiB.
pub const FORMAT_PAGES_MAX: u32 = 1 << 28;
/// Characters in a volume's name.
pub const NAME_CHARS_MAX: usize = 128;
/// Characters in a commit's id.
pub const ID_CHARS_MAX: usize = 64;
/// Bytes in a commit's note.
pub const NOTE_BYTES_MAX: usize = 1024;
/// A commit with more changed bytes uploads them first, so that it does not hold up its lane.
pub const INLINE_BYTES_MAX: usize = 1 << 20;
/// The body of one request. Larger commits are streamed.
pub const REQUEST_BYTES_MAX: usize = 64 << 20;
/// Pages in one read, which keeps an answer under gRPC's usual 4 MiB.
pub const READ_PAGES_MAX: usize = 512;
/// The commits after a base that are checked one by one. Past this much, only the page index is
/// consulted, and a commit that the index cannot vouch for conflicts.
///
/// Whether a commit conflicts depends on this, so all releases that share a store must agree on it.
pub const SCAN_BYTES_MAX: usize = 16 << 20;
/// The pages, read and written, of a commit that the index can vouch for. The same holds for it.
pub const INDEXED_PAGES_MAX: usize = 1024;
/// Single pages in a commit's list of reads, repeats included.
pub const READS_MAX: usize = 1 << 20;
/// Runs of pages in that list.
pub const READ_RUNS_MAX: usize = 1 << 16;
/// Cursors in one request to follow.
pub const FOLLOWED_MAX: usize = 1 << 20;
/// Cursors in one request that saves them. Until stored format 6, a consumer has no more in all.
pub const CURSORS_MAX: usize = 100_000;
/// Bytes that SQLite stores for one row of a feed of rows, and for a whole schema.
pub const ROW_BYTES_MAX: usize = 16 << 20;
/// Bytes in a text that names are compared with, such as a prefix.
pub const NAME_PART_BYTES_MAX: usize = 1024;
/// A request is answered within 10 s. This leaves time to send the answer.
pub const REQUEST_TIME_MAX: Duration = Duration::from_secs(8);
/// Work that has yet to start waits out a shortage of this length. A longer one is an overload.
pub const BURST_TIME_MAX: Duration = Duration::from_secs(2);
/// In an overload such work is refused after this long, so the backlog clears at once when the load falls.
pub const WAIT_IN_OVERLOAD: Duration = Duration::from_millis(200);
