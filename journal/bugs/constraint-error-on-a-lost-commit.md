# A constraint error rested on a lost commit, and the program never heard

**Found by** a review of the known faults, by a model.

**How it showed.** A till took a duplicate key for "recorded already" and closed. The order that it had collided with was never saved.

**Cause.** Only the next statement reported the loss, since SQLite ignores what a rollback and a close return.

**Fix.** The loss is printed at once. A lone statement fails with `SQLITE_NOMEM` in place of its own error: that is the one error which SQLite lets overrule another while it rolls back. `fencepost.Connection` confirms before it raises an `IntegrityError`, and after `rollback` and `close`, and raises the true cause. The recipes for Django and Node do so too.

The script that first showed it takes any `sqlite3.Error` for right. `MemoryError` is not one, so that script now ends with it, and is no longer told "recorded already". A second model read the test that stands in its place, and agreed.

**Tried and undone.** A `ROLLBACK` was made to fail with `SQLITE_NOMEM` in the same way. An independent test of that, by a model, found it worse than the bug.
Django clears its `on_commit` hooks only after a rollback that succeeds, so a receipt went out at the next commit for a sale that had rolled back. And a `with` block turned Ctrl-C into
`database is locked`, so a loop saved the cancelled sale. `test_an_exit_gets_out_of_a_block_whose_reads_are_lost` holds the second.

**Still open.** Through other drivers, an explicit transaction that rolls back and closes hears only on standard error. Its results came before the loss was known, and programs rely on ROLLBACK not failing.
Working only on durable states would cure it, and hold a busy volume to one commit for each put. That case is expected to fail.

**Cost.** "Out of memory" misleads, and Python's plain `sqlite3` raises `MemoryError`. In `fencepost.Connection` a constraint error inside a transaction may wait for one put.

**Test.** `crates/sqlite/tests/test_sqlite_lost_tips.py`.
