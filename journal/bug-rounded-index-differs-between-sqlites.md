# An index on a rounded value is wrong for another SQLite

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A till with SQLite 3.40 missed rows in an index on `round(kg * price, 2)` that a node had made, and
could not delete them.

**Cause.** SQLite assumes that an indexed function never changes. Its versions round halves differently, and a volume is
shared by two of them.

**Fix.** In part. `migrate` refuses an index that calls `round` with digits, or `printf` with a real format. One that is
made by other SQL, or that turns a real into text, is still open.

**Test.** `tests/commands/test_migration_scripts.py`: the cases with `round` and `printf`, and an expected failure for
the rest.

**Tried and left.** No version is the right one. If the extension replaced `round` by the node's, each index that a till
has made would be wrong instead, and a conversion to text is no function that could be replaced. A node that refused
such SQL would also refuse dumps and rebuilds of tables that work.

**Cost.** A chain whose clients all use one SQLite must make such an index by `fencepost sql`.
