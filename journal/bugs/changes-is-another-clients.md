# `changes()` gave another client's count

**Found by** a review, by a model, of [the fix that splits scripts](shell-is-wrong-about-what-it-saved.md).

**How it showed.** The shell sent `UPDATE` and `INSERT ... WHERE changes() = 0` apart. A till sold between them, so the row was never inserted, and the script exited with 0.

**Cause.** Streams share connections, and `changes()` was the connection's. The manual said so, but nobody can see where the shell cuts a script.

**Fix.** The baton carries the count. The node sets both of SQLite's counters before each request and each replay, so the stand-in for `total_changes()` is gone.

**Cost.** A byte or more in each baton.

**Test.** `test_changes_belongs_to_its_stream` in `crates/sql/tests/test_sql_connections.py`.
