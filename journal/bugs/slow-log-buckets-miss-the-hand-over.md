# Slow log buckets missed the hand-over

- **Found by:** an independent test of the fix for [a node that cannot write](node-that-cannot-write-log-buckets.md), by a model. It was never released.
- **How it showed:** The log buckets answered in 300 ms, and the sequencer got SIGTERM. It left without a hand-over, so sales waited 6 s where 0.7 has 2 s.
- **Cause:** The successor tried its puts, which now took four round trips more, and only then read the log. It was ready too late.
- **Fix:** The trial runs beside the read.
- **Test:** `a_sequencer_that_stops_hands_over_on_slow_log_buckets`.
- **Cost:** A node that fails the trial has read the log for nothing.
