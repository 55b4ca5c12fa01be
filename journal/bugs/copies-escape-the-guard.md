# A temporary table and a backup went past the guard against stale reads

- **Found by:** An independent test of the fixes to the Python client, by a model.
- **How it showed:** An update from a table that `CREATE TEMP TABLE ... AS SELECT` had filled overwrote another till's. A `backup()` beside an unfinished cursor lacked saved commits.
- **Cause:** Only queries counted as reads, and only `serialize` ended an old cursor's snapshot.
- **Fix:** Such a statement is remembered as a read, also in a script. A backup catches up first.
- **Test:** `python/tests/test_connect_scripts.py`: the tests of copies and of the backup.
- **Attempts and wrong guesses:** The first fix also remembered a copy inside a script's transaction, past its end, and a table of constants. A later test found the false refusals, and both now have tests.
- **Cost:** A block after such a copy is refused once if the volume has changed, as after any query.
