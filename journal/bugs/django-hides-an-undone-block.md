# Django's `atomic()` ended well after an inner error had undone all of it

- **Found by:** a search for the earlier bug's kin, by a model.
- **How it showed:** An inner block caught the error of an `INSERT OR ROLLBACK`. The outer one ended with no exception, and had saved nothing.
- **Cause:** As in [the earlier bug](django-hides-a-lost-block.md), Django hides a failed `ROLLBACK TO`. Here the driver did not know that its transaction was over.
- **Fix:** When a savepoint is missing, the driver asks whether the transaction is still open. If not it has failed, and its commit raises.
- **Attempt, undone:** Failing the transaction at any missing savepoint. Django's own tests demand that error at once for a wrong name.
- **Test:** `test_a_block_that_an_inner_ones_error_has_ended_raises`.
- **Cost:** One more request after that error.
