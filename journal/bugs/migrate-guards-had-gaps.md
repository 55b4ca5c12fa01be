# The new guards of `migrate` had gaps, and two broke sound scripts

**Found by** a test of those fixes, by a model.

| how it showed | cause | fix |
|---|---|---|
| `2024_03_15b_c` ran before all of March. The last release was right. | A number before a letter was left out of its version. | Names sort by their characters again, but for numbers, `__` and a dot between numbers. |
| A rebuild between `defer_foreign_keys = on` and `off` failed. The last release ran it. | The `off` was left out, and SQLite's count of violations never forgets a `DROP TABLE`. | After a drop, the `off` stays, behind a real `foreign_key_check`. |
| `-- Down` and `x-down.sql` were run, and deleted rows. | Only some tools' forms were known. | These are refused beside their `up` twin. |
| An index on a virtual column that rounds was built, and an older till missed rows. | Only the index's own text was read. | The table's virtual columns are followed, from the shop's schema and the script. |

**Test.** `tests/commands/test_migration_scripts.py`.

**Cost.** One more read for a script with an index. Such a rebuild fails on a shop that had orphans before. A column or table that the same script renames is not followed.
