# A statement after a concurrent reader's COMMIT saw the old snapshot

**Found** by its author, a model, by running the older tests of SQL under `/sql/concurrent/`. No release had it.

A request of a concurrent transaction starts again on its old snapshot if it turns out to be long. The session took that snapshot for one which this request had fetched.
So in `SELECT ...; COMMIT; SELECT ...`, the last statement could miss a commit that had been acknowledged before the request.

**Fix.** A snapshot that comes with a replay counts as inherited, so the next transaction fetches its own.

**Test.** `test_a_reader_keeps_nobody_waiting_and_keeps_its_snapshot_just_until_it_ends`, in `test_sql_concurrent.py`.
