# A restore that makes no progress stops a shop for 120 s (open)

- **Found by:** an independent test of [the longer turn](restore-outlasts-its-turn.md), by a model. In release 0.3 such a restore fails too, but sales go on.
- **How it showed:** A shop of 16 MiB was restored through a node with 16 Mbit/s to the bucket. The node read some 250 MiB without an end, sales on a healthy node got `overloaded` for 120 s, and the restore ended in `conflict`.
  That was so in 4 runs of 4, and not at 160 Mbit/s. With that node's requests for segments hung, sales stopped for 120 s once, and for 16 s twice. Nothing was lost.
- **Cause:** The client keeps the turn whether or not the work advances. Why the reads did not end is not known.
- **Fix:** None has been tried, and there is no test.
