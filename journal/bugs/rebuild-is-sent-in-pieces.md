# `fencepost sql` lost a sale in the middle of a table's rebuild

- **Found by:** a review of the shell, by a model, by reading. Release 0.5 cuts its input in the same way.
- **How it showed:** A piped script copied a table, paused, and then dropped it, with no `BEGIN`. A sale in the pause was acknowledged and then lost. In a long file the same rebuild took up to four commits, or was refused halfway.
- **Cause:** A rebuild was kept in one request only within a piece of the input. A piece ended at 256 KiB, or wherever a pipe had no more.
- **Fix:** A piece that may end inside a rebuild grows up to 1 MiB. If a copy has had to go without its `DROP TABLE` all the same, the script stops before that statement.
- **A review of the fix,** by another model, found that its wait of 1 s for more input held back a steady pipe, and joined statements that a node refuses together. That wait is gone.
  It also refused a second rebuild of one table, and missed a copy by `WITH`, a swap inside a transaction, and a table named in `CREATE TABLE IF NOT EXISTS`.
- **Rejected:** Waiting for the end of the input would hang a program that reads each answer before it writes on. A `BEGIN` of the shell's own would turn the script's `PRAGMA foreign_keys` into nothing.
- **Tests:** `test_nor_where_a_long_script_is_cut` and `test_a_sale_during_a_pause_in_a_rebuild_is_not_lost`.
- **Cost:** A script that pauses, or has over 1 MiB, between copying a table and dropping it needs a `BEGIN`. The prompt is as before.
