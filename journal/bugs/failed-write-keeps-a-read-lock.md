# After a failed write to an R-tree or to FTS5, the next read was stale

- **Found by:** an independent test of the clients, by a model. The model that fixed it found FTS5.
- **How it showed:** A write to an R-tree failed a constraint. The connection's next read, of any table and however much later, missed the commits since. On a node that was another client's read.
  With SQLite 3.38 to 3.45 the same followed a failed `UNIQUE` in a table whose trigger fills an FTS5 index.
- **Cause:** Those modules have a blob open while they write. SQLite rolls back before they close it, keeps the read lock for its sake, and frees that only when another read ends. On a file the lock keeps writers out instead.
- **Fix:** A node ends such a lock before each statement, and at the end of a request. The extension sees the blob as the write lock ends, and has every statement prepared again. Its authorizer, or the next pragma, then ends the lock.
- **Rejected:** Closing the blob during the rollback. Nothing tells it from one of the program's, whose next read would then crash.
- **Tests:** `tests/sqlites/test_leftover_locks.py` and `test_a_failed_write_to_an_r_tree_makes_no_read_stale`.
- **Second fix:** A connection with its own authorizer, or with none, was first heard at its next page. That statement failed once, and a query of a schema that fits the first page gave the old one.
  At such a failure the extension now puts its authorizer in front of the program's, as it already did in [one kind of build](exclusive-mode-inside-a-read.md). The test is `test_nor_with_another_authorizer`.
- **Cost:** That reads two fields of SQLite's private struct, whose place is found on a connection of our own. The program's authorizer is not asked about the one pragma that ends the lock.
- **Not in `fencepost.connect`:** It runs a pragma after every error, which ends the lock. We added another to `set_authorizer`, found that `test_an_authorizer_that_is_set_after_a_failed_write_makes_no_read_stale` passed without it, and took it out.
- **Open:** In another driver, a program that sets an authorizer between the failure and its next statement displaces ours, and no call tells of that. It is then as before the second fix. Expected to fail: `test_nor_with_one_that_is_set_after_the_failure`.
  By reading, a write to a table that was made meanwhile is refused before any authorizer is called, as with [other errors from an old schema](error-from-an-old-schema.md).
