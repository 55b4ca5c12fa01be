# An index built aside had other values than its table

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** With a `STORED` column and a till on another SQLite, rows sold during the build were missing from the
index. A build also failed for a function or collation that only other columns needed.

**Cause.** The build repeated each row on a copy of the table with its full declaration, so its own SQLite worked out
generated columns and checked constraints again.

**Fix.** `aside/src/plain.rs` declares the copy's table anew, with stored columns as plain ones, no constraints, and
only the virtual columns that the index names.

**Test.** `tests/commands/test_index_builds.py`: `test_an_index_has_the_values_that_the_till_stored`.

**Cost.** Not measured; the copy has fewer indexes to keep.
