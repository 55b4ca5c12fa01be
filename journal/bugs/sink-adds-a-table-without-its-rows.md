# A table that was added to a sink lacked its older rows

- **Found by:** a review of the manual's warnings, by a model.
- **How it showed:** After `--table stock` and then `--table stock,sales`, the manual's sum gave 1 of 101 pence, with no warning.
- **Cause:** The checkpoint did not record which tables its cursors stood for.
- **Fix:** It records them. When they grow, each volume with a cursor is marked incomplete, and gets a snapshot of the added tables *at that cursor*. One step commits the rows and clears the mark.
- **Options:** A refusal is simpler, but a new target rewrites every table. A snapshot at the head would need a cursor for each table. At the volume's cursor, the one feed simply goes on.
- **A snapshot that fails:** A feed of a prefix cannot leave a volume out, so the volume goes on without the added tables' rows, and the next start tries at the later cursor.
  A step says whether it left them out, and counts only if the mark agrees, so two workers cannot write a snapshot twice, or move past one without its table.
- **The same kind:** A table that was dropped from `--table` and comes back has a gap, and a snapshot would count its old rows twice. That is refused. A sink stops when another changes the tables, and a worker may not drop one,
  or an old worker that a supervisor restarts would make such a gap.
- **Wrong guess:** That an incomplete volume never waits. It does at a commit that changes an unreadable row of the added table, as it would have if the table had always been taken.
- **Test:** `tests/test_sink_tables.py`, and `a_volume_gets_one_snapshot_of_an_added_table_and_then_all_its_rows`.
- **Cost:** The snapshots come before any new commit of that sink. Without `--table` they carry every table, and the sink drops those that it has.
- **A checkpoint of 0.4** names no tables, so those without files get a snapshot. At first a sink without `--table` assumed that it had taken all, which gave a sum of -9 for 91 after widening.
  If it did take all, the snapshot adds nothing, and costs one read of each shop. A refusal would have stopped every such sink, and needed a new option.
- **Left:** In a target from before 0.4 whose files were moved away, nothing shows the tables, so they count as unchanged. The sink warns of those files at each start.
