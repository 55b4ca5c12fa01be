# Django dropped the news that a transaction's reads were lost

- **Found by:** An independent test of the Python connection, by a model.
- **How it showed:** In `transaction.atomic()`, a view saw a sale and raised its own exception. That sale's commit died with its node, and the view still answered "already sold".
- **Cause:** `rollback()` raised the loss. Django drops any error of a rollback, and closes the connection.
- **Fix:** `close()` raises that error again if it is called while a wrapper of it, of the same class name, is being handled. Django lets an error of `close` out, and has cleared its `on_commit` hooks by then.
  A program that catches the rollback's own error and closes hears only once. An exit such as Ctrl-C still gets out as it is.
- **Test:** `test_django_hears_of_the_loss_when_it_rolls_back`, which failed without the fix. It also holds that no hook runs.
- **Attempts and wrong guesses:** None. Confirming before rows are given would hold a busy volume to one commit for each put.
- **Cost:** The fix rests on how Django wraps errors, which the test holds.
- **Since:** Django [sees no unsaved commit](../unsaved-commits.md), so this fix and its test are gone. `test_django_sees_no_lost_commit` replaces them.
