# A saved `COMMIT` was called expired by a node without the bucket

**Found by** an independent test of SQL, by a model.

**How it showed.** The bucket hung for 10 s. A `COMMIT` that was sent again got `STREAM_EXPIRED`, so the till sold twice.

**Cause.** A node without tokens refuses changes after 8 s without the bucket. SQL took any such refusal for a token that only reads, and concluded that no sending could have committed.

**Fix.** Only the text decides whether an earlier sending may have committed. A token that really only reads may not search, so it gets `OUTCOME_UNKNOWN` on a stream that a writer has used.
The same mistake kept a refused request from ending its transaction at a holder out of reach. The other uses of that test only choose a queue or a limit.

**Tests.** `test_a_saved_commit_is_not_called_expired_by_a_node_without_the_bucket` and `test_a_commit_that_a_reader_sends_again_expires_only_on_a_readers_stream`.

**Cost.** None. Such a node has since come to refuse all requests, so the resend mostly gets `UNAVAILABLE`.
