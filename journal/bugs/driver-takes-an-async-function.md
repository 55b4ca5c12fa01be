# The DB-API driver's `transact` took an async function, and saved nothing

- **Found by:** an independent test of the Python driver, by a model, before its release.
- **How it showed:** `await db.transact(sell)` returned the function's value, and a generator gave its row's id. Neither sale was saved.
- **Cause:** Calling such a function runs none of it, so an empty transaction was committed. Its statements then began another, which nobody committed. [The other interfaces](async-transaction-saves-nothing.md) had been mended, and this one was written later.
- **Fix:** It raises `TypeError` and rolls back, by the same check as `fencepost.connect`.
- **Test:** `test_transact_refuses_a_function_whose_body_would_run_after_the_commit`.
- **Cost:** None.
