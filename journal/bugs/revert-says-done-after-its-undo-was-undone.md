# `revert` said `done` after its undo had been reverted

- **Found by:** an independent test of the rewritten `revert`, by a model.
- **How it showed:** An operator reverted a slip, then that undo, and then the slip again. The last run said `done` and exited with 0, while the wrong prices were live.
- **Cause:** What an undo had put back counted as back for ever.
- **Fix:** It follows each chain of undos to its first commit. Every second link stands for that commit again, in rows and in the header's numbers.
- **Test:** `test_a_change_is_undone_again_after_its_undo_was_undone`.
- **Cost:** None.
