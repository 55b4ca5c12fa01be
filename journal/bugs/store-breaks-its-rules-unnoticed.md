# A store that ignored checksums, or later conditions, went unnoticed

- **Found by:** a review of earlier records, and a reading of MinIO's source, by a model.
- **How it showed:** A damaged slot was acknowledged. A store that stopped honouring conditions after the trial could let two sequencers acknowledge.
- **Cause:** The trial never sent a wrong checksum, and ran only at start.
- **Fix:** The trial sends a damaged body. Sequencers aim two puts that must fail at a key of their own, at each takeover and every 3 s while they commit. A success ends the node's lanes until the trial passes again. The manual calls MinIO safe only as it was tested.
- **Test:** `a_node_refuses_a_store_that_ignores_the_checksum`, `no_lane_runs_while_the_store_ignores_conditions`.
- **Attempts:** Commits between two probes cannot be protected: a store can pass every probe and ignore just one condition. A deposed sequencer's put then replaces its successor's fence and is answered as a sound one is, so it acknowledges. Reading each slot back does not help, as the read finds its own bytes. Reading the manifest before each acknowledgement would catch that put, at one more round trip for each commit, but two successors' claims of the manifest can both win in the same way. To agree with plain reads and writes alone takes a key for each node and a read of all of them for each batch, which is another design.
- **Cost:** Two puts every 3 s for a busy lane, beside the path of commits. A store that checks no checksum can no longer be used.

## Open: between two probes

`one_ignored_condition_loses_no_commit` shows it, as an expected failure: two sequencers acknowledge LSN 1.

No check by the sequencer cures it. A successor's fence goes to the key that its predecessor would write next. If the store ignores that put's condition, it replaces a slot that has been acknowledged meanwhile, and is answered as if the key had been free. The only copy is then gone.
So in a log that is fenced by its own keys no fix is possible. One in which no two nodes write the same key would be safe, but takes a put and then a read of all rivals' keys for each batch. That is not the design that this store was asked to have, and it was not built.
