# Nodes served expired commits from memory

- **Found by:** the model that wrote the manual on erasing, which told the operator to restart a node.
- **How it showed:** A node that followed a volume gave out its erased commits for as long as its window had them.
- **Cause:** Only the window's size made it forget.
- **Fix:** A lane tells its nodes of each pass. They then read the shard's ledger, and cut their windows. They do the same after a new link, as they may have missed one.
- **Test:** `erasing_takes_one_volumes_past_from_the_bucket_and_from_memory_and_nothing_else`.
- **Cost:** One question, and perhaps one read, for each node and pass. It takes about a second, and a node that is cut off learns only when it is back.

## After a pause

- **Found by:** an independent test of erasing, by a model. A review by another showed that feeds had been left out at first.
- **How it showed:** A node that was paused during `erase` served the erased states for up to 2 s after it woke.
- **Cause:** Reads at an LSN ask nobody, and the node had yet to hear of the pass.
- **Fix:** For 10 s after a pause of over 4 s, a read at an LSN, a read of the log and the start of a feed first ask the sequencer for the shard's current segments, and go by their ledger.
- **Test:** `a_node_that_slept_through_an_erasure_serves_nothing_that_it_dropped`.
- **Cost:** One look at the clock and one lock for each such read. In those 10 s, a fresh question as well, so they fail while no sequencer answers.
- **Replaced:** A node cannot tell that it was paused if its clock stood still too. So release 0.7 drops this guess, and `erase` [waits until every node has confirmed](../roll-call.md). `nor_does_one_whose_clock_stood_still` passes since.
