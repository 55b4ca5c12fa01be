# One picture took the shell to gigabytes

**Found by** a trial by the manual, by a model.

**How it showed.** 20,000 rows, one with a blob of 30 KB, took 2.4 GiB and printed 1.1 GiB of blanks.

**Cause.** Each cell was padded to its column's widest.

**Fix.** A cell of over 128 characters does not count towards its column's width.

**Cost.** The rest of such a line is out of line.

**Test.** `test_one_long_value_widens_no_other_line` in `tests/commands/test_sql_scripts.py`.
