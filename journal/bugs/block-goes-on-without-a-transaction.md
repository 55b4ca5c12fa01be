# After `commit()` in a block, each later statement was saved alone

- **Found by:** an independent test of the extension, by a model.
- **How it showed:** With `isolation_level=None`, a block called `commit()` or `rollback()`, moved one unit and failed half way. Half the transfer was saved. A read and a write there lost a rival's update. In the default mode, a `DROP TABLE` outlasted the block's exception.
  0.6 did the same, although its error for an undone block advises that very `rollback()`.
- **Cause:** Only Python's own implicit `BEGIN` started the block's next transaction, and that comes only before a change of rows, and not in every mode.
- **Fix:** In a block without a transaction, the next query, write or savepoint begins one. The tester's second try found savepoints, blobs and `user_version` still left out (`test_so_it_is_with_other_kinds_of_write`). Other pragmas, `VACUUM` and a program's own `BEGIN` run as before.
- **Tests:** `test_the_rest_of_a_block_is_one_transaction_too`. The model of the random programs has learned the same rule.

The same test found that another thread's write could join a `transact`, and be left out when that ran again. Such a write is now refused (`test_no_other_thread_writes_into_a_transaction_that_may_run_again`).
**Still open:** a function that releases a savepoint which was opened before its `transact` commits its writes so far, as it would on a file.
