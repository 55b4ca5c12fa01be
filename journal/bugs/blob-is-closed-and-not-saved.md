# A blob's `close` succeeded, and nothing was saved

- **Found by:** a reading of the project's own records, by a model, which then showed it with a node's restart.
- **How it showed:** A program with Python's plain `sqlite3` wrote a blob outside a transaction, closed it and ended. Its commit had failed, and no call raised.
- **Cause:** Such a blob commits in `sqlite3_blob_close`, whose code the driver drops. The extension could only fail the next statement.
- **Fix:** As for a lone `RETURNING`, the write lock is refused, so the blob does not open. A program that will ask after each `close` says so by `PRAGMA fencepost_confirms_blobs`, and `fencepost.connect` does.
- **Test:** `test_a_blob_is_written_only_in_a_transaction`.
- **Cost:** A program in C that checked the code of `close` was sound, and must now add a transaction or the pragma.
