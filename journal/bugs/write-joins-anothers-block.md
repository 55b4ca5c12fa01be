# A lone write was undone with a block that it was no part of

- **Found by:** reviews of Python's blocks, by a model.
- **How it showed:** With `isolation_level=None`, a write returned while a generator waited inside `with db:`, or another thread was in a block. It looked saved, and went with that block's rollback.
- **Cause:** The write joined the connection's open transaction.
- **Fix:** Where writes commit by themselves, one is refused unless the call that runs the block's `with` statement is on the caller's stack. A context manager that wraps the connection's counts as part of the statement that uses it. A bare `__enter__` has no statement.
- **Wrong guess:** We had written that no refusal can tell such a write from the block's own. The guesses of 0.6 decided what to save. This one only refuses, so a wrong one costs an error.
- **Tests:** `test_a_lone_write_is_refused_while_a_generator_waits`, the three after it, and `test_a_lone_write_is_refused_in_a_block_that_may_never_end`, which takes the place of an expected failure. Tests of a loop's write as part of the block now run only in the modes where it waits for `commit`.
- **Cost:** In those two modes, a fixture that yields inside a block cannot be written through.

## `transact` in an open transaction

`transact` took over a transaction that had not written yet. If a `SAVEPOINT` had begun that, the function's `RELEASE` saved half its work. It now refuses any transaction that the program has begun: `test_transact_takes_over_no_transaction`.
