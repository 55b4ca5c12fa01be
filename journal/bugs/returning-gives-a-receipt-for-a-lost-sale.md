# `.get()` on `INSERT ... RETURNING` gave a receipt for a lost sale

**Found by** an independent test of the clients, by a model.

**How it showed.** better-sqlite3 returned the new row, with no error and nothing on standard error, and the sale was not saved.

**Cause.** SQLite returns such rows before it commits, and commits when the statement is reset. The driver drops the result of that call.

**Fix.** The extension prints the loss and keeps it. If no step of that statement has ended since, the driver dropped it, and the next transaction fails. `PRAGMA fencepost_confirm` gives it at once, and the manual's recipe for Node runs that. Python's cursor finishes a lone write before it gives a row. A blob's commit is kept likewise.

**A bare `.get()`** now throws. If the commit fails inside `sqlite3_reset`, on a thread that is running JavaScript, the extension throws through V8's public functions, which it finds by name. Where they are missing, nothing is thrown. It was run on Node 20 and 24. Beside nodes that were killed, 0 of 4,264 receipts were false.

The first version threw at any failed commit, and crashed Node when a statement was finalized by the garbage collector or at exit. So it looks for `sqlite3_reset` on the stack. On Node 24, the driver clears the exception when an `.iterate()` is left early. So the loss still fails the next statement too.

**No way through SQLite works.** The driver makes two calls, and ignores the second. So the commit would have to come, and be able to fail, within the first.

- SQLite calls no VFS between the last change and the first row.
- Its trace hook is called there, but cannot fail the step, and the changed pages that cursors still hold cannot be flushed. The progress hook could fail it, but better-sqlite3 is built without that.
- When the statement starts, `.get()` and `.all()` look the same. Refusing both would refuse Django's `create()`.
- Refusing a statement once it has been seen to end by a reset would also stop drivers that do check the reset, and would miss the first sale.
- Running the statement again at the reset may give another id than the one already returned.

**Still open: rows that are left early.** On Node 24.16, `node:sqlite` throws from `.get()`, `.run()` and an `.iterate()` that is left early. better-sqlite3 12.11 throws from the first two.
For the third it builds a result after the reset, and V8 clears the exception then. Python's plain `sqlite3` drops the code in `close`. The manual's recipe for Node now covers `.iterate()`.
No cure for all drivers exists, for the reasons above. Two more for this one were tried in code, and undone:

- Throwing from a V8 interrupt. The loop ended without an error, and the next `console.log` threw.
- Rejecting a promise as well. The loop still ended without an error, and Node then exited, also where the program had caught the error of a `.get()`.

On a local file whose commit meets a busy lock, Python and Node 20 and 24 all give the receipt and no error. So what is left is a line in the manual.

**Cost.** The extension knows six of V8's symbols, and uses them only after a commit has failed. A pragma after each transaction in the recipe, with no round trip.

**Test.** `test_get_gives_no_receipt_for_a_lost_sale` and the two after it in `crates/sqlite/tests/test_sqlite_node.py`, and the first three in `crates/sqlite/tests/test_sqlite_dropped_errors.py`.

## In 0.7: refused

The extension no longer calls V8. A lone write with `RETURNING` [is refused](../extension-rules.md#a-lone-write-with-returning-is-refused), which closes the open cases too. The tests are now `test_no_call_gives_a_receipt_for_a_lost_sale` and `test_each_receipt_is_of_a_saved_sale`.
