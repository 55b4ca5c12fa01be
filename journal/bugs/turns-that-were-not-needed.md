# Turns that a statement did not need held up writers

**Found by** an independent test of the clients, by a model.

**How it showed.** A report into a temporary table kept the turn until it committed. Two statements that each read the other's volume deadlocked for 30 s.

**Cause.** Any statement that writes takes a turn on each volume that it opens, and gave it up only on a read that missed SQLite's cache.

**Fix.** SQLite now announces cached pages too in such a transaction. A connection that writes to one volume takes no turn on another, and gives up unused turns before it waits.

**Cost.** A pragma for each transaction that begins with a write beside another open database. Not measured.

**Test.** `test_a_report_on_cached_pages_gives_up_its_turn` and the one before it, in `crates/sqlite/tests/test_sqlite_other_databases.py`.
