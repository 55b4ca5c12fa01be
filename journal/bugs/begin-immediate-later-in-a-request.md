# A `BEGIN IMMEDIATE` that came later in its request held nothing

- **Found by:** an independent test of the new locks, by a model, before their release.
- **How it showed:** After a request such as `ROLLBACK; BEGIN IMMEDIATE; SELECT ...`, a second till was told the same row. So it was with a `COMMIT` or a write in the place of the `ROLLBACK`, also on a serial shop.
- **Cause:** The second transaction ran under the first one's lock on the volume, which ended with the request. And a commit gives up the turn, which the open transaction had read under.
- **Fix:** The second transaction takes the lock over. A request that commits and then gives rows under `BEGIN IMMEDIATE` is refused, with nothing saved. To take a turn again would not do, as the rows may have changed by then, and half the request is saved.
- **Test:** `test_a_transaction_that_begins_after_a_rollback_in_its_request_holds_its_rows` and `test_one_that_begins_after_a_commit_in_its_request_is_told_no_row`.
- **Cost:** Such a program must start a new request at its `BEGIN`.
- **What the first fix missed:** An `UPDATE` or a `DELETE` in that place was no mutex either, and is now refused too (`test_no_mutex_is_taken_after_a_commit_in_its_request`).
- **What the second missed,** as another model found: an `INSERT`, an upsert, and any write under a plain `BEGIN` or a `SAVEPOINT`. Two tills were both told that they had added the row, in 12 rounds of 12. The node no longer goes by a statement's first word. Any write counts, even one that fails, and so does any query under the write lock. The same test has those cases.
- **Not chosen:** To spare a plain `BEGIN`, as two tests sent such requests. Its first `UPDATE` is a mutex too, and such a transaction failed anyway if any commit came before its next request. The shell sent one after an `ALTER TABLE`, and now starts a request at that `BEGIN` (`test_a_transaction_of_several_requests_may_follow_a_change_of_the_schema`). Those tests now leave only a `BEGIN` or a query open.
