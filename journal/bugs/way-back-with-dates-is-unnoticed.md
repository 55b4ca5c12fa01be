# A way back that keeps all dates warns no consumer (open)

- **Found by:** [the design's own notes](../put-back-consumers.md#what-it-misses).
- **How it showed:** The store's folder was copied with its dates, and put back. A named consumer then got LSN 2 a second time, as another commit.
- **Cause:** Nodes tell a copy by an object's date.
- **Attempts:** No cure exists. Every byte and date in the bucket is as it was when the copy was taken, nodes may have lost their disks, and a consumer that resumes by name sends nothing else. So each party sees what it would after a plain restart at that moment, which must warn nobody. A note on a node's disk would catch the cases in which one survives, and was not built.
- **Test:** `a_consumer_is_told_of_a_way_back_that_keeps_all_dates`, as an expected failure.
- **To avoid it:** Delete `witnesses/` before a node starts. A consumer that keeps its own cursors with their checksums is told in any case.
