# `BEGIN` got `SQLITE_NOMEM` from a node whose memory was nearly free

- **Found by:** an independent test under load, by a model, which saw it once.
- **How it showed:** 300 tills queued for one row in each of six shops, on nodes of 1 GiB. After 9 s, some got `SQLITE_NOMEM` at their `BEGIN IMMEDIATE`: 1 to 18 in each of four runs. The node's SQL never held more than 7.3 of its 81 MB.
- **Cause:** A stream's share of the memory for idle streams was set only at the end of a request. A transaction that must wait for a lock gives its connection up, but kept that share for its whole wait.
- **Fix:** It gives the share back with the connection.
- **Test:** `test_transactions_that_wait_without_a_connection_leave_its_memory_to_others`.
- **Cost:** It must get the share again at the end of that request. Newcomers leave a quarter of that memory free for those that have begun.
