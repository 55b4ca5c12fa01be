# A column that was cut from a statement comes back unseen

**Found by** a review of earlier records, by a model.

**How it shows.** A writer removes a table's last column with `PRAGMA writable_schema`, and later adds a column. SQLite reads the old values in it, while the feed says that every row has the default.

**Cause.** The records keep their last field. `Layout::reshaped` assumes that none is longer than its statement.

**Attempt.** Without that assumption the copy is exact, but every `ADD COLUMN` reads its whole table, for each feed. That breaks the promise that the work depends on the commit's size, and `a_change_of_schema_gives_no_rows_and_reads_none_unless_sqlite_rewrote_them` with it. Only the records show the difference. It was undone, as the trigger needs a setting that is off by default.

**Refusing the pragma is no cure.** In the extension, a dump with a virtual table and SQLite's own recipe for changing a constraint need it. And a file that was cut elsewhere can be imported: SQLite's check calls it sound.

**Second attempt, kept.** When a table's statement changes, a feed reads its first 8 pages. If a record there is longer than the old statement, the table is compared whole. A cut leaves its values in all rows of that time, so this finds it
unless every row at the table's start is newer than the cut. The choice depends only on the two states, as a feed that resumes needs.

**The rest cannot be fixed in a feed at that price.** Two volumes can differ only in one long record, in any leaf, and take the same `ADD COLUMN`. A feed that starts there must read every leaf to tell them apart.

**Fix.** Refuse the result and not the pragma. A commit of the extension walks each table that is new or has lost columns, and fails at the first record with more fields than its statement (`dbfile::records`).
After `DROP COLUMN` or `CREATE TABLE` those pages are in the draft anyway. An import walks every table. The feed's look at 8 pages stays, for the history that earlier releases stored, and `verify --records` finds their cuts.

One transaction that adds a column, fills it and cuts it again leaves the statement as it was. A changed leaf does not tell its table, so once a connection has set `writable_schema`, each commit that changes both schema and rows walks every table.

**Not caught.** SQLite tells only the main database of that pragma, so this misses an attached volume unless the pragma names it. Nor is a commit of plain pages looked into. Both are [fixed since](cut-column-passes-unseen.md).

**Tests.** `tests/sqlites/test_records.py`, and for old history `a_column_that_was_cut_from_a_statement_comes_back_with_its_values` in `crates/rows/tests/rows/writers.rs`.
