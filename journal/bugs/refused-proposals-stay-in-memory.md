# Lost attempts filled a node's memory

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** A node that was not the sequencer grew past 1,400 MiB, and stayed so when idle.
- **Cause:** A link keeps each proposal until its answer. A refusal that brings a peek took another branch, which did not drop it.
- **Fix:** Every answer drops it.
- **Test:** `a_node_keeps_no_proposal_that_was_refused_with_a_peek`. The same load now peaks at 71 MiB.
- **Cost:** None.
