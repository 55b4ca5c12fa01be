# Concurrent transactions used ids up that no row got

**Found** by [an independent check of concurrent SQL](../check-of-concurrent-sql.md), by a model. No release had it.

Each id was drawn from a counter, and pinned by itself. So an ignored insert, an upsert that found its row and an undone savepoint each used one up, and earned credit for more. An insert of 40,000 rows outgrew its pins,
and went on from the counter, with a gap in mid-statement. A table's floor outlived the table, and a new one with the same root page began at 3,000,000,002. Random rowids were not pinned at all.

**Fix.** Only a block's start is kept, and SQLite counts up from there as it always does. An id counts once a row has it. A snapshot that shows the last commit overrules the floor.

**Tests.** `test_only_rows_use_up_ids_and_those_of_a_statement_are_consecutive` and `test_a_table_that_has_the_largest_rowid_still_takes_rows`, in `test_sql_locks.py`.

**Left.** Rows that a savepoint undoes still count, unless a later insert of that transaction takes their ids.
