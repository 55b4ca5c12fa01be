# `revert` missed commits behind retention, a restore or a fork

- **Found by:** a review, and an independent test of open leads, by a model.
- **How it showed:** It undid the second half of a push whose first had expired, and said `reverted`. It said `done` after a restore had brought the push back, and `none` for a fork that was made after it.
- **Cause:** It searched only the volume's own log, and an undo's id stayed used whatever became of the undo.
- **Fix:** It searches the history that has led to the present state: back over each restore, and on into a fork's parent. If a part cannot be read it asks for `--since`, unless it has found a migration's commit, of which there is only one.
- **Test:** Those in `test_revert_history.py` from `test_a_change_that_a_restore_has_brought_back_is_undone_again` to `test_half_a_change_is_undone_only_with_since_but_a_migration_is_whole`.
- **Cost:** Under retention, a note that is not a script's needs `--since`.
