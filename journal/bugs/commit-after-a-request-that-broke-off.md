# A `COMMIT` saved a transaction without a request that had broken off

**Found by** a model that read the manual for bugs that stood there as limits.

**How it showed.** A statement's request stalls halfway. Its client gives up on it, and sends `COMMIT` with the same baton. The transaction is saved without that statement.

**Cause.** A baton was used up only when its request reached the holder. A request that had run was safe, then, and so was one whose connection closed inside its body.
One that stalled was not. By reading, nor was one whose connection broke while a node was passing it on.

**Fix.** `http/sql/unanswered.rs`. A node ends the transaction if it drops a request unanswered, or gets a baton again while an earlier request with it is still arriving.

**What no node can fix.** A request that reaches no node leaves no trace, and its client's `COMMIT` is byte for byte that of a shorter transaction. One that stalls at another node than the `COMMIT` reaches is noticed only when its 10 s are over.
After any broken connection Turso's serverless drivers forget their baton, and send the next statement as a new stream's first. Refusing those would refuse every lone write.
In each case the program has had an error, and went on. The driver's case is a known issue, with a test that is expected to fail.

**Cost.** A request that is sent again while its first sending has stalled now gets `STREAM_EXPIRED`.

**Test.** `test_a_commit_is_refused_after_a_request_that_came_in_part` in `crates/sql/tests/test_sql_gaps.py`. The request that is dropped while it is passed on has none.
