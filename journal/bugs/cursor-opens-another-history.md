# A `Cursor` opened a state of another history

- **Found by:** an independent test of the Python driver, by a model, as a lead.
- **How it showed:** After a bucket was put back, `fencepost.connect(lsn=cursor)` read the new history's state at that LSN. So did `Client.snapshot` and `Client.diff`.
- **Cause:** A `Cursor` is an integer, and these passed on only that.
- **Fix:** The extension's URI takes `checksum` beside `lsn`, and `sqlite_uri` passes it. `snapshot` and `diff` raise `Diverged`.
- **Tests:** `test_a_cursor_opens_no_database_of_another_history` and `test_the_library_goes_on_only_from_states_that_were_kept`.
- **Cost:** `diff` asks for one more state for each `Cursor`.
