# A node that was cut off refused a statement, and the rest was saved

**Found by** a second reader of the fixes, a model, and then reproduced.

**How it showed.** Behind a balancer, libSQL's Python client got `STREAM_EXPIRED` for one statement from a node that reached neither the holder nor the bucket. It went on with the same baton, and its `COMMIT` saved the other statements.
A node that was still waiting for its bucket had the same effect, with `UNAVAILABLE`.

**Cause.** [The ban](refused-request-leaves-a-transaction-open.md) could fail or be late, and the answer was the same. The holder cannot tell that a request went missing, so only the client can carry that news.

**Fix.** Unless the holder or the ban confirms the end, the refusal gives the client a spent baton: its own with a mark in front, which needs no key. Nodes read that as an earlier baton of the same transaction, so it can only roll back.
A `COMMIT` with it is judged as any resend is. Clients take batons only from the status 200, so such a refusal has that status, with the error in every result.
A lone `CREATE`, `ALTER` or `DROP` in a transaction now counts as unable to commit, and so is refused in this way too.

**What the fix broke.** An independent test, by a model, found that a `ROLLBACK` with a spent baton said ok and never reached the transaction. That kept its turn, and a late `COMMIT` still saved it.
A rollback now goes to the holder with the real baton. If it cannot, it bans the commit, or else fails.
And the outside check took these refusals for answers, with errors that no fault excuses, when a teller met a starting or cut-off node. Its record showed that the nodes had answered as the manual says. It now knows them.

**Rejected.** `OUTCOME_UNKNOWN` for the refusal is true, but the half is still saved. [Later](serverless-driver-saves-half-a-sale.md), every refusal on a stream took this form.

**Test.** `test_sql_spent_batons.py`. Its ten cases with a `COMMIT` failed without the fix, and the two of a rollback without theirs.

**Cost.** A balancer does not retry such a refusal. A node that waits for its bucket reads up to 16 KiB of a SQL request before it refuses it. The path of a commit is unchanged.
