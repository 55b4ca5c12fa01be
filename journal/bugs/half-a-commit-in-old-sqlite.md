# Before SQLite 3.39, a volume and a file could commit apart

**Found by** a review of the known faults, by a model.

**How it showed.** A sale was in the volume and still in a local queue.

**Cause.** Those releases have no call for the databases' names, so the extension listed them once, and missed a file that was attached later.

**Fix.** It reads the names from the connection's structure, whose start is the same in 3.34 to 3.38. Those releases never change.

**Cost.** The tests need SQLite 3.38, which `scripts/test` installs.

**Test.** `test_an_old_sqlite_commits_to_no_file_beside_a_volume` in `crates/sqlite/tests/test_sqlite_other_databases.py`.
