# `CREATE TABLE IF NOT EXISTS` inside a sale stopped the shop for 8 s

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** After a plain `BEGIN`, a read and a change of the schema that had nothing to do, the sale's next write stopped all tills for 8.1 s.
- **Cause:** The statement took the lock on the whole volume, but wrote nothing, so its turn ended. The next request waited for an ordinary turn, and so for the transactions that waited for its lock.
- **Fix:** A transaction that has left its snapshot gives up its locks whenever it is answered without a turn.
- **Test:** `test_a_transaction_that_has_made_no_change_of_schema_keeps_nobody_waiting`.
- **Cost:** None.
