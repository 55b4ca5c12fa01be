//! The database header, by <https://sqlite.org/fileformat.html#the_database_header>.

use std::ops::Range;

use fencepost_core::{PAGE_BYTES, Page};

/// Its length, at the start of the first page.
pub const HEADER_BYTES: usize = 100;
const MAGIC: &[u8] = b"SQLite format 3\0";
const PAGE_SIZE: Range<usize> = 16..18;
/// Both bytes are 1 with a rollback journal, and 2 in WAL mode.
const FORMAT: Range<usize> = 18..20;
/// How many bytes at the end of each page are left to extensions.
const RESERVED: usize = 20;
/// Where the number is that each commit raises.
pub const CHANGE_COUNTER: usize = 24;
/// Where the database's size is.
pub const PAGE_COUNT: usize = 28;
/// Where the list of free pages starts.
pub const FIRST_FREE_TRUNK: usize = 32;
/// Where the number is that each change of the schema raises.
pub const SCHEMA_COOKIE: usize = 40;
/// Where the version of the schema's format is.
pub const SCHEMA_FORMAT: usize = 44;
/// Where a number is that is 0 unless `auto_vacuum` is on.
pub const LARGEST_ROOT: usize = 52;
/// Where the number of the text's encoding is.
pub const TEXT_ENCODING: usize = 56;
const USER_VERSION: usize = 60;
const APPLICATION_ID: usize = 68;
/// The last commit's number, and the version of SQLite that made it.
const LAST_WRITER: Range<usize> = 92..100;

/// SQLite reads just these bytes when it takes a lock, and keeps its cache if they are unchanged.
pub const VERSION: Range<usize> = 24..40;
/// No header is filled with this, as it would count more pages than a volume has.
pub const VERSION_UNSEEN: u8 = 0xEE;

/// What SQLite settles for a connection when it first meets a database, and never looks at again.
/// The default is that of a database which it makes by itself.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Format {
    /// 0 for UTF-8, which the header has as 1 once there is a table.
    encoding: u32,
    auto_vacuum: bool,
    reserved_bytes: u8,
}

impl Format {
    /// That of the database with this first page.
    pub fn of(first: &[u8]) -> Self {
        Self {
            encoding: number(first, TEXT_ENCODING).saturating_sub(1),
            auto_vacuum: number(first, LARGEST_ROOT) != 0,
            reserved_bytes: first[RESERVED],
        }
    }
}

/// Whether this is the first page that SQLite makes as soon as it locks an empty file for writing,
/// with nothing added.
pub fn is_blank(first: &[u8]) -> bool {
    [SCHEMA_COOKIE, USER_VERSION, APPLICATION_ID].iter().all(|at| number(first, *at) == 0)
}

/// Whether the database with this first page has no schema, and neither of the application's numbers.
pub fn holds_nothing(first: &[u8]) -> bool {
    has_no_schema(first) && [USER_VERSION, APPLICATION_ID].iter().all(|at| number(first, *at) == 0)
}

/// Whether the database with this first page has no table or view.
pub fn has_no_schema(first: &[u8]) -> bool {
    // The schema's root follows the header, and counts its cells in its fourth and fifth byte.
    first[HEADER_BYTES + 3..][..2] == [0, 0]
}

/// Whether the page starts as every SQLite database does.
pub fn is_sqlite(first: &[u8]) -> bool {
    first.starts_with(MAGIC)
}

/// What to tell somebody whose file [`is_encrypted`].
pub const ENCRYPTED: &str = "it is an encrypted SQLite database, and a node has no key; import a \
                             decrypted copy";

/// Most ciphers for SQLite hide the magic text, and leave the next eight bytes as they are.
pub fn is_encrypted(first: &[u8]) -> bool {
    let page_size = u16::from_be_bytes([first[PAGE_SIZE.start], first[PAGE_SIZE.start + 1]]);
    !is_sqlite(first) && page_size.is_power_of_two() && first[RESERVED + 1..][..3] == [64, 32, 32]
}

/// Whether the end of each page is left to an extension, such as a cipher.
pub fn reserves_bytes(first: &[u8]) -> bool {
    first[RESERVED] > 0
}

/// The database's size.
pub fn page_count(first: &[u8]) -> u32 {
    number(first, PAGE_COUNT)
}

/// The bytes of each page that SQLite uses, unless its pages are not the volume's.
pub fn usable_bytes(first: &[u8]) -> Option<usize> {
    let fits = first[PAGE_SIZE] == (PAGE_BYTES as u16).to_be_bytes();
    fits.then(|| PAGE_BYTES - usize::from(first[RESERVED]))
}

/// What to tell somebody whose database has pages of another size.
pub fn other_page_size() -> String {
    format!(
        "a volume's pages are {PAGE_BYTES} bytes; convert a file with: sqlite3 FILE 'PRAGMA \
         journal_mode=DELETE; PRAGMA page_size={PAGE_BYTES}; VACUUM'"
    )
}

/// Adds `shift` to the schema cookie. Also takes the database out of WAL mode, in which a file may
/// have been imported or restored.
pub fn translate(first: &[u8], shift: u32) -> Page {
    let mut page = first.to_vec();
    let cookie = number(first, SCHEMA_COOKIE).wrapping_add(shift);
    page[SCHEMA_COOKIE..][..4].copy_from_slice(&cookie.to_be_bytes());
    if page[FORMAT] == [2, 2] {
        page[FORMAT].fill(1);
    }
    page.into()
}

/// Whether these bytes of the first page only count commits and pages, or say which are free.
pub fn is_bookkeeping(span: Range<usize>) -> bool {
    [VERSION, LAST_WRITER].iter().any(|field| field.start <= span.start && span.end <= field.end)
}

/// The four-byte number at `offset`.
pub fn number(page: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| page[offset + index]))
}
