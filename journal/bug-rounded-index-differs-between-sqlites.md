# An index on a rounded value is wrong for another SQLite

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A till with SQLite 3.40 missed rows in an index on `round(kg * price, 2)` that a node had made, and
could not delete them.

**Cause.** SQLite assumes that an indexed function never changes. Its versions round halves differently, and a volume is
shared by two of them.

**Fix.** In part. No commit of a node's SQL or of the extension may add an index that calls `round` with digits, or `printf` with a real format, also through a virtual column or a `UNIQUE` constraint. `migrate` asks before its first step.
One module, `dbfile::rounding`, finds them in the schema's pages. A call passes only if its places or its format are written out, as a second reader got past the first check with `printf(('%.2f'), a)`.

Imports are not refused, since an export of any release must load. So a volume may still have such an index. A node then looks at each statement's plan, and checks the table before the index is searched.
If the index is wrong for the node's SQLite, the statement fails with `SQLITE_CORRUPT_INDEX`.

Independent tests, by a model, found three more things. A check that stopped at 100 faults of another index passed this one, and now fails it.
An index on an added column such as `TEXT DEFAULT 0.00` differs between versions too, and now counts as one that rounds.
And the check makes a sound index useless once its table takes over 5 s to check, from about 3 million rows. The error now names the index. The check was kept, as without it the answer can be wrong:
nothing in a volume says which versions have written to an index. `test_a_sound_index_that_rounds_can_be_searched_however_long_its_check` is expected to fail.

**Still open.** A till may miss rows in such an index that another version has written to. And an index on the text of a real, such as `x || ''`, differs between versions too. Nothing in a schema tells that from `lower(name)`.

**Tests.** `test_sql_indexes.py`. `tests/commands/test_migration_scripts.py` has the cases for `migrate` and the extension, and an expected failure for the text of a real.

**Tried and left.** No version is the right one. If the extension replaced `round` by the node's, each index that a till
has made would be wrong instead, and a conversion to text is no function that could be replaced. SQLite has no way to keep an index up and hide it from its planner.
Checking every index on an expression as above would cost ordinary searches a pass over their table.

**Cost.** A dump that has such an index is refused, even where all clients use one SQLite. In an open transaction the refusal comes at `COMMIT`. A change of schema costs a pass over its statements.
On a shop that has such an index, a node keeps no prepared statements, and a transaction that searches the index first reads the whole table, within its 5 s.
