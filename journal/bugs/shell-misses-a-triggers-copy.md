# The shell missed a copy that a trigger had made

- **Found by:** the project's own notes on [the shell's check of moves](paused-move-loses-sales.md).
- **How it showed:** `INSERT INTO days VALUES (2)` fired a trigger that copied `prices`. The script paused, a till sold, and `DELETE FROM prices` then lost the sale.
- **Cause:** The shell looked at triggers only for a statement with a `FROM` of its own, and then only at those of its own table.
- **Fix:** One walk lists the statements that triggers and cascades may run, and serves both copies and clearings. It now follows an upsert to the triggers on `UPDATE` too. A trigger's copy is noted before its clearing, so one that does a whole move may fire in every request.
- **A wrong first try:** Such a copy stopped the `DROP` of any table, as one of the script's own does. Many triggers look something up, so it now guards only the tables that the trigger reads.
- **Tests:** `test_nor_if_a_trigger_has_made_the_copy`, and `test_a_trigger_that_leaves_no_move_half_done_stops_no_script`.
- **Cost:** A script with two writes reads the schema once. A lone write still does not. A trigger that only looks a value up counts as a copy, as that lookup does in the script itself.
