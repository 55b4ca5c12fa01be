# `DROP TABLE` after a stale read lost a sale

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A job saw no orders, a till added one, and the job dropped the table with no error. `PRAGMA user_version = 1` undid another's 5. A block with only `CREATE TABLE` made the guard forget the read. What `serialize` and `backup` read was never remembered.
- **Cause:** Only statements that change rows counted as writes, and only statements as reads.
- **Fix:** `CREATE`, `DROP`, `ALTER` and the setting of `user_version` or `application_id` are checked. A lone one shares a transaction with its check, and passes if it finds nothing to do by the current schema. Once one has passed, later ones are not checked against the same reads, so sales do not stop a migration halfway. Rows, `DROP TABLE` and the two numbers still are. Both copies count as reads.
- **Test:** `test_a_definition_after_a_stale_read_is_refused`, `test_a_user_version_is_checked_in_the_turn_that_sets_it` and `test_a_copy_counts_as_a_read` in `python/tests/test_connect_statements.py`, which failed without the fix.
- **Attempts and wrong guesses:** Checking all that SQLite calls a write would refuse `PRAGMA optimize`, `ANALYZE` and `VACUUM`, which can undo no update. The first fix let a later `DROP` pass too, and refused a definition whose own error, such as "already exists", the program was waiting for. The second checked `DROP INDEX` again too, so a sale stopped a migration halfway. All three have tests.
- **Cost:** Such a program is refused once if the volume has changed since its read, also where the two are unrelated. `rollback()` after the read avoids that.
