# A salvage left a lane damaged if the loss came during a compaction

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** It exited with 0, and all 25 volumes were `damaged`.
- **Cause:** A flush had stored segments, and not yet its manifest. The salvage read only slots, so the segments had commits past the heads.
- **Fix:** It reads the commits of such segments too, and keeps those that follow. It deletes a young segment that still has more, and refuses to start if an old one has. It ends with a node's audit.
- **Test:** `a_salvage_keeps_the_commits_of_a_segment_that_no_manifest_lists`, `a_salvage_deletes_such_a_segment_if_it_does_not_follow`.
- **Cost:** A salvage lists each shard's folder.
