# A young Rust client queues far too much (open)

- **Found by:** an independent test of the new refusals, by a model. Release 0.7.0 does the same.
- **How it shows:** A client that is 16 s old is given 25,000 sales a second for 12 s, where the cluster saves 4,300 to 6,300. It queues about 45 s of work, where the manual says 5. No answer was wrong.

| the surge begins after | most that wait | failed after waiting | still waiting 12 s after the surge |
|---|---|---|---|
| 16 s, in two runs | 216,000; 216,000 | 80,356; 145,652 | 141,000; 177,000 |
| 30 s, in one run | 42,000 | 124 | 6,500 |

- **Cause:** For 25 s, a new session takes `FIRST_RATE`, 10,000 a second, as its best rate (`client/src/starts/bound.rs`). A slower node thus looks like one in an outage, and the backlog is excused. By reading, a node's restart makes a session new again.
- **Test:** `a_young_session_bounds_its_queue_too` is expected to fail. Its queue holds 49 s of work.
- **Not explained:** Even the older client's queue stayed at about 6 s of work, and not half a second. One guess is that the backlog belongs to hot volumes, while the bound goes by the whole session's rate.

## The fix to try

`FIRST_RATE` is there so that a node which comes back cold [has time to warm](../bounded-queue.md). Let a new session inherit the rates of the one that it replaces. A client's first session can then drop `FIRST_RATE` after its first few periods with a standing queue.

We did not try it. The simulator runs this code, so the change needs all of its load tests, and there was no time left for those.
