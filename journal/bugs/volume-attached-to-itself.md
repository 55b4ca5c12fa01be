# A volume that was attached to itself lost updates

**Found by** an independent test of the clients, by a model.

**How it showed.** 120 transactions each added one, reading through a second name, and the count was 40.

**Cause.** The writer worked on the turn's tip, and the read-only name on the durable head. Nothing compared them.

**Fix.** A thread that holds a turn on a tip waits for that tip before it reads under another name or connection. A commit fails if another name has seen an earlier state of the same volume.

**Wrong guess.** Checking only when pages are synced. A stale write of the bytes that are already there changes no page, and so was lost unchecked.

**Cost.** Such a read waits for one put, inside the turn.

**Test.** The first two in `crates/sqlite/tests/test_sqlite_other_databases.py`.
