# The rest of a sale committed alone after SQLite had rolled it back

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** In a transaction of `@libsql/client` or drizzle, a trigger said `RAISE(ROLLBACK)`, or a constraint had `ON CONFLICT ROLLBACK`. The statements after it each committed by themselves, so a payment was saved without its sale. The same program saves nothing in a file.
- **Cause:** That client speaks `v2` of the protocol, which cannot ask whether a transaction is open. It counts on the node.
- **Fix:** Under `v2` the stream then refuses writes and `COMMIT` until a `ROLLBACK`, as after a refused `BEGIN`. The refusal is the statement's own error, `SQLITE_ABORT_ROLLBACK`. An error of the whole request would hide the trigger's message, and have the program run the sale again for ever.
- **Test:** "nothing of a transaction is saved after SQLite has rolled it back" in `client.test.js`.
- **Cost:** A program that goes on in the same stream must send `ROLLBACK` or `BEGIN` first.
- **Under `v3`:** A review found the same in `@tursodatabase/serverless/compat`. That driver can see that the transaction has ended, and goes on all the same. Release 0.6 left it open.
  A guard for every stream also refuses right programs that go on outside a transaction, and one that spared a client which asks let this driver through.
  Release 0.7 has the guard for every stream, since a loud error in a right program costs less than half a sale. `test_the_compat_driver_saves_no_rest_of_a_rolled_back_sale` was an expected failure, and passes.
  The shell's prompt now shows the node's refusal in this case, and no longer its own.
