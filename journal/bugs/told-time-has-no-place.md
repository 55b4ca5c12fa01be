# A time that a query had told took no place in the order

**Found** by [an independent check of concurrent SQL](../check-of-concurrent-sql.md), by a model. No release had it.

Only a statement that wrote took a place with its time. A program that asked for the time, and then wrote it as an argument, could commit it after a later one.
A run that was dropped kept its time through the wait, so a query could also see a row from its own future.

**Fix.** Any statement of a transaction that writes takes a place, if its client may be told the time. A wait forgets the times of the run that it drops.

**Test.** `test_a_time_that_a_query_has_told_keeps_its_place`, in `test_sql_locks.py`.
