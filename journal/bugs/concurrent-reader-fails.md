# A transaction that only read got SQLITE_BUSY

**Found** by [an independent check of concurrent SQL](../check-of-concurrent-sql.md), by a model. No release had it.

A deferred transaction locks early if its statement has led to writes, and moves to a later snapshot for that. A report that shared one `SELECT` with sales then failed its replay.

**Fix.** It locks early only if its first statement has begun a writer before. If it has not written, and its replay differs or it deadlocks, it goes back to its snapshot and locks no more.

**Test.** `test_a_reader_does_not_fail_though_it_shares_a_statement_with_sales`, in `test_sql_locks.py`.

**Left.** A reader that begins just as a sale does cannot be told from one, and may keep a writer waiting until it is evicted.
