# A worker that woke from a pause died of `expired`

**Found by** an independent check of clients' records, by a model.

**How it showed.** A worker was frozen for longer than its lease and the retention. Another took its volumes, and saved on. On waking it ended with `expired`, although its consumer had missed nothing.

**Cause.** Its feed resumed from its own old cursors, before a heartbeat had told it that the volumes were gone.

**Fix.** At that error a worker reads the consumer's cursors, and goes on from those that are ahead of its own, as after a skip. The error stands only if none is. Rust and Python both do so.

**Three cases were left,** which a review and reading by a model found.

| case | what happened | what happens now |
|---|---|---|
| It wakes inside a large commit. | Python first ran those parts into a later commit, and then raised `expired`. So did Rust, unless it interleaved. | A trouble tells the program to drop the parts, and the worker goes on. In a Rust feed without rows, its error keeps the kind `Expired`: such a program may know no troubles, and would read on after `Unavailable`. |
| It follows the rows of several volumes. | The node reports a trouble there, which Python raises unless it has `on_trouble`. | The saved cursors are compared first, at most once a second. |
| It is a worker over HTTP, or a gRPC program of its own. | Its feed ended with `expired`. | The node compares, and ends the feed as `unavailable`. A new one starts from the saved cursors. A volume that the request gave a cursor is left out, or it would loop. |

**Why not once for all on the node,** which could move such a cursor itself: clients of 0.5 would take that for a gap, the Rust client names no consumer when it reconnects, and only a client knows which parts its program holds.

**Tests.** `test_workers_that_wake_go_on_past_handled_history_that_has_expired` and `test_workers_that_wake_inside_a_large_commit_that_has_expired_drop_it_and_go_on` in `python/tests/test_retention.py`, which failed without either client's half. `a_worker_is_to_follow_again_if_others_have_handled_what_has_expired` failed without the node's.

**Cost.** A read of the consumer before a worker is told of an expired volume.
