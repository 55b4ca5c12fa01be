# Two ways in which a cursor still kept a connection in the past

- **Found by:** The property test of `fencepost.connect`.
- **How it showed:** Queries gave old rows of an attached volume, in a transaction that a write had begun. On Python 3.10, all queries gave old rows after a rollback, and blocks were refused.
- **Cause:** A write began its transaction without ending the snapshot of unfinished cursors. And after Python 3.10's `rollback` a cursor could keep its snapshot, but its rows could not be fetched.
- **Fix:** A write begins as a block does. The connection runs `ROLLBACK` as a statement, so cursors outlast it as they do from Python 3.11.
- **Test:** `python/tests/test_connect_random.py`. The second case shows only on Python 3.10.
- **Attempts and wrong guesses:** None.
- **Cost:** A round trip before such a write, while a cursor is unfinished.
