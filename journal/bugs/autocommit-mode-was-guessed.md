# Python's `autocommit` mode was guessed wrongly

- **Found by:** An independent test of [the earlier fix](autocommit-off-ends-with-a-lost-commit.md), by a model.
- **How it showed:** After one failed commit, connections in other modes had all writes refused, and `BEGIN IMMEDIATE` too. Release 0.3 did not do that.
  And with `autocommit=False`, half a transaction was still saved if the first statement was a `SAVEPOINT`.
- **Cause:** The extension inferred the mode from the statements that a connection had kept. A script keeps none. `BEGIN IMMEDIATE` locks before SQLite says that a transaction is open.
- **Fix:** It reads the mode from the connection's object, and only after a failure. That also covers a mode that is set or left later.
  `fencepost.connect` now lets `autocommit=False` overrule `isolation_level=None`, as Python does.
- **Test:** `python/tests/test_connect_autocommit.py`.
- **Rejected:** Asking Python for the attribute needs its global lock, which can deadlock on a shared connection. Tracing Python's first `BEGIN` misses a later change of mode.
- **Cost:** As in the earlier entry.
