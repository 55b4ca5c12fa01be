# A wider column rounded the integers of older files

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** One shop declared a column `NUMERIC`. DuckDB then rounded another shop's 64-bit codes, and pyarrow refused the table.
- **Cause:** `DOUBLE` counted as wider than `BIGINT`, and readers cast older files to the newest type.
- **Fix:** The checkpoint notes that a column has had an integer past 2^53. It then stays `BIGINT`, or becomes `VARCHAR` at its first fraction.
- **Test:** `test_no_later_file_rounds_an_integer`.
- **Not chosen:** Rescuing every long integer: the column itself would still be rounded, and pyarrow would still fail.
- **Cost:** A new field in `checkpoint.json`. Files of earlier releases are [read once](old-sink-target-gives-wrong-sums.md).
