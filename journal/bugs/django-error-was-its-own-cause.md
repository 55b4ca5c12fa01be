# The error that Django got for lost reads was its own cause

- **Found by:** A review of [the fix for Django](django-drops-a-failed-rollback.md), by a model.
- **How it showed:** An `atomic()` block raised after its reads were lost. `database is locked` came out, as it should. But its traceback lacked the program's own exception, and its chain of causes had no end.
- **Cause:** `close()` raised the rollback's error again while Django's wrapper of it was being handled. Python then made that wrapper the error's context.
- **Fix:** It raises a copy.
- **Test:** `test_django_hears_of_the_loss_when_it_rolls_back` follows the chain to its end, and failed before the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** None.
- **Since:** Django [sees no unsaved commit](../unsaved-commits.md), so this fix and its test are gone. `test_django_sees_no_lost_commit` replaces them.
