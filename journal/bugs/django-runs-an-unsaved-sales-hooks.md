# Django ran the hooks of a sale that was not saved

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** One `on_commit` hook raised. A time limit then hit the next sale's `COMMIT`. Sales 1 and 3 were saved, and 1, 2 and 3 were charged.
- **Cause:** The backend took Django's flag `run_commit_hooks_on_set_autocommit_on` for proof of a commit. Django clears it only once all hooks have returned.
- **Fix:** Each outermost `atomic` clears the flag as it begins.
- **Test:** `test_no_hook_runs_for_an_unsaved_sale_after_an_earlier_hook_has_failed`.
- **Cost:** None.
