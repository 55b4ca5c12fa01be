# One malformed shop crashed `migrate`

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** The command aborted, and later shops were never migrated.

**Cause.** Any error with the words "no such table" was taken for a missing record, also one of the first query, whose
result was then read.

**Fix.** It is excused only if the first query has a result.

**Test.** `tests/commands/test_migration_scripts.py`: `test_a_shop_whose_schema_is_malformed_stops_no_other`.

**Cost.** None.
