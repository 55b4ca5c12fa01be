# A read after an empty commit made a missing volume

**Found by** reading, by a model.

**How it showed.** One request with `BEGIN IMMEDIATE; COMMIT; BEGIN; SELECT` brought a deleted shop back.

**Cause.** SQLite writes a blank page to an empty file that it locks. The node dropped that only at the end of a request, and could not if an open transaction had read it.

**Fix.** It is dropped before the next statement.

**Test.** `test_other_work_that_changes_nothing_leaves_a_shop_deleted`.

**Cost.** None.
