# A cursor that outlived its transaction lost updates

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** A loop wrote and committed each row of a query that began in a transaction, or came in batches. It overwrote another till's sale.

**Cause.** An earlier fix sets a cursor's rows aside to end its snapshot. That snapshot was what made SQLite refuse the write.

**Fix.** A write no longer ends a snapshot. If something else has, writes are refused while that cursor has rows left, in every isolation level. A cursor takes its version once it is used outside its transaction, which covers its last row.

**Cost.** As in the last release, an abandoned cursor stops writes until it is closed. Once its rows are set aside, that includes writes to other databases. Speed not measured.

**Tests.** `test_a_loop_writes_no_stale_row` and the one after it, in `python/tests/test_connect_paths.py`.
