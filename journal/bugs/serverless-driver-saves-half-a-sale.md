# Turso's serverless drivers saved half a sale, and could not tell errors apart

**Found by** a model that ran outside clients against 0.4: two tills made 189 sales of 100 items.

**Cause.** A failure of a whole request had an HTTP status, and the node counted on the client to keep its baton and roll back. Turso's protocol has clients drop the stream at any status but 200.
So a statement that was already queued went without a baton, and committed by itself. Their `batch()` in JavaScript also shows nothing of such an answer but its status.

**The whole kind.** A request with a baton could be refused in four places: by a node that is starting, at the gate (TLS, token), before it is decoded (volume, size, JSON, memory), and by its run, here or on another node.
All now end in `Outline::refuse`. The gate used to drop the body, and so could not know the baton. It now leaves it.

| which refusals get the status 200 | why not |
|---|---|
| Those with a baton | The first batch of a connection has none, and could still not tell `ALREADY_SAVED` from `INVALID`. |
| All | Balancers, metrics and one-shot clients lose 401, 429 and 503, and gain nothing. |
| **Those with a baton, or that do not close their stream** | Chosen. Turso's drivers never close in the same request. `@libsql/client` outside a transaction, `migrate` and the benchmark always do. |

**Which baton goes back.** If the transaction is known to have ended, the same one, which is what libSQL's Python client always kept. Otherwise a [spent one](cut-off-node-leaves-a-transaction-open.md).
Always sending a spent one would be less code, but its `ROLLBACK` must ban the commit when the holder is dead, and so fails during the takeover.
A baton of another store, or of a stream with only stored SQL, gets the status and no baton. It has no transaction to protect, and would fail its connection for ever.

**What the drivers' source showed besides.**

- JavaScript rolls back with a `sequence`, and Python with a cursor whose last step asks whether a transaction is open. Neither counted as a rollback, so the stream could never have gone on.
- `transaction()` raises the error of its `ROLLBACK` in the place of the `COMMIT`'s. An `UNAVAILABLE` there would turn "unknown" into "not saved". So the baton of an `OUTCOME_UNKNOWN` is marked, and a later refusal repeats that code.
  That baton is spent too, which ends the old caveat that a `COMMIT` after an unknown statement could save the rest.
- Python shows only the message, so that ends with the code.
- A cursor's `error` line was the first try. libSQL's Python client takes its object for a malformed string. One `step_error` alone would make Turso's Python driver believe that a transaction is open. So each step gets one.

**What a model that tested the fix found.**

- The refusal of a stream's first request had no baton. The shell of 0.4 takes that for a stranger's answer, and exited with "unknown" for a token that only reads. It now has a new stream's baton.
- If the bucket is out for both a `COMMIT` and its `ROLLBACK`, the deprecated `transaction()` never rolls back again, and its connection fails until the program does. That was left, and is [fixed since](refused-rollback-stops-a-connection.md).
  A free baton after a refused rollback would let Python's drivers, which still believe in their transaction, commit each later statement alone.
  Taking `BEGIN` for a rollback would put the rest of one sale into another's transaction on a shared connection.

**Out of reach.** After a broken connection or a proxy's own error, these drivers drop the baton too, and no node is asked. The manual says to await each statement.

**Test.** `test_sql_serverless.py`, with both real drivers.

**Cost.** A balancer does not retry these refusals. A request without a valid token has up to 16 KiB of its body kept, for 2 s at most. The path of a commit is unchanged.

Broken connections have [a later entry](commit-after-a-request-that-broke-off.md), and so has [the baton of a refused first request](refused-begin-lets-the-rest-commit.md).
