# A test of floods failed on a loaded machine

**Found by** a run of the tests beside much other work.

**How it showed.** `messages_that_grow_when_they_are_decoded` unwrapped a `None`, which was taken for an answer without a gRPC status. On one core with 14 busy loops, four of four copies failed so, in the line that sends the first call.

**Cause.** The test made 250 MB of messages on its only thread while its connection was open. For 7 s it answered no ping, and the node closed the connection, as it should.

**Fix.** The test makes its messages first. Its sizes and checks are the same, and four of four copies passed under that load.

**Cost.** None.
