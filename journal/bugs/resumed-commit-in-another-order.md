# A client that resumed inside a commit across the upgrade got wrong rows

- **Found by:** a reading of an earlier fix, by a model. We then reproduced it with the Python client and a node of 0.3.
- **How it showed:** The node was upgraded inside a commit of 60,000 rows, in a table `WITHOUT ROWID` with the application's own collation. The client's copy differed from the volume in 95 entries, with no error.
- **Cause:** A client that resumes drops as many rows as it has had. [A fix](unknown-order-loses-rows.md) had put all deletes of such a table first, so they were other rows.
- **Fix:** A first pass finds the first row that inserts a key which is deleted later. Up to there, which is mostly the whole commit, rows come in the order of 0.3. Only the rest has its deletes first. The same run then gave an exact copy.
- **Not chosen:** A refusal. A request of 0.3 does not say that it resumes, so every old client would lose such tables.
- **Still so:** Rows that 0.3 itself had wrong, as after a change of collation, are not mended by resuming.
- **Test:** `rows_in_an_unknown_order_come_as_they_did_in_0_3_until_a_key_moves`. The random test of rows caught a first version that missed an insert.
- **Cost:** Such a table is still walked twice for each commit, and up to four times if keys move.
