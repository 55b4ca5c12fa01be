# A column named `""` broke the manual's query

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** DuckDB refused `after.*` for the whole table.
- **Cause:** It cannot take a member with an empty name out of a struct.
- **Fix:** The files call that column `(no name)`.
- **Test:** `test_a_column_may_have_no_name`.
- **Cost:** None.
