# A table named `price_changes` stopped every rerun

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** Lone statements failed when they lost their turn, and `CREATE TABLE IF NOT EXISTS` failed on a busy volume.

**Cause.** An earlier fix looked for `changes(` anywhere in the schema.

**Fix.** Only a call with no argument counts. A `CREATE` or `DROP` that has not yet got its write lock runs again whatever the schema calls.

**Cost.** None known; not measured.

**Tests.** The last two in `crates/sqlite/tests/test_sqlite_reruns.py`.
