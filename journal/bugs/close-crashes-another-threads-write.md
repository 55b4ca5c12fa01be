# Python crashed when a thread closed a shared connection

- **Found by:** random programs on 0.6, written by a model, in a search for an unexplained segmentation fault.
- **How it showed:** SIGSEGV in `sqlite3_last_insert_rowid`, called by Python's `execute`, while another thread closed the connection.
- **Cause:** Python's `sqlite3` clears its pointer in `close`, and uses it after a step without looking again. Python 3.11 and 3.12 both crash so on a local file, with no extension. A commit to a volume makes the step much longer.
- **Fix:** In `fencepost.connect`, `close` waits for the connection's lock, which `executemany` now holds too. Plain `sqlite3` still crashes, as on a file.
- **Test:** `test_a_close_beside_another_threads_write_crashes_nothing`.
