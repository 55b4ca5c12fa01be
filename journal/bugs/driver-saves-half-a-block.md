# The DB-API driver saved half a block

**Found by.** An independent test of the Python driver, by a model.

**How it showed.** With `autocommit`, statements after a `commit()` or `rollback()` inside `with db:` or `transact` were saved one by one, although the block then raised.
On a shared connection, another thread's `rollback()` dropped the first half of a block, which then returned well. Its `commit()` saved the first half of one that failed.

**Cause.** The connection knew only whether a transaction was open, and not whether a block was, or whose. `fencepost.connect` had had the same bugs, and its fixes were not carried over.

**Fix.** The connection remembers its block, and that block's thread and task. Calls from any other raise. After `commit()` or `rollback()`, a `with` block goes on in a new transaction, and `transact` refuses both before they act.
Outside a block any thread may go on with a transaction, since pools and web frameworks pass connections between threads.

**Test.** `python/tests/test_dbapi_blocks.py`.

**Cost.** A look at the current thread for each call in a block. A signal's handler that raises just before a `with` block's end leaves that block open until the connection is closed, and the next block raises.
