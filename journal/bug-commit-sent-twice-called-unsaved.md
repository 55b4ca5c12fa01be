# A COMMIT that was sent twice was told to run again

**Found by** independent tests of SQL, by a model.

**How it showed.** A saved `COMMIT` whose answer was lost got `STREAM_EXPIRED` when it was sent again, so the till sold twice. And a sale on a stream with stored SQL
stayed unknown when its holder froze.

**Cause.** A node could not tell a baton that had been used from one that had expired. A held stream's request was passed on without a permit.

**Fix.** All requests with one baton commit under one id, made from its number, which also holds a durable LSN. If the stream is gone and the request could commit, the node
waits for any request that it is still running with that baton, has the sequencer refuse that id, and searches the history from that LSN. Only if it is absent is the answer `STREAM_EXPIRED`. A holder remembers the last 4,096 streams that
it ended itself, and needs no search for them. A stream with no open transaction is passed on under a permit, so silence can be settled in the same way.

A commit that is found is `OUTCOME_UNKNOWN` with its LSN, never `ALREADY_SAVED`: the second request may be another sale on a stale baton.

**What is left,** by reading. An open transaction may commit in a later tenure, and the refusal holds for one. So a first `COMMIT` that is still under way on a live holder,
which the node that gets the second cannot dial, could be saved if the sequencer changes just after the search. Binding it to a tenure would bring back `SQLITE_BUSY` whenever a shard moves.

**Test.** `test_sql_outcomes.py`.

**Cost.** Such a refusal needs the sequencer, and is `OUTCOME_UNKNOWN` while that is away. A relayed write on a stream with stored SQL asks it for a permit first. Not measured.
