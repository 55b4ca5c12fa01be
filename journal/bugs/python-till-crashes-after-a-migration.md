# A Python till died of SIGSEGV after a change of the schema

- **Found by:** An independent check of a record of requests, by a model.
- **How it showed:** A till on `fencepost.connect` repeated a write with `RETURNING` while another client changed the schema. 38 of 40 tills died.
- **Cause:** The guard ran `EXPLAIN` on the statement, and Python kept that in its cache. SQLite never prepares an `EXPLAIN` again, so its program pointed into the freed schema. It could also name the wrong volumes.
- **Fix:** The extension prepares the statement afresh, reads what it locks, and finalizes it, all in `PRAGMA fencepost_effects`. See [the design](../python-connect.md#what-a-statement-does). `connect` refuses an extension that lacks the pragma.
- **Test:** `test_a_till_outlives_changes_of_the_schema` in `python/tests/test_connect_statements.py`. It has the C library overwrite freed memory, and failed without the fix.
- **Attempts and wrong guesses:** A text of its own for each `EXPLAIN` would also pass the cache, but Python demands the parameters, which a pattern had to replace.
- **Cost:** One more parse for a query outside a transaction and for a pragma; not measured. The package needs the extension of its own release.
