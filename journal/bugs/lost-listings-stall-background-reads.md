# Lost listings stalled all background reads of a node

- **Found by:** the simulator, at seed 724, in a draft whose takeovers woke once more. That wake was taken out for its cost, so no seed in CI shows this now.
- **How it showed:** After all faults had ended, a resent commit with an old base got `outcome_unknown` again after 8 s. Nothing was lost.
- **Cause:** The sequencer had listed all 64 shards' folders at once, and every request was lost. A listing has the patience of a 1 GiB request, and background work has just 64 connections. So the scan's second step, which is background work, never got one. Catch-up reads and deletes use the same connections.
- **Fix:** At most 56 of those connections go to listings.
- **Test:** `lost_listings_leave_connections_for_other_background_work`.
- **Cost:** A listing of all shards takes two rounds. Further listings still wait for the lost ones.
