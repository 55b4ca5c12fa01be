# A sink that retried a row never noticed its skip

- **Found by:** an independent test of the clients and connectors, by a model.
- **How it showed:** A hook hung up on a large row, and the sink advised `fencepost skip`. After the skip it went on posting that row, and no shop's later sales arrived.
- **Cause:** A worker looks for skips only while it waits for its feed, and only of volumes that the feed cannot read.
- **Fix:** While a batch is not delivered, the sink reads its consumer every 5 s. If a commit of the batch was skipped, it starts again from the saved cursors. It also marks commits after each request, and not only after the batch, since a skip must begin just after the saved cursor.
- **Test:** `test_a_sink_that_retries_a_row_notices_its_skip`, for a commit and for a snapshot.
- **Cost:** One request to a node every 5 s while the target is down. Rows of other volumes may come twice after such a skip.
