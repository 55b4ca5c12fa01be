# `fencepost sql` lost a sale in the middle of a table's rebuild

- **Found by:** a review of the shell, by a model, by reading. Release 0.5 cuts its input in the same way.
- **How it showed:** A piped script copied a table, paused, and then dropped it, with no `BEGIN`. A sale in the pause was acknowledged and then lost. In a long file the same rebuild took up to four commits, or was refused halfway.
- **Cause:** A rebuild was kept in one request only within a piece of the input. A piece ended at 256 KiB, or wherever a pipe had no more.
- **Fix:** A piece that may end inside a rebuild grows up to 1 MiB. If a copy has had to go without its `DROP TABLE` all the same, the script stops before that statement.
- **A review of the fix,** by another model, found that its wait of 1 s for more input held back a steady pipe, and joined statements that a node refuses together. That wait is gone.
  It also refused a second rebuild of one table, and missed a copy by `WITH`, a swap inside a transaction, and a table named in `CREATE TABLE IF NOT EXISTS`.
- **A second gap,** found by an independent test of the operator's tools, by a model: EF Core's scripts copy in one transaction and drop in the next. A node refuses that as one request, and the shell then sent it again in smaller ones, so sales in between were lost with exit code 0. Release 0.5 refused the script, so this was our regression.
  A copy into an older table, and a swap by renaming, had the same gap. Now every `DROP TABLE` or `RENAME TO` is tied to the statement that copied from that table, in a transaction or not, and no request ends between them. If the node refuses that request, the script stops, and the message says to use one transaction.
  My first version refused only the last `DROP` of a swap, which left the sales in the renamed table. `migrate`'s advice to make two scripts now says to keep the copy and the `DROP` in one. It cannot check that, as a folder may hold a copy and, weeks later, its `DROP`.
- **A review of that,** by another model, lost sales where a later `INSERT` read the table again, and where the script had made the table anew before. It also found scripts refused in which only a column had the dropped name, or a table was only renamed. I then guessed at the `DROP` which copy was the real one, and the next review showed that guess wrong both ways. Now the shell keeps all copies from the tables of a `FROM` clause, and waits for the `RENAME` to tell. It then takes back the `DROP`, which is not sent yet.
  A fourth review found that it forgot a copy which was renamed or copied on, and parted a last `DROP` without a semicolon from its copy. Both are mended. If a script copies a table, pauses, renames it away and fills a new one of that name from the copy, only its last `DROP` is refused, and the pause's sales are left in the renamed table. A fifth found a whole rebuild refused after an earlier read, if it began by renaming. That is mended too. Each of these reviews found a new shape, as the shell goes by the words of statements, so others may remain. A rebuild in one transaction needs none of this.
  By reading, a pause between the `DROP` and the `RENAME` outside a transaction leaves only the first check, that the table's last read was in the same request.
  A table that is named in `CREATE TABLE IF NOT EXISTS` or `DROP TABLE IF EXISTS`, copied and dropped still needs one transaction, as tills may be writing to it.
- **A last statement without a semicolon** went in a request of its own, which a test of the clients found. It now stays with a rebuild or a note before it. Joining every such statement changed the LSNs of the README's example, as CI showed.
- **In 0.7 one rule replaced the tracing,** and closed that last shape: a `DROP TABLE` or `RENAME TO` shares its request with every earlier copy of rows, or is refused. It does not matter which tables they name.
  The first proposal was a flag that any `DROP` clears. That loses sales if a script drops a scratch table after its copy, so a copy stops counting only when the one table that it plainly read is dropped.
  Copies by `UPDATE` and through a view, which the tracing missed, now count too. The price is that harmless scripts are refused, such as one that fills a table of totals, pauses, and drops another. Seven such cases of `test_a_rebuild_that_can_lose_no_sale_may_pause` lost their point, and `test_after_any_copy_a_drop_needs_one_transaction` shows that `BEGIN` mends their kind.
- **Rejected:** Waiting for the end of the input would hang a program that reads each answer before it writes on. A `BEGIN` of the shell's own would turn the script's `PRAGMA foreign_keys` into nothing.
- **Tests:** `test_a_table_that_is_made_anew_from_a_stale_copy_keeps_its_sales`, `test_nor_where_a_long_script_is_cut`, `test_a_sale_during_a_pause_in_a_rebuild_is_not_lost`, `test_nor_in_other_shapes_of_a_rebuild`, `test_nor_is_a_copy_parted_from_its_drop_after_a_refusal` and `test_a_last_statement_without_a_semicolon_shares_the_request`.
- **Cost:** A script that pauses, or has over 1 MiB, between copying a table and dropping it needs a `BEGIN`, and EF Core's need one around the whole rebuild. The prompt is as before.
