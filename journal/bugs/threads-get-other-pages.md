# Threads in one Python transaction got each other's pages

**Found by** an independent test of SQL, by a model.

**How it showed.** `pool.map(tx.read, ...)` committed swapped pages in 2% of runs, and mostly raised or hung.

**Cause.** The session took the next answer for its own, with no lock.

**Fix.** One call at a time, and an answer counts only if it has the call's number.

**Cost.** None.

**Test.** `python/tests/test_sessions.py`.
