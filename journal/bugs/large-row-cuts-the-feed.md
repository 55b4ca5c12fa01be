# A row within the limits ended a feed at every try

**Found by** an independent test of limits and access, by a model.

**How it showed.** On a node of 1 GiB, the connection was closed in the middle of the event, though its client read at once.

**Cause.** The row's one frame was larger than twice the budget for buffers, so its own client was evicted as it was counted.

**Fix.** One frame counts as three quarters of that budget at most. Two such frames fit at once, and a third closes the slowest client.

**Test.** `test_a_row_whose_json_is_larger_than_the_nodes_buffers_arrives` in `python/tests/test_feed_edges.py`.

**Cost.** Up to two frames may take more memory than they count as.
