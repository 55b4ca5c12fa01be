# A hang-up at `COMMIT` freed the locks before the commit was saved

- **Found by:** an independent test of SQL, by a model.
- **How it showed:** For 11 and 15 of 30 saved payments, the waiting till was told "unpaid" under `BEGIN IMMEDIATE`.
- **Cause:** The request's future owned the transaction. When that was dropped, its locks ended and no change was noted. A commit whose outcome was unknown ended in the same way.
- **Fix:** The future that sends a commit goes on as a task if it is dropped. After an unknown outcome, that task keeps the locks until the state of a later turn is saved.
- **Test:** `test_a_commit_on_its_way_keeps_its_rows_though_its_request_is_over`.
- **Cost:** One allocation for each commit. A task from the start would have put each commit behind all else that the node has ready.
