# A write's count of 0 rested on a lost commit

**Found by** an independent test of the clients, by a model.

**How it showed.** Outside a block, `INSERT OR IGNORE` through `fencepost.connect` changed no row, so the till took the order for recorded. The order was then lost.
With puts held and all nodes killed nine times, that was 10 of 169 such answers, and 9 of 139 through the manual's recipe for SQLAlchemy. Rows, errors and blocks gave none, and neither did any plain driver.

**Cause.** Only rows and errors confirmed first. A count of 0 says as much as a constraint's error, and SQL over HTTP already held it back.

**Fix.** A write that leaves `total_changes` as it was confirms too. `rowcount` would not do: Python gives -1 for a write that starts with `WITH`.
A second test found that a `BEFORE` trigger raises that total, as it had [over HTTP](trigger-hides-a-write-that-changes-nothing.md). So `changes()` is asked too.
Holding every write would make the connection as slow as a plain driver. SQLAlchemy's recipe now gives `unsaved=False`, as its page had claimed.

**Cost.** Such a write can wait for one put.

**Test.** `test_outside_a_block_no_answer_rests_on_a_lost_commit`. [A wider fix](count-rests-on-an-unsaved-commit.md#the-same-in-python) has since replaced this one.
