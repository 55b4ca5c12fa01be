# A stale manifest was served if the lane that had its shards had lost its own

- **Found by:** An independent test of the fixes to the bucket, by a model.
- **How it showed:** The manifests alone were put back to a time before a second lane. Nodes served 8 of 12 shops at an old LSN, and gave the next out again. `verify` did refuse the bucket.
- **Cause:** The audit left out a lane whose manifest was damaged or missing, since that lane fails by itself. The stale manifest led nobody there.
- **Fix:** A node reads that lane's slots, as it does for a manifest that hangs, and refuses its own lane if they have a commit of its shards.
- **Test:** `a_lane_whose_manifest_is_lost_keeps_only_those_away_whose_shards_its_log_has`.
- **Cost:** After a start of all nodes, a sound lane that had just adopted shards from a lane whose manifest is lost stays away too.
