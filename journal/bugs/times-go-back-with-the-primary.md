# SQL's times went back when a node with a slower clock took over

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** With the next primary's clock 3 s behind, a poller missed 86 of 468 sales.
- **Cause:** The latest time was only in the primary's memory.
- **Fix:** SQL's clock is never behind the timestamp of the last commit, which never goes back. **That is a partial fix.** The timestamp is the sequencer's, so times still go back if the old primary's clock was ahead of both the sequencer's and the new primary's. An exact fix must store SQL's time with each commit, which is a new format, or have the sequencer date a commit no earlier than its proposer asks, which is a new protocol and would let one wrong clock date all commits.
- **Test:** `test_times_do_not_go_back_when_a_node_with_a_slower_clock_takes_over`, whose second case is expected to fail.
- **Cost:** While a node's clock is behind the sequencer's, its SQL gets the time of the last commit.
