# On a lone node, a writer that takes turns is half as fast (a cost)

- **Found by:** an independent check of 0.6's fixes, by a model.
- **How it shows:** One writer takes a turn over HTTP and commits, again and again, on a bucket of 20-80 ms. These are its commits a second, in one run each.

| | one node | two nodes |
|---|---|---|
| 0.5 | 17.7 | 16.5 |
| 0.6 | 9.8 | 18.0 |

- **Cause:** A turn must now [be current](turn-shows-an-old-state.md), and a lone node has no [second clock](../second-clock.md). So each commit waits for a read of the bucket, and then for its put.
- **Why it stays:** A lone node may have been paused with its clock, and replaced. Only a request that leaves after the writer came can rule that out, and the last commit's put left before.
  The turn's pages go to the writer before its commit, so the commit's own put is too late.
- **Test:** None, as it is only the price of that fix.
