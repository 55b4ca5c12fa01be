# A worker that woke from a pause died of `expired`

**Found by** an independent check of clients' records, by a model.

**How it showed.** A worker was frozen for longer than its lease and the retention. Another took its volumes, and saved on. On waking it ended with `expired`, although its consumer had missed nothing.

**Cause.** Its feed resumed from its own old cursors, before a heartbeat had told it that the volumes were gone.

**Fix.** At that error a worker reads the consumer's cursors, and goes on from those that are ahead of its own, as after a skip. The error stands only if none is. Rust and Python both do so.

**A flaw in it,** which a review by a model found: inside a large commit, Python went on to a later one, whose last part then completed the earlier parts. There the error now stands. That case has no test.

**Why not on the node,** which could move such a cursor itself: clients of 0.5 would take that for a gap.

**Test.** `test_workers_that_wake_go_on_past_handled_history_that_has_expired` in `python/tests/test_retention.py`. It failed without either half.

**Cost.** One read of the consumer's cursors at that error.
