# `fencepost sql` lost a sale in the middle of a table's rebuild

- **Found by:** a review of the shell, by a model, by reading. Release 0.5 cuts its input in the same way.
- **How it showed:** A piped script copied a table, paused, and then dropped it, with no `BEGIN`. A sale in the pause was acknowledged and then lost. In a long file the same rebuild took up to four commits, or was refused halfway.
- **Cause:** A rebuild was kept in one request only within a piece of the input. A piece ended at 256 KiB, or wherever a pipe had no more.
- **Fix:** A piece that may end inside a rebuild grows up to 1 MiB, and waits 1 s for more. If a copy has had to go without its `DROP TABLE` all the same, the script stops before that statement.
- **Rejected:** Waiting for the end of the input would hang a program that reads each answer before it writes on. A `BEGIN` of the shell's own would turn the script's `PRAGMA foreign_keys` into nothing.
- **Tests:** `test_nor_where_a_long_script_is_cut` and `test_a_sale_during_a_long_pause_in_a_rebuild_is_not_lost`.
- **Cost:** On a pipe that stays open, a lone `CREATE TABLE`, `ALTER` or `DROP TABLE` runs 1 s later. A script that drops a table long after it has copied from it needs a `BEGIN`. The prompt is as before.
