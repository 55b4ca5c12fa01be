# After a salvage, forks read another history's pages

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** Eight forks gave the pages of commits that had taken their parents' lost LSNs.
- **Cause:** Each lane was cut by itself, and a fork read its parent by LSN alone.
- **Fix:** A salvage drops a fork with its parent's state. For one that is compacted already, a node compares the parent's checksum before it serves a page, and answers `damaged`.
- **Test:** `a_salvage_keeps_no_fork_without_its_parents_state`, `a_fork_that_outlives_its_parents_state_never_reads_the_commit_that_takes_its_place`.
- **Cost:** One lookup for each parent's state on each node, beside the first read. `backup` [names such a fork](backup-is-silent-about-an-orphan.md).
