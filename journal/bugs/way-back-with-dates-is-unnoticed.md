# A way back that keeps all dates warns no consumer (partly open)

- **Found by:** [the design's own notes](../put-back-consumers.md#what-it-misses).
- **How it showed:** The store's folder was copied with its dates, and put back. A named consumer then got LSN 2 a second time, as another commit.
- **Cause:** Nodes tell a copy by an object's date.
- **Fix:** A node notes in its `--cache-dir` the witness that it has seen replaced. If at a later start the bucket names that one, or an older one, the node deletes it, so that the prefix counts as a copy.
- **Test:** `a_consumer_is_told_of_a_way_back_that_keeps_all_dates`.
- **Cost:** A few small reads at each start, and one at a stop.
- **Open:** The first node to start must have kept its disk, and have been started since the copy was taken. To catch later copies too, nodes would have to replace the witness all the time, which was not built.
  With no disk, no cure exists. Every byte and date in the bucket is as it was when the copy was taken, and a consumer that resumes by name sends nothing else. So each party sees what it would after a plain restart at that moment, which must warn nobody. `so_it_is_by_a_node_that_has_lost_its_disk` is expected to fail.
- **To avoid it:** Delete `witnesses/` before a node starts. A consumer that keeps its own cursors with their checksums is told in any case.
