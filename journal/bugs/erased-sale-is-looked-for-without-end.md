# An erased SQL sale was looked for without end

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** A sale with an id, 5,000 more commits, an erasure, and the sale again. Every sending got `UNAVAILABLE`, as the node was "still looking".
- **Cause:** A search stops after the round of 4,096 commits in which it finds the id. It then checks that its last state is of the volume's history. That state had been erased, and `expired` was taken for another history, so the search began again. The first tests reached the head in one round.
- **Fix:** The check compares an expired state with its receipt.
- **Test:** `test_a_sale_long_before_the_end_of_an_erased_history_is_found`.
- **Cost:** One more look-up, only for an expired state.
