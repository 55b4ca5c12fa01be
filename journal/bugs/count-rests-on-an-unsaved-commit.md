# A write's count, its row's id and a refusal could rest on a commit that was then lost

**Found by** a model that read the manual for bugs that stood there as limits.

**How it showed.** While an insert waited for the bucket, an open transaction's `UPDATE` said at once that it had changed that row too. A request could be refused for a value in such a row.
Had the sequencer died then, those answers would have been of a state that never was.

**Cause.** Both were exempt from waiting, on purpose: `COMMIT` would fail, and hot shops were faster so. But a program can act on a count before it commits, and a refused request never commits.

**Fix.** A write in an open transaction waits as a row does, if it has read a page of an unsaved commit. A refusal that data can cause is sent once its turn's state is confirmed. If that is lost, a batch runs again.
Refusals for want of time or memory say nothing of the data, and do not wait. Under `unsaved/` [a gap was left](refusal-rests-on-an-unsaved-commit.md).

**Rejected.** Running the write on the saved state as well, and waiting only if the results differ. On a hot shop each sale's new row has another id there.

**Cost.** Interactive sales that only write to a hot shop now go at one for each put, like those that read. In one pair of runs of `hot-shop.js` on a busy machine they made 15 a second, in a debug build, and 116 on 0.5, which makes about 300 on a quiet one. Batches and `unsaved/` are as before.

**Test.** Three new cases of `test_what_tells_of_an_unsaved_commit_without_rows_waits` in `crates/sql/tests/test_sql_unsaved.py`.
Three tests there counted on a write to the unsaved page not waiting. They now write elsewhere, or in the request that waits.

## The same in Python

**Cause.** `fencepost.connect` opened the volume with `unsaved=1` for the sake of its blocks, and held back a list of answers outside them: rows, errors and a count of 0. Other counts, row ids and `total_changes` were not on it.

**Fix.** The connection no longer opts in. A block does, for its own transaction, by the name in its `BEGIN`. Any other transaction starts from a saved state, as a plain driver's does, so no list is needed.
Only a thread that uses the connection during another's block still has to confirm.

**Rejected.** Confirming after each write costs the same wait, but then fails a write that could simply have started later. A pragma around the `BEGIN` would stay set if a signal came between the two.

**Test.** `test_outside_a_block_no_answer_rests_on_a_lost_commit` and the one after it.

**Cost.** Sixteen tills that sell on one shop with `execute` and `commit()` fell from 124 sales a second to 17, which is one for each put. With blocks they made 120 before and 124 after.
That is one run of 4 s each, in a debug build on a busy machine, with a bucket that takes 20-80 ms. With `autocommit=False` Python begins a block's transaction, so those blocks wait too. `unsaved=True` is as before.
