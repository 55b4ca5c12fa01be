# An index on a rounded value is wrong for another SQLite

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A till with SQLite 3.40 missed rows in an index on `round(kg * price, 2)` that a node had made, and
could not delete them.

**Cause.** SQLite assumes that an indexed function never changes. Its versions round halves differently, and a volume is
shared by two of them.

**Fix.** Release 0.4 refused new indexes that call `round` or `printf`. That list could not be completed: `x || ''` missed 1,522 of 10,000 rows, `julianday` 5, and an imported `round` 1,176.
Now [only listed expressions are shared](../two-sqlites.md), and any other index belongs to the nodes. The same entry covers defaults such as `TEXT DEFAULT 1.50`.

**Tried and undone.** A node read each statement's plan, and checked the table before such an index was searched. Independent tests, by a model, showed that this was worse than the bug.
Reading the plan set `changes()` to 0 and ended a deferral of foreign keys, so confirmed sales lacked rows. And from about 3 million rows the check took over 5 s, so a table with a sound index could not be used.
The first could be mended. The second could not: nothing in a volume says which versions have written to an index, so a verdict holds only until the next commit.

**Tests.** `tests/sqlites/test_indexes_of_nodes.py`, `test_listed_expressions.py` and `test_records.py`.

**Tried and left.** No version is the right one. If the extension replaced `round` by the node's, each index that a till
has made would be wrong instead, and a conversion to text is no function that could be replaced. SQLite has no way to keep an index up and hide it from its planner.
