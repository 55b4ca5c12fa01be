# A block that was saved was called rolled back

- **Found by:** an independent test of the fixes to Python's blocks, by a model. That fix caused it, so no release has it.
- **How it showed:** A `with` block raised "was rolled back" although it was saved, and a till that ran it again sold twice. That took `isolation_level = None` or `autocommit = True` within the block,
  or a script with its own `COMMIT` while another thread read on the connection.
- **Cause:** The connection takes any end of a block's transaction that it has not seen for a rollback. Those settings commit without a call of `commit`. And a script ran without the connection's lock, so a reader saw its transaction end first.
- **Fix:** Such a setting first calls `commit`, and a script holds the lock. `PRAGMA user_version(7)`, which had passed for a query, is now refused in a block that was rolled back, as the form with `=` is.
- **Tests:** `test_a_setting_that_commits_does_not_pass_for_a_rollback`, `test_nor_does_the_commit_of_a_script_beside_a_thread_that_reads` and `test_nor_by_a_pragma_whose_value_is_in_parentheses`. Each failed before.
- **Cost:** Other threads' queries on the connection wait for a whole script.
