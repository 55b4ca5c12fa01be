# Exclusive locking mode kept an attached volume stale

**Found by** a review of the known faults, by a model.

**How it showed.** Set inside a read, it made the connection read one LSN for good. An authorizer that refused pragmas hid the mode from the check at each lock.

**Cause.** SQLite never locks again, and serves cached pages with no call to the volume.

**Fix.** On an attached volume the extension sets `mmap_size`, so SQLite offers to map each page before it uses it. None is mapped, but the mode is checked at each b-tree's root. An authorizer that hides the mode gets a refusal.

A pragma that names the volume checks the mode too, as it is prepared.

**Still open.** SQLite never offers the first page. So a small schema, and a pragma that was prepared before, stay stale until a table is read. SQLite then makes no call at all, unless that page has left its cache.
`test_nor_does_exclusive_mode_keep_the_first_page_stale` is expected to fail.

**Tried and undone.** A `cache_size` of 0, set as a query takes its lock, with the mode checked at each read of the first page. That caught `user_version`. But a join on an attached volume took 27 ms for 8, in a debug build,
and the application's own setting was gone. That pragma also loads the schema, so it cannot be run under the lock of a statement that has none, as `user_version` itself.

**Cost.** A call for each page used, and a pragma for each table opened, on attached volumes only. Not measured.

**Test.** The last three in `crates/sqlite/tests/test_sqlite_other_databases.py`.
