# Lost listings stall all background reads of a node (open)

- **Found by:** the simulator, at seed 724, in a draft whose takeovers woke once more. That wake was taken out for its cost, so no seed in CI shows this now.
- **How it showed:** After all faults had ended, a resent commit with an old base got `outcome_unknown` again after 8 s. Nothing was lost.
- **Cause:** The sequencer had listed all 64 shards' folders at once, and every request was lost. A listing has the patience of a 1 GiB request, and background work has just 64 connections. So the scan's second step, which is background work, never got one. Catch-up reads and deletes use the same connections.
- **Fix:** None yet. [A cap of 56 listings](../patches/cap-on-listings.patch) should do. It changes the simulator's schedules, and the suites have not run with it.
- **Test:** None yet. Lose 64 listings, and then demand that an unhurried get is answered.
- **Cost:** With the cap, a listing of all shards takes two rounds.
