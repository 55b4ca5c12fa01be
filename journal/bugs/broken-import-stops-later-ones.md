# After a broken upload, every `import_file` failed

- **Found by:** An independent test of the clients, by a model.
- **How it showed:** A connection broke during an import. Some time later, every import of the process raised `ValueError: I/O operation on closed file`.
- **Cause:** The upload's generator was left with its file open. The collector closed the file first, and the generator then put it among the descriptors that are kept.
- **Fix:** No file is open between two blocks, and [none is kept](python-import-drops-locks.md).
- **Test:** `test_an_import_that_breaks_leaves_no_file_for_the_collector_to_close` in `tests/commands/test_live_files.py`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
