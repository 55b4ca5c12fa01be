# A backup into its source's `consumers/` damaged the cluster

- **Found by:** reading, by a model. An independent test by another model then showed it in 0.5.
- **How it showed:** `backup` exited with 0. Then `verify`, `fencepost consumers` and the usual backup failed.
- **Cause:** Nothing looked at where the target lay.
- **Fix:** `backup` and `recover` refuse a prefix that passes through one of a cluster's own folders, if an `identity` lies above that. So a third cluster is safe too, and a backup elsewhere under a cluster's prefix still works.
- **Test:** `nothing_is_written_into_a_clusters_own_folders`.
- **Cost:** None for other prefixes.
