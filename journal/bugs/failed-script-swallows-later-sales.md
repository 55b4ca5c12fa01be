# After a failed script, later sales succeeded and were never saved

- **Found by:** a comparison of the drivers on Fencepost and on libSQL's own server, by a model.
- **How it showed:** A script of Turso's `compat` driver failed after its `BEGIN`, or at its `RELEASE`. The next 20 of 20 sales succeeded, and none was saved. libSQL's own server does the same.
- **Cause:** The script's transaction stayed open on the client's one stream. The program never knew of it, so its lone writes went into it.
- **Fix:** A script that fails inside a transaction which it began is rolled back. So is a batch or a cursor, if it also has that transaction's end. The stream then writes nothing until a `ROLLBACK` or a `BEGIN`.
- **Test:** `test_sql_failed_transactions.py`, for scripts, stored scripts, batches and cursors under both versions of the protocol, and with three real drivers.
- **Attempts and wrong guesses:**
  - A rollback alone is not enough. A program that handles the script's error and sends the rest of its sale would have that rest saved.
  - The first try asked whether the script had begun outside a transaction. That misses `COMMIT; BEGIN; ...`.
  - A batch cannot follow the scripts' rule. `@libsql/client` sends `BEGIN` in one batch with a program's first statement, whose error the program may handle.
  - After a refused request, a lone `BEGIN` does not end the failure, since a driver may send its own. After a statement's error it does: the driver has been told that the transaction is open, so the `BEGIN` is the program's.
  - That was not quite enough. The [model](../stream-machine.md) showed that a refusal in between can make a driver forget the transaction again, so such a refusal brings the stricter rule back.
- **Cost:** A program that mends a failed script's transaction and commits it gets an error. It can send its `BEGIN` apart.
