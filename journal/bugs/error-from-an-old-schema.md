# Errors came from an old schema (partly open)

- **Found by:** a review of [the fix for a missed table](missing-table-is-no-read.md), by a model.
- **How it showed:** After another connection had changed the schema, a valid statement got "duplicate column name", "index already exists" or "has 2 columns but 3 values", and again at each retry. Migrations take the first two for "done".
- **Cause:** SQLite checks its copy of the schema only for a few errors, such as "no such table". It does the same on a file.
- **Fix:** If SQLite refuses to prepare a statement, `fencepost.connect` has it check the schema, and tries once more. If no node answers, the first error stays.
  The check is a query of a table that does not exist. That keeps no snapshot, so a sale in between fails no transaction.
- **Tests:** `python/tests/test_connect_schemas.py`.
- **Cost:** One more request to a node for a refused statement, and three for a missing table. In an outage such an error takes the whole timeout.
- **Second fix:** A script and an `executemany` cannot be run again, so they are looked at first. If SQLite would refuse the statement, the schema is renewed before any row is written.
  A script runs statement by statement if SQLite would refuse its first on a volume. Others ask no node for this. The tests are `test_nor_for_a_script` and `test_nor_for_many_rows`.
- **Open:** Beside an attached file there is no check, nor for `executemany` of a cursor class that overrides it.
- **Attempt, undone:** An `executemany` of a list was tried again too. A review, by another model, showed that it wrote its first rows twice if the table was away for a moment. The test is `test_many_rows_are_never_written_twice`.
- **Attempt, undone:** Scripts had the check first. A review, by another model, showed that those on local tables then failed in an outage, and that with `autocommit=False` it tied the transaction to a schema that it had not read.

## Plain drivers

- **Open:** For "duplicate column name", SQLite calls no VFS and no authorizer before it fails. Expected to fail: `test_no_error_comes_from_an_old_schema` in `tests/sqlites/test_schema_reads.py`.
- **Attempt, undone:** The one way to be asked is that SQLite has no copy. So the extension had it drop the schema at the end of each transaction, and that test passed.
  But a refused statement loads the schema and never runs, so the next error was stale as before. A query among 100 tables took 7.1 ms against 3.4, in one run on a busy machine.
  And `test_a_deferred_transaction_that_keeps_trying_gets_through` failed.
