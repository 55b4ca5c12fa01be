# The rest of a sale committed alone after SQLite had rolled it back

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** In a transaction of `@libsql/client` or drizzle, a trigger said `RAISE(ROLLBACK)`, or a constraint had `ON CONFLICT ROLLBACK`. The statements after it each committed by themselves, so a payment was saved without its sale. The same program saves nothing in a file.
- **Cause:** That client speaks `v2` of the protocol, which cannot ask whether a transaction is open. It counts on the node.
- **Fix:** Under `v2` the stream then refuses writes and `COMMIT` until a `ROLLBACK`, as after a refused `BEGIN`. The refusal is the statement's own error, `SQLITE_ABORT_ROLLBACK`. An error of the whole request would hide the trigger's message, and have the program run the sale again for ever.
- **Test:** "nothing of a transaction is saved after SQLite has rolled it back" in `client.test.js`.
- **Cost:** A program under `v2` that goes on in the same stream must send `ROLLBACK` first. Under `v3` a client is told, and the stream acts as a file does.
- **Open:** A review found the same in `@tursodatabase/serverless/compat`, which speaks `v3`. That driver can see that the transaction has ended, and goes on all the same. `test_the_compat_driver_saves_no_rest_of_a_rolled_back_sale` is expected to fail.
  I built two guards. One for every stream stopped it, but also refused right programs that go on outside a transaction, and the shell's prompt. One that spared a client which asks let this driver through as well.
