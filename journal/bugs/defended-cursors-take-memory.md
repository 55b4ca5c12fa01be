# A node remembered every consumer's volumes for good

- **Found by:** reading, by a model.
- **How it showed:** In a test, a node kept 1.1 million names after eleven consumers had saved once each. No budget counted them, and a consumer's removal did not free them.
- **Cause:** The record of the cursors that retention has been told of had no bound.
- **Fix:** Past 2²⁰ cursors, some 50 MiB, a node forgets them and starts again.
- **Test:** `a_node_forgets_the_volumes_of_consumers_that_come_and_go`, which failed before.
- **Cost:** Each consumer's next save then waits for a read of its shards' `expiry/` objects, which saves share.
