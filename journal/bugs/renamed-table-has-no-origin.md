# A table that was renamed into a feed's filter gave rows that looked like sales

**Found by** a reading of the code, by a model.

**How it showed.** All its rows came as inserts with no `origin`.

**Cause.** To that feed the table was new, and a new table is no migration.

**Fix.** A new table is a migration if its root was another table's, and it was left unwritten or its statement has the form that a rename gives.

**Test.** `a_table_that_is_renamed_into_the_wanted_ones_is_a_migration` in `crates/rows/tests/rows/writers.rs`.

**Cost.** A commit that drops an index, or a table that is not followed, and makes a table with a quoted name in its place, now counts as a migration.
