# A pause for the card terminal let a second till in

- **Found by:** it was a known issue, which an independent test, by a model, reproduced.
- **How it showed:** A till read "unpaid" under `BEGIN IMMEDIATE`, and paused for 1.5 s. A second was told the same, for 9 of 9 orders: in quiet shops, in busy ones, and under a mutex row.
- **Cause:** A silent client lost its locks after 0.5 s, unless the shop had [learnt to wait for it](../patience.md). It was not told so before its `COMMIT`.
- **Fix:** A writer keeps its locks for a fixed 5 s from its first one. One that is then put out of `BEGIN IMMEDIATE` gets `SQLITE_BUSY` at its next request. The learning is gone.
- **Test:** `test_a_silent_writer_keeps_its_locks_for_five_seconds_and_no_longer`.
- **Cost:** A dead till stops those who need its locks for 5 s, and not 0.5 s. A program that inserts through a second connection, inside a transaction that has inserted, now waits for itself, as on SQLite. [The decision](../exact-locks.md) has the figures.
