# A transaction was told "no such table", and then read that table

- **Found by:** a check of a record under faults, by a model. It came once, on a fork in a cluster of 0.5 and 0.6, so the upgrade was suspected.
- **How it showed:** With the same load, but forks deleted and made thirty times as often, it came in 2 of 978 readers, on new nodes and with no fault, and on 0.5 alone too. Each had missed a table of a deleted fork, and got its rows in its next request. A writer could likewise commit after it had missed a table that was there by then.
- **Cause:** A transaction keeps its state from its first lock on. SQLite takes none to refuse a statement that it is preparing, or for a pragma on a table that it lacks.
- **Fix:** In an open transaction, both now count as a read. The same load then passed.
- **Test:** `test_a_transaction_that_has_missed_a_table_stays_at_that_state`.
- **A review of the fix** found that a syntax error counted too, so that a later write got `SQLITE_BUSY` for nothing. It no longer does: `test_a_syntax_error_is_no_read`.
- **Cost:** None.

## In the extension

- **Cause:** A program's SQLite locks to check its schema before it reports the error, and then unlocks even inside a transaction. The volume hears nothing of that transaction's end.
- **Fix:** The extension marks the transaction with a new number in `temp.application_id`, which tells a commit and a rollback from going on. While the mark holds, a lock moves only to a state with the same schema.
  So a sale in between fails no write. After a new schema the transaction reads its old state, and a commit of its writes fails.
- **The same elsewhere:** `PRAGMA index_list`, `index_info`, `index_xinfo`, `foreign_key_list` and `foreign_key_check` did not even check the schema, and so gave no rows for another's new table. They now read it first, which costs a round trip.
- **Attempt:** My first version refused the write lock. SQLite then calls its busy handler, whose count each of the extension's own statements resets, so it tried for ever.
- **A review of the fix,** by another model, found a stale read: a second volume's mark had the number of one that was rolled back. No number now comes twice.
- **Tests:** `tests/sqlites/test_schema_reads.py`.
- **Second fix:** That review also showed that there was no mark with `query_only`, and that a `ROLLBACK TO` or another volume's mark ended it. The extension now lifts `query_only` for its one write.
  And the mark includes the random nonce in the header of the temporary database's journal, which lasts as long as the transaction. The test is `test_a_missed_table_stays_missing_in_other_transactions`.
- **Attempt, undone:** A main database that is no volume hides those pragmas, so the extension's authorizer read the schemas for them. A review showed that a pragma on a local table then failed in an outage.
  Name the volume, as in `PRAGMA shop.index_info`. Expected to fail: `test_so_it_does_beside_a_main_database_that_is_no_volume`.
- **Open, as on a file:** With temporary tables in memory, a `ROLLBACK TO` or another volume's mark still ends the mark. A newer SQLite draws no nonce there, so trusting it could hold a later transaction back, which is worse.
  Expected to fail: `test_nor_does_a_savepoint_find_it_with_temporary_tables_in_memory`. The program's own authorizer can refuse the mark.
  [Other errors from an old schema](error-from-an-old-schema.md) have their own entry.
- **Cost:** A miss under `query_only` has the connection's statements prepared again.

## The other lead of that run

It also seemed to show 18 false expiries. Those came from [a merge by 0.5 that made a sound object look damaged](replaced-object-is-served.md), which was fixed soon after.
An id then "cannot be looked for, as commits after its LSN are deleted or damaged", and the checker counts that answer as an expiry. With that fix taken out, two runs gave 13 and 17 of them. With it, seven runs gave none.
