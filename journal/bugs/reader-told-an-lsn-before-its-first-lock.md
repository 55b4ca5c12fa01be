# A reader was told an LSN before its first lock, and then read at a later one

- **Found by:** the tester of refusals, in 1 of 159 such readers of a record. 0.7.0 has it too.
- **How it showed:** In a busy shop, tills read a price, then read a count, and then changed that count. A reader with a plain `BEGIN` sent the same two queries. It was told LSN 6 with the price, and was then shown a count of LSN 7.
- **Cause:** [The earlier fix](reader-told-an-lsn-that-it-leaves.md) withheld the LSN only from a transaction that had taken a lock. But one that has none yet takes it at any later query that tills follow with a write, and moves if its snapshot is then outdated.
- **Fix:** No concurrent transaction that has read is told an LSN while it is open, whether or not it has locks. The request that ends it has the one at which all its rows hold.
- **Test:** `test_a_reader_is_told_no_lsn_that_a_later_lock_takes_it_from`.
- **Cost:** In a busy shop, all readers with a plain `BEGIN` now get their LSN at their end, as the manual allows. `BEGIN READONLY` is still told it at once.
