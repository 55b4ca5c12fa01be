# A time that a serial transaction had read was saved after a later one

- **Found by:** an independent test of the new locks, by a model. Release 0.7 has it too.
- **How it showed:** A till sent a plain `BEGIN` to a quiet shop, asked SQL for the time, and wrote that after another sale had saved a later one. A poller with `>=` missed its sale. In a mixed load that was 3 of 13,404 commits.
- **Cause:** The query read no table, so SQLite took no lock, and the transaction had no state. Its first write then had nothing to replay. Only concurrent transactions kept such a time in order.
- **Fix:** A statement that has asked for the time and gives a row counts as a read. If a commit comes before the first write, the replay gets another time and fails.
- **Test:** `test_nor_is_it_in_a_serial_transaction`.
- **Cost:** Such a transaction gets `SQLITE_BUSY`, as one already did whose query also read a table. The manual says so.
