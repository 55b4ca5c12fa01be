# A forked child spoiled its parent's journal

**Found by** an independent test of SQL, by a model.

**How it showed.** A process forked inside a transaction that had changed over 8 MiB, and the child closed the connection as it ended.
The parent rolled back to a savepoint, and committed a corrupt database.

**Cause.** Such a journal is a file, whose offset and content both processes share. The child's close rolled back, and so used it.

**Fix.** A journal belongs to the process that opened it, as a turn does. In a child every use of it fails, and SQLite drops its cache.

**Cost.** None.

**Test.** `crates/sqlite/tests/test_sqlite_forked_journal.py`. It has the child cut the file off, which needs no race.
