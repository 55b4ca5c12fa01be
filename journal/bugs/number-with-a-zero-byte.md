# A number with a zero byte fell out of a plain index

- **Found by:** a probe of odd texts on seven builds of SQLite, by a model, for [the rule on conversions](../one-rule-for-conversions.md).
- **How it showed:** SQLite 3.40 stored `'5' || char(0)` in an indexed `REAL` column, as a C program does that binds a text with its terminator. The nodes' version updated another column of that row, and the row was then missing from the index.
- **Cause:** Up to 3.50 that is no number, and stays a text. For the nodes it is one. Any update applies each column's affinity again, but changes only the indexes of the columns that it sets.
- **Fix:** The extension refuses a commit that puts such a text into a numeric column, with or without an index, as one may come later. An import refuses it too, and `verify --records` names its table.
- **Not taken:** Watching each index on a number as one with rare values. Nearly every till would pay for that at each read.
- **Test:** `test_no_numeric_column_keeps_a_number_with_a_zero_byte`.
- **Cost:** A till goes through the records of the pages that it writes. One insert took 0.71 ms of its CPU, against 0.62 (one run of 500 each, debug build, a busy machine).
- **Limits:** An import and `verify` see only a record's first 64 fields, and only the part in its leaf.
