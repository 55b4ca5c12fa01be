# Exclusive locking mode kept an attached volume stale

**Found by** a review of the known faults, by a model.

**How it showed.** Set inside a read, it made the connection read one LSN for good. An authorizer that refused pragmas hid the mode from the check at each lock.

**Cause.** SQLite never locks again, and serves cached pages with no call to the volume.

**Fix.** On an attached volume the extension sets `mmap_size`, so SQLite offers to map each page before it uses it. None is mapped, but the mode is checked at each b-tree's root. An authorizer that hides the mode gets a refusal.

**Still open.** SQLite never offers the first page, so `user_version` and a small schema stay stale until a table is read. SQLite then makes no call at all, unless that page has left its cache. A `cache_size` of 0 cannot be set as the lock is taken, because that pragma loads the schema, and the page is pinned during every later call. This is from reading SQLite's source, and was not tried. That case is expected to fail.

**Cost.** A call for each page used, and a pragma for each table opened, on attached volumes only. Not measured.

**Test.** The last two in `crates/sqlite/tests/test_sqlite_other_databases.py`.
