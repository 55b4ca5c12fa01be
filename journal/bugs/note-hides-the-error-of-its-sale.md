# In a busy shop, a note hid the error that had rolled its sale back

- **Found by:** the tester of refusals. 0.7.0 has it too.
- **How it showed:** One request had an `UPDATE OR ROLLBACK` that broke a `CHECK`, and then `fencepost_note`. The whole request failed with "needs a commit to go with", so the till never saw the constraint's error. Nothing was saved.
- **Cause:** After the rollback the note is outside a transaction. Such a note is refused unless its request has tried to write, which was judged by whether it held a turn. A concurrent transaction writes without one.
- **Fix:** A request that ends a concurrent writer on its snapshot drops its note, as one in a turn does. Dropping every note of a stream that is rolled back would instead lose one that a retry sends before its `BEGIN`.
- **Test:** `test_a_note_does_not_hide_the_error_that_rolled_its_sale_back`.
