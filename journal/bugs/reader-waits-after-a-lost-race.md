# A reader waited for writers after a lost race

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A connection got `SQLITE_BUSY_SNAPSHOT` and rolled back. Its next lone `SELECT` waited out another's transaction of 10 s.
- **Cause:** The transaction after a lost race queued for a short turn before its first read, with no limit, in case it was the next try.
- **Fix:** A lone query does so only after two lost races in a row. Any such wait ends after 0.5 s. That doubles with each further lost race, up to 16 s, so a transaction that keeps trying still gets through a long queue.
- **Test:** `test_a_reader_that_has_lost_a_race_does_not_wait_out_a_writer` in `crates/sqlite/tests/test_sqlite_waiting.py`, which failed without the fix.
- **Attempts and wrong guesses:** A reader's `BEGIN; SELECT` makes the same calls as the next try's, so that short wait stays, and the manual names it. [Without the turn](../sqlite.md), nearly every try on a busy volume fails.
- **Cost:** Behind a queue of over 0.5 s, a deferred transaction needs more tries.
