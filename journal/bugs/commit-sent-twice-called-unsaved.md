# A COMMIT that was sent twice was told to run again

**Found by** independent tests of SQL, by a model.

**How it showed.** A saved `COMMIT` whose answer was lost got `STREAM_EXPIRED` when it was sent again, so the till sold twice. And a sale on a stream with stored SQL
stayed unknown when its holder froze.

**Cause.** A node could not tell a baton that had been used from one that had expired. A held stream's request was passed on without a permit.

**Fix.** All requests with one baton commit under one id, made from its number, which also holds a durable LSN. If the stream is gone and the request could commit, the node
waits for any request that it is still running with that baton, has the sequencer refuse that id, and searches the history from that LSN. Only if it is absent is the answer `STREAM_EXPIRED`. A holder remembers the last 4,096 streams that
it ended itself, and needs no search for them. A stream with no open transaction is passed on under a permit, so silence can be settled in the same way.

A commit that is found is `OUTCOME_UNKNOWN` with its LSN, never `ALREADY_SAVED`: the second request may be another sale on a stale baton.

**A second part** was found by reading, and then shown by a test. The refusal held for one tenure, while an open transaction may commit in the next. So a sending on a live holder, which the other node could not dial,
was saved after a change of sequencer. The same held for a transaction that a refused request had ended. That one could also go on under its next baton, which had another id.

Now the id is also banned by an object in the bucket, before the node checks that the tenure has lasted. A holder reads that object when it has a turn in another tenure than its transaction began in.
If it finds none, the tenure of the recall is its own or a later one, so the refusal or the search covers it. All batons of one transaction give one id, and a commit that is tried again takes a turn, which binds it to a tenure.

**Rejected.** Binding a transaction to its tenure brings back `SQLITE_BUSY` whenever a shard moves. `OUTCOME_UNKNOWN` for each holder that cannot be dialled leaves the refused request's case open. An empty commit as the record would show in feeds.

**Tests.** `test_sql_outcomes.py`, and the last three in `test_sql_proxies.py`.

**Cost.** Such a verdict needs the sequencer and a put, and is `OUTCOME_UNKNOWN` without either. An open transaction's commit makes one read of the bucket in its turn, if the tenure has changed since the transaction began, or its node had not yet learnt of a change then.
A relayed write on a stream with stored SQL asks for a permit first. The format has a new kind of object. Not measured.
