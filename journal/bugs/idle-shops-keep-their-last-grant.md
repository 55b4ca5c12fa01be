# Idle shops kept their last grant

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** 500 shops each had six large writes and fell idle. The node kept 1,200 MiB.
- **Cause:** A grant's commits are kept for clients that wait, and only the next grant replaced them.
- **Fix:** They go once nobody waits for a turn on the volume.
- **Test:** `a_volume_on_which_nobody_waits_keeps_no_commit_of_its_last_grant`. The same load now peaks at 450 MiB.
- **Cost:** None.
