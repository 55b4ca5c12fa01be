# A constraint error rested on a lost commit, and the program never heard

**Found by** a review of the known faults, by a model.

**How it showed.** A till took a duplicate key for "recorded already" and closed. The order that it had collided with was never saved.

**Cause.** Only the next statement reported the loss, since SQLite ignores what a rollback and a close return.

**First fix.** The loss is printed at once. A lone statement fails with `SQLITE_NOMEM` in place of its own error: that is the one error which SQLite lets overrule another while it rolls back. `fencepost.Connection` confirms before it raises an `IntegrityError`, and after `rollback` and `close`, and raises the true cause. The recipes for Django and Node do so too.

The script that first showed it takes any `sqlite3.Error` for right. `MemoryError` is not one, so that script now ends with it, and is no longer told "recorded already". A second model read the test that stands in its place, and agreed.

**Tried and undone.** A `ROLLBACK` was made to fail with `SQLITE_NOMEM` in the same way. An independent test of that, by a model, found it worse than the bug.
Django clears its `on_commit` hooks only after a rollback that succeeds, so a receipt went out at the next commit for a sale that had rolled back. And a `with` block turned Ctrl-C into
`database is locked`, so a loop saved the cancelled sale. `test_an_interrupt_gets_out_of_a_block_with_the_loss_as_its_cause` holds the second.

**The cure.** Those fixes left a plain driver that rolls back and closes, `sys.exit` in a block, and any exit in Django: a script killed the node under each, and each believed in an order that was never saved.
So [unsaved commits are no longer shown by default](../unsaved-commits.md). The false `SQLITE_NOMEM` went, and so did the recipe for Django.

**Cost.** A plain driver makes one commit on a volume for each put, unless it opts in. In `fencepost.Connection` an error inside a transaction may wait for one put.

**Test.** `crates/sqlite/tests/test_sqlite_lost_tips.py` and `python/tests/test_unsaved_pages.py`.
