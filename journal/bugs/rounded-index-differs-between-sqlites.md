# An index on a rounded value is wrong for another SQLite

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A till with SQLite 3.40 missed rows in an index on `round(kg * price, 2)` that a node had made, and
could not delete them.

**Cause.** SQLite assumes that an indexed function never changes. Its versions round halves differently, and a volume is
shared by two of them.

**Fix.** In part. No commit of a node's SQL or of the extension may add an index that calls `round` with digits, or `printf` with a real format, also through a virtual column or a `UNIQUE` constraint. `migrate` asks before its first step.
One module, `dbfile::rounding`, finds them in the schema's pages. A call passes only if its places or its format are written out, as a second reader got past the first check with `printf(('%.2f'), a)`.

An index on an added column such as `TEXT DEFAULT 0.00` differs between versions too, and counts as one that rounds.

Imports are not refused, since an export of any release must load. Nor is a backup or `VACUUM INTO` with a volume as its target.
A commit is refused only if it leaves more such indexes than it found, and a table's constraints count as one. Telling a new one by its name or root page refused a table's rebuild, as an independent test, by a model, found.
So one may be swapped for another in one transaction.

**Still open.** A node or a till may miss rows in such an index that a volume already has, if another version has written to it. And an index on the text of a real, such as `x || ''`, differs between versions too. Nothing in a schema tells that from `lower(name)`.

**Tried and undone.** A node read each statement's plan, and checked the table before such an index was searched. Independent tests, by a model, showed that this was worse than the bug.
Reading the plan set `changes()` to 0 and ended a deferral of foreign keys, so confirmed sales lacked rows. And from about 3 million rows the check took over 5 s, so a table with a sound index could not be used.
The first could be mended. The second could not: nothing in a volume says which versions have written to an index, so a verdict holds only until the next commit.

**Tests.** `test_sql_indexes.py`, with an expected failure for an imported index. `tests/commands/test_migration_scripts.py` has the cases for `migrate` and the extension, and an expected failure for the text of a real.

**Tried and left.** No version is the right one. If the extension replaced `round` by the node's, each index that a till
has made would be wrong instead, and a conversion to text is no function that could be replaced. SQLite has no way to keep an index up and hide it from its planner.

**Cost.** A dump that has such an index is refused, even where all clients use one SQLite. In an open transaction the refusal comes at `COMMIT`. A change of schema costs a pass over its statements.
