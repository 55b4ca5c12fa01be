# A `VACUUM` that lost its turn gave `SQLITE_BUSY`

**Found by** an earlier outside check. The manual and that check had been changed to allow it.

**Cause.** `VACUUM` passes on what `sqlite3_step` returns for its own statements, which is the primary code unless extended codes are on.

**Fix.** The extension turns them on as it fails there, and off again when SQLite releases the lock, which is before the application's call returns. The manual's promise and the strict check are back.

**Wrong guess.** That turning them on must change the codes that the application sees.

**Test.** `test_sqlite_vacuum_codes.py`. **Cost.** None.
