//! Asks SQLite whether SQL will write, before there is a connection to its volume.
//!
//! The question goes to an empty database whose authorizer has every query skipped. So a statement
//! that only reads compiles whatever tables it names, and one that writes either says so or fails
//! to find what it would change. Nothing is ever run there.
//!
//! This happens on the threads that serve requests, so all that one request has judged shares a tiny
//! allowance. Past it a statement is not known to write, which costs only time.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::hash::BuildHasher;
use std::ptr::{null, null_mut};
use std::time::Duration;

use fencepost_bucket::{is_on_loop, set_near_loop};
use libsqlite3_sys as sys;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

use super::memory::{self, Allowance};
use super::text;

/// Only this much of a text is looked at, as SQLite's parser cannot be interrupted.
const TEXT_BYTES_MAX: usize = 16 << 10;
/// The same for all texts of a request. Each counts as at least `TEXT_BYTES_LEAST`.
const REQUEST_BYTES_MAX: usize = 4 * TEXT_BYTES_MAX;
const TEXT_BYTES_LEAST: usize = 32;
/// A few bytes can expand without end before the authorizer is asked, as in `ATTACH (WITH ...)`.
const MEMORY_BYTES_MAX: usize = 2 << 20;
const TIME_MAX: Duration = Duration::from_millis(50);
/// It changes no other answer, but makes a syntax error of a client's own `EXPLAIN`.
const PREFIX: &str = "EXPLAIN ";

/// Each thread remembers this many verdicts, as programs send the same few texts again and again.
const KNOWN_MAX: usize = 256;

struct Empty(*mut sys::sqlite3);

thread_local! {
    static EMPTY: Empty = Empty::open();
    /// The hash of a text, and whether it writes. A collision costs only time.
    static KNOWN: [Cell<(u64, bool)>; KNOWN_MAX] = const { [const { Cell::new((0, false)) }; KNOWN_MAX] };
}

/// What is left of one request's allowance.
pub struct Judge<'a> {
    empty: &'a Empty,
    bytes: usize,
}

/// Runs `work` with a new allowance. If that runs out, its task does not suit the loop.
pub fn judging<T>(work: impl FnOnce(&mut Judge) -> T) -> T {
    let time_max = if is_on_loop() { memory::LOOP_TIME_MAX } else { TIME_MAX };
    EMPTY.with(|empty| {
        let allowance = Allowance {
            bytes: MEMORY_BYTES_MAX,
            stack_bytes: memory::SMALL_STACK_DEPTH_MAX,
            deadline: Some(Instant::now() + time_max),
            may_overdraw: false,
        };
        let (result, refusal) =
            memory::within(allowance, || work(&mut Judge { empty, bytes: REQUEST_BYTES_MAX }));
        if refusal.is_some() {
            set_near_loop(false);
        }
        result
    })
}

impl Judge<'_> {
    /// Whether a statement of the text is known to write. Pragmas and very long statements are not.
    pub fn writes(&mut self, sql: &str) -> bool {
        let mut rest = &sql.as_bytes()[..sql.len().min(TEXT_BYTES_MAX).min(self.bytes)];
        self.bytes = self.bytes.saturating_sub(rest.len().max(TEXT_BYTES_LEAST));
        let hash = FxBuildHasher.hash_one(rest);
        let place = hash as usize % KNOWN_MAX;
        if let Some((_, writes)) = Some(KNOWN.with(|it| it[place].get())).filter(|it| it.0 == hash)
        {
            return writes;
        }
        let mut writes = false;
        while !writes && !rest.trim_ascii().is_empty() {
            match self.empty.judge(rest) {
                Verdict::Reads { bytes } => rest = &rest[bytes..],
                Verdict::Writes => writes = true,
                Verdict::Unknown => return false,
            }
        }
        KNOWN.with(|it| it[place].set((hash, writes)));
        writes
    }
}

enum Verdict {
    /// The next statement starts after `bytes`.
    Reads {
        bytes: usize,
    },
    Writes,
    Unknown,
}

impl Empty {
    fn open() -> Self {
        super::initialize();
        let (mut db, flags) = (null_mut(), sys::SQLITE_OPEN_READWRITE | sys::SQLITE_OPEN_NOMUTEX);
        // If it fails, so does every later call on it, and each verdict is unknown.
        unsafe {
            sys::sqlite3_open_v2(c":memory:".as_ptr(), &mut db, flags, null());
            sys::sqlite3_set_authorizer(db, Some(authorize), null_mut());
        }
        Self(db)
    }

    /// Judges the first statement.
    fn judge(&self, sql: &[u8]) -> Verdict {
        let sql = [PREFIX.as_bytes(), sql, b"\0"].concat();
        let (mut statement, mut tail, start) = (null_mut(), null(), sql.as_ptr().cast());
        unsafe {
            let code = sys::sqlite3_prepare_v2(self.0, start, -1, &mut statement, &mut tail);
            let is_read_only = sys::sqlite3_stmt_readonly(statement) != 0;
            let lacks_target = code == sys::SQLITE_ERROR
                && text(sys::sqlite3_errmsg(self.0)).is_some_and(|why| why.starts_with("no such"));
            sys::sqlite3_finalize(statement);
            match code {
                sys::SQLITE_OK if is_read_only => {
                    Verdict::Reads { bytes: tail.addr() - start.addr() - PREFIX.len() }
                }
                sys::SQLITE_OK | sys::SQLITE_AUTH => Verdict::Writes,
                _ if lacks_target => Verdict::Writes,
                _ => Verdict::Unknown,
            }
        }
    }
}

impl Drop for Empty {
    fn drop(&mut self) {
        unsafe { sys::sqlite3_close(self.0) };
    }
}

extern "C" fn authorize(
    _: *mut c_void,
    action: c_int,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    match action {
        sys::SQLITE_TRANSACTION | sys::SQLITE_SAVEPOINT => sys::SQLITE_OK,
        // A pragma would do its work while it is compiled.
        sys::SQLITE_SELECT | sys::SQLITE_PRAGMA | sys::SQLITE_ATTACH | sys::SQLITE_DETACH => {
            sys::SQLITE_IGNORE
        }
        _ => sys::SQLITE_DENY,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text_writes(sql: &str) -> bool {
        judging(|judge| judge.writes(sql))
    }

    #[test]
    fn sqlite_tells_writers_from_readers_whatever_their_words() {
        for sql in [
            "begin immediate",
            "WITH t AS (SELECT 1)\r\nInsert INTO u SELECT 1",
            "INSERT INTO t VALUES (1, ?), (2, ?), (3, 4)",
            "/* select */ UPDATE t SET a = (SELECT max(b) FROM u)",
            "\u{feff}BEGIN; SELECT * FROM t; PRAGMA foreign_keys = OFF; DELETE FROM t",
            "CREATE TABLE t AS SELECT * FROM u",
            "CREATE INDEX i ON t(a)",
            "DROP TABLE IF EXISTS t",
            "ALTER TABLE t ADD b",
            "VACUUM;",
        ] {
            assert!(text_writes(sql), "{sql}");
        }
        for sql in [
            "BEGIN; SAVEPOINT s; ROLLBACK TO s; COMMIT; -- delete",
            "BEGIN READONLY",
            "SELECT \"update\", [delete], exclusive, replace(a, 'x', 'y') FROM t /* create */",
            "WITH n(i) AS (VALUES (1), (2)) SELECT * FROM n, t UNION SELECT * FROM u",
            "EXPLAIN QUERY PLAN UPDATE t SET a = 1",
            "PRAGMA table_info(t)",
            "SELECT 1\0; DELETE FROM t",
            "UPDAT t",
            "",
        ] {
            assert!(!text_writes(sql), "{sql}");
        }
    }
}
