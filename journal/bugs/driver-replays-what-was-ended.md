# The driver replayed what an operator or a deletion had ended

- **Found by:** independent tests of the clients and of a record under faults, by models.
- **How it showed:** After `status --end`, a broken connection or a restart made the driver replay the transaction and commit it. And a sale that began before its shop was deleted was saved in a new shop of that name.
- **Cause:** To a node a replay is a new transaction. Only the old stream's node knew of the end, and only in memory.
- **Fix:** `--end` first leaves a mark in the bucket, under the stream's number. After a replay the driver shows its old baton to `GET /v1/volumes/V/replay`, which looks for that mark, and for a deletion after the baton's LSN. The node itself refuses any deletion that comes later.
- **Rejected:** Sending the old baton again. A frozen holder would keep that waiting, and a restarted one has forgotten.
- **Attempt, undone:** The driver listed the commits between its two answers' LSNs. But an answer inside a transaction that writes has no LSN.
- **Limits:** A transaction that is ended during its very first request has no baton yet, and gets no mark. Its client is told, unless that answer or the next is lost too. A node of 0.7 neither leaves marks nor looks for them.
- **Test:** `test_what_an_operator_has_ended_stays_ended_after_a_fault`, `test_nothing_is_replayed_across_a_deletion`.
- **Cost:** A request and a read of the bucket for each replay. `--end` needs the bucket. Each leaves a small object.
