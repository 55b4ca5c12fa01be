# A saved changeset got the code for "nothing was saved"

- **Found by:** an independent test of drivers and tools, by a model.
- **How it showed:** A put's connection closed, and the put landed later. Node's `applyChangeset` threw plain `SQLITE_IOERR`, and its row was then in the volume.
- **Cause:** An unknown outcome differs only in the extended part of its code. SQLite's session module passes on only the primary part, as it does to any program that has not turned extended codes on.
- **Fix:** At such a failure the extension turns extended codes on until its next lock, much as for a failing `VACUUM`. The manual now also warns of drivers that show only primary codes.
- **Test:** `crates/sqlite/tests/test_sqlite_changesets.py`.
- **Cost:** An error that comes before that next lock may have an extended code that the program has not asked for. A program that turns them on in that time has them turned off again.
