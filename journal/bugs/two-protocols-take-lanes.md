# Nodes of two peer protocols took lanes from each other

- **Found by:** the project's own work on upgrades.
- **How it showed:** One node of 0.4 that started beside a cluster of 0.3 took its lane. The old nodes could not read the new manifest, and failed every request.
- **Cause:** A sequencer that refuses a node answers neither its dial nor its ring, so a quiet one passed for dead after a second. An entry of a newer format also stopped the old sequencer's inbox.
- **Fix:** An inbox entry always has format version 1. Any sequencer reads past it, and notes that in its manifest. A node that was refused for its protocol waits 8 s for that sign, or for a slot.
- **Test:** `a_node_of_another_protocol_takes_the_lane_only_once_its_sequencer_is_gone`, `a_sequencer_of_another_protocol_keeps_no_lane_in_a_bucket_that_it_does_not_reach`. With two real nodes of 0.3, quiet or busy, a new node left the lane alone for 40 s, and took it within 4 s of their stop.
- **Attempts:** The refusal alone is no proof of life. A new release that is tried on a copy of a live bucket gets it from the original's node, and would wait for ever.
- **Cost:** One call for each wait on an inbox. Such a copy starts 8 s later. Released nodes still take a lane from a live sequencer of another protocol, if they can read its format.
