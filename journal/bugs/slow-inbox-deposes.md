# A node behind others in a slow inbox deposed a live sequencer

- **Found by:** an existing simulated test, once other changes had shifted its timing, by a model.
- **How it showed:** The lane changed hands although its sequencer was answering other nodes through the bucket.
- **Cause:** Only a growing log counted as a sign of life, and an idle lane's does not grow.
- **Fix:** A change of the manifest counts too. A sequencer records its progress through the inbox there.
- **Test:** `a_node_that_waits_long_behind_other_rings_deposes_nobody`.
- **Cost:** One more read before a takeover that follows an unanswered ring.
