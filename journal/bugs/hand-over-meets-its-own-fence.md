# A sequencer that handed its lane over took its own fence for a successor's

- **Found by:** The simulator, when other requests had changed its random draws.
- **How it showed:** A node that stopped logged `another node fenced it`, although it had handed the lane over. Nothing was lost.
- **Cause:** A probe of the next slot was on its way when the sequencer put its own fence there, and its answer came before the put's. By reading, the node then also counted itself as deposed, which makes failure detection more patient.
- **Fix:** A probe ends no lane that is being handed over. The hand-over ends it anyway.
- **Test:** `a_probe_that_finds_the_lanes_own_fence_is_no_sign_of_a_successor`.
- **Cost:** None.
