# Stale bytes in free pages kept a node's threads busy for minutes

**Found by** an independent test of limits and access, by a model.

**How it showed.** After a commit to 400 free pages that looked like leaves with huge keys, the node answered nothing, even when the subscribers had left.

**Cause.** Each page's first key was built anew for each table, through a chain of overflow pages that ran in a circle. All pages were in memory, so the task never gave up its thread.

**Fix.** A chain may not meet a page twice, and the key is built once. The decoder pauses after every 512 steps, so it can be cancelled. After 50 ms it moves to the threads for backlogs.

**Test.** `a_commit_to_many_free_pages_does_bounded_work_and_lets_go_of_its_thread` in `crates/rows/tests/rows/stale_pages.rs`.

**Cost.** A fresh commit that takes long to decode may wait behind feeds that are catching up. Not measured.
