# The sink wrote whole columns of nulls

- **Found by:** a trial with other programs' databases, by a model.
- **How it showed:** GeoPackage's `POINT` contains `INT`, and MySQL's `ENUM` contains `NUM`, so each value was null, and only in `rescued_after`. So were blobs in `TEXT` columns.
- **Cause:** A declared type overruled the values, as SQLite's affinity never does.
- **Fix:** A column whose first values are all blobs is `BLOB`. A later blob in `VARCHAR` is its hex digits, since readers cannot merge `BLOB` with another type.
  A numeric column becomes `VARCHAR` at a value that is no number, if it has had no number yet, or if its declared type is no plain name of a number.
- **Options:** Widening at every such value leaves no null at all, but one `'n/a'` among a million prices would end every sum over the folder. Judging by the first file alone misses a column that starts with NULLs, and files can have one row.
- **Test:** `test_values_that_their_declared_type_misdescribes_are_not_null`.
- **Cost:** An `INT` column whose very first value is `'n/a'` is `VARCHAR` for good, and sums over it need a cast.
- **Left:** Text or a blob among the numbers of an `INT` or untyped column is still null there, and exact in `rescued_after`. Files that are written keep their nulls.
- **Looked at again for 0.6:** No type of column serves both. As `BIGINT` or `DOUBLE` it cannot hold the word. With one file in which it is `VARCHAR`, DuckDB refuses `sum` over the folder, so every query written for 0.5 would fail from the first stray word on. No value is lost, so it stays, as [a known issue](../../docs/known-issues.md) with a test that is expected to fail.
