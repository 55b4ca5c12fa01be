# Exclusive locking mode kept an attached volume stale

**Found by** a review of the known faults, by a model.

**How it showed.** Set inside a read, it made the connection read one LSN for good. An authorizer that refused pragmas hid the mode from the check at each lock.

**Cause.** SQLite never locks again, and serves cached pages with no call to the volume.

**Fix.** On an attached volume the extension sets `mmap_size`, so SQLite offers to map each page before it uses it. None is mapped, but the mode is checked at each b-tree's root. An authorizer that hides the mode gets a refusal.

A pragma that names the volume checks the mode too, as it is prepared.

SQLite never offers the first page. So a small schema, and a pragma that was prepared before, still stayed stale. SQLite then makes no call at all, unless that page has left its cache.

**Second fix.** Only an authorizer hears of the pragma in time, so the extension gives one to each connection as it opens, and denies the pragma there.
If ours does not hear the `ATTACH`, the program has replaced it, and the attach is refused.
Asking at each lock whether ours is still called refused every attach: SQLite calls no authorizer while it loads a schema, or resolves a view.
Attaching only to another volume would have needed no guard at all, but it breaks the documented attaching to a file.

**Still open.** A connection that is older than the extension, such as the shell's after `.load`. No call tells whether it has an authorizer, and replacing a program's own would silently lift its restrictions.
Refusing such connections would break `.load` and then `ATTACH`. They keep the first fix, and the case of the first page is expected to fail. So does a connection that sets its authorizer after it has attached.

**Tried and undone.** A `cache_size` of 0, set as a query takes its lock, with the mode checked at each read of the first page. That caught `user_version`. But a join on an attached volume took 27 ms for 8, in a debug build,
and the application's own setting was gone. That pragma also loads the schema, so it cannot be run under the lock of a statement that has none, as `user_version` itself.

**Cost.** A call for each page used, and a pragma for each table opened, on attached volumes only. Not measured.

**Test.** Those on exclusive mode in `crates/sqlite/tests/test_sqlite_other_databases.py`.
