# Two job queues could not start on the DB-API driver

- **Found by:** an independent test with public programs, by a model.
- **How it showed:** The worker of django-tasks-db died with `AttributeError`. Celery's broker on SQLAlchemy took messages, and gave none out.
- **Cause:** The backend set `transaction_mode` only as it connected, and lacked `EXCLUSIVE`. The broker sends a query and then `BEGIN IMMEDIATE`, which the driver refused, as the query had begun a transaction.
- **Fix:** The attribute is set where Django's own backend sets it. `BEGIN` takes over a transaction that began by itself and has only read. If that changes the mode, the queries are replayed, so no update is lost.
- **Test:** `test_the_mode_of_transactions_is_known_before_a_query`, `test_begin_may_follow_a_query_as_in_sqlite3`, `test_that_query_is_still_checked`.
- **Cost:** None.
