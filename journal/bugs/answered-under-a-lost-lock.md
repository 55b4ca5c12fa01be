# A till was answered under a lock that its node had lost

- **Found by:** a review of the design, and an independent test of its leads, both by models.
- **How it showed:** A till under `BEGIN IMMEDIATE` was told "unpaid" after another till's payment had been acknowledged. In a quiet shop whose node no longer heard the sequencer, that went on for over 3 s. In a busy one, a delay of 0.6 s on the sequencer's answers was enough.
- **Cause:** Nothing told a node that its turn had lapsed. For a reservation, it counted 0.5 s from an answer's arrival, and the sequencer from the question's. And a closed link or a new sequencer freed the lock at once.
- **Fix:** Results of an open transaction leave only [within a lease](../locks-across-failover.md) on its lock. If that is lost, the node takes the lock again. It goes on if the results still hold, and otherwise the transaction fails.
- **Test:** The four tests of leases in `crates/sim/tests/sim/locks.rs`, a check in the seeds with reservations, and `test_a_till_is_not_answered_under_a_lock_that_a_crash_has_given_to_another`.
- **Also:** A reservation that outlasts its link moves to the link on which it is next renewed. Otherwise its node's own turns would wait for it.
- **Cost:** Peer protocol 8. An open writer asks the sequencer one more question, and again whenever its lease of up to 300 ms is out. Its statements wait while the sequencer cannot reach the bucket. When its node is killed, the next writer waits up to 300 ms longer.
- **Left:** A till that is between two requests when a node fails still loses its lock. A sequencer of release 0.7 gives no leases.
