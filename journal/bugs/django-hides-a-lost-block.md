# Django's `atomic` returned well from a sale that was rolled back

- **Found by:** an independent test of the Python driver, by a model, before its release.
- **How it showed:** Under kills and pauses, four of about 1,740 sales raised `TransactionManagementError`. Each had caught an `IntegrityError` around an inner `atomic`, as Django's manual advises. Where that was the block's last statement, nothing was raised and nothing was saved. A conflict was enough to show it.
- **Cause:** Any statement can find that its transaction is lost, and so can the `ROLLBACK TO` or `RELEASE` that ends an inner block. Django hides that error, and marks the outer block for a rollback, which raises nothing.
- **Fix:** If the transaction has failed, the backend does not raise from those two statements. Django then goes on, and the next statement or the commit raises an `OperationalError` with the usual cause.
- **Rejected:** Raising from the outer block's rollback. Django hides that error too.
- **Test:** `test_a_block_that_is_lost_while_an_inner_one_is_undone_raises`.
- **Cost:** Code after the inner block runs until its next statement.
- **What is left:** If an error ends the transaction by SQLite's own rules, as `RAISE(ROLLBACK)` does, and a program catches it around an inner block, the outer one still ends quietly. Django's own backend does the same on a file.
