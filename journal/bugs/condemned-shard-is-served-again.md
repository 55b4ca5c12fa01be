# A shard that a sweep had condemned was served again

- **Found by:** a reading of the audit, by a model, and then reproduced in the simulator.
- **How it showed:** An older manifest of the running epoch was put back under running nodes, which the manual forbids. The heir served old heads and gave LSNs out again. Its sweep then refused the shard, but the next sequencer served it.
- **Cause:** A node that has seen a lane running makes no audit, and compared only epochs. The sweep's verdict was only in memory, and the next sweep compared with LSNs that had been used again.
- **Fix:** Reports carry the manifest's counter, and a node calls a manifest damaged that is older than one it has heard of. That stops the case before any commit. For a node that has not heard, the sweep's verdict goes into the manifest, and holds while the object with the lost commits is there.
- **Test:** `nodes_call_a_manifest_damaged_that_is_older_than_one_of_the_same_epoch`, `a_shard_that_a_sweep_has_refused_stays_so_while_the_lost_commits_are_there`.
- **What is left:** An heir that has been cut off from the lane since that manifest was written still serves the shard until its sweep.
- **Cost:** A few bytes in each report. Format 4 gains the doubt.

What was left is [fixed](old-manifest-is-served.md).
