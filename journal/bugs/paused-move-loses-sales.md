# A script that copied rows, paused and deleted them lost the pause's sales

- **Found by:** an independent test of the shell, by a model.
- **How it showed:** `INSERT INTO kept SELECT * FROM sales` and `DELETE FROM sales` went in two requests, and a sale between them was in neither table.
- **Cause:** The shell's rule for rebuilds knew only `DROP` and `RENAME`.
- **Fix:** A `DELETE` shares its request with the copies that name its table, or is refused. One without a `WHERE` does so with all copies. The next copy after a `DELETE` begins another move, so a long script of moves still runs.
- **Tests:** `test_a_sale_during_a_pause_in_a_move_is_not_lost` and `test_a_long_script_of_moves_keeps_each_in_one_request`.
- **What it missed:** [Views, resets and columns](shell-misses-a-copy-through-a-view.md).
