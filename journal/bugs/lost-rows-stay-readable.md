# Rows of a lost commit stayed readable

**Found by** an independent test of the clients, by a model.

**How it showed.** With a cursor open, queries after a rollback returned an order that was never saved. And a COMMIT that failed kept such rows in an in-memory database.

**Cause.** SQLite goes on from its cache while it keeps the read lock. A turn that changed nothing was confirmed only after earlier databases had committed.

**Fix.** A turn that ends on a lost state interrupts the statements that outlast it. An attached volume with no changed page waits for its tip before any database commits.

**Cost.** That wait is one put, inside the turn.

**Test.** The first two in `crates/sqlite/tests/test_sqlite_lost_tips.py`.
