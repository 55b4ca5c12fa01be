# A write rested on a stale read of an attached volume

- **Found by:** An independent test of the fixes to Python, by a model.
- **How it showed:** A connection to one volume attached another and read a count of 10 there. Another till added 100. The first then wrote 9 with no error, by `executescript`, or by `execute` if its main volume was read-only.
- **Cause:** The guard read `data_version` only for `main`. It kept reads in six fields, and each of its last four patches had missed one.
- **Fix:** `_guard.py` holds one rule: the next write checks each read, and is refused if that is no longer true. A read is a set of facts, one for each volume that the query opens. A cursor carries its facts, and each fetch gives them to the connection again. The end of a transaction is observed, and no longer guessed from SQL's text.
- **Test:** `python/tests/test_connect_random.py` runs random programs against local files, beside a rival. It and the test of a script on an attached volume in `test_connect_paths.py` failed without the fix.
- **Attempts and wrong guesses:** Checking every volume at each write would refuse a till's sales whenever its attached price list changed. So an attached volume counts only for a write to it.
- **Cost:** A few pragmas for each statement, also inside a transaction, where they make no round trip. In one run on a database in memory, a query there took 29 µs in place of 15, and an update 16 in place of 12.
