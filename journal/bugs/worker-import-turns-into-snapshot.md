# A Python worker's import became the tail of a snapshot after a failover

**Found by** an independent test of the connectors, by a model.

**How it showed.** The first commit of a new volume went on with the origin `snapshot`, without its first rows.

**Cause.** The worker asked for snapshots of all volumes at 0 at every reconnection.

**Fix.** It does so only for a new share, which never comes inside a commit.

**Test.** `test_a_worker_asks_for_no_snapshot_of_a_commit_that_it_has_begun` in `python/tests/test_feed_resumption.py`.

**Cost.** None.
