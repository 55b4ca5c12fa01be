# A rolled-back transaction's note went with the next commit

**Found by** an independent test of the clients, by a model.

**How it showed.** The log called a sale a refund.

**Cause.** The note was dropped if the connection was outside a transaction at a lock or an unlock. After a plain BEGIN it is inside at both.

**Fix.** A note ends when the write lock does. Without that lock, it takes a read lock on the temporary database, which ends with the transaction.

**Still open.** If the transaction never asks to write and a query outlasts it, no lock changes at all. A write lock on the temporary database would, but the pragma that takes one aborts
running queries. That case is expected to fail.

**Cost.** None measured.

**Test.** `crates/sqlite/tests/test_sqlite_notes.py`.
