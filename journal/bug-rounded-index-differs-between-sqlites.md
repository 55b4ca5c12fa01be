# An index on a rounded value is wrong for another SQLite

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A till with SQLite 3.40 missed rows in an index on `round(kg * price, 2)` that a node had made, and
could not delete them.

**Cause.** SQLite assumes that an indexed function never changes. Its versions round halves differently, and a volume is
shared by two of them.

**Fix.** In part. `migrate` and a node's SQL refuse an index that calls `round` with digits, or `printf` with a real format, also through a virtual column or a `UNIQUE` constraint.
One that a till makes through the extension, that is imported, or that turns a real into text, is still open.

An independent test, by a model, found two faults in the node's check, and both are fixed. A text or a function was taken for a column of that name.
And a kept `IF NOT EXISTS` that had once done nothing was not checked when SQLite compiled it again.

**Tests.** `test_sql_indexes.py`. `tests/commands/test_migration_scripts.py` has the cases with `round` and `printf`, and an expected failure for a till's index.

**Tried and left.** No version is the right one. If the extension replaced `round` by the node's, each index that a till
has made would be wrong instead, and a conversion to text is no function that could be replaced.

**Cost.** A dump or a rebuild that has such an index is refused over HTTP, even where all clients use one SQLite. Each new index costs a look at the schema.
