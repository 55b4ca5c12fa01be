# `fencepost.connect` hid the failed commit of `executemany`, and of a dropped blob

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** While the bucket refused puts, a lone `executemany` with `RETURNING` succeeded, and so did `commit()` after a blob that was written and never closed. Nothing was saved.
- **Cause:** Both commit in a call whose code `sqlite3` drops. The extension keeps that failure, but neither method asked for it.
- **Fix:** Both now ask. From Python 3.12 the statement is still open at that point, so its rows are fetched into memory, as for `execute`.
- **The same elsewhere:** `close` asked before `sqlite3` closed the blobs that were still open, which commits them. It now closes them first.
- **Tests:** `python/tests/test_connect_dropped_errors.py`.
- **Attempt:** Ending the statement and then asking failed with `cached_statements=0`. It is then finalized, after which the extension takes the failure for told. Ending it inside a transaction lost the cursor's rows.
- **Cost:** A pragma for each `commit()` without a transaction, with no request to a node. From 3.12, such an `executemany` counts its row before that is fetched.
