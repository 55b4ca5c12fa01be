# `verify` gave no cure for a left-over lane

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** After a copy was put back over a cluster with more lanes, it blamed the live manifest and advised a restore.
- **Cause:** The bucket does not show which of two holders is wanted, and the advice was only for a stale manifest.
- **Fix:** It names both manifests and both cures, and so does the manual. It still calls the outranked manifest damaged, though the case that found this wants the other: after an older manifest is put back alone the bucket looks the same, and deleting the other lane then loses its commits.
- **Test:** `a_shard_that_two_lanes_hold_is_refused`. It fails with the advice taken out.
- **Cost:** None. It still names one left-over object in each run.

A second model agreed that the bucket cannot tell the two causes apart, so the script that asks `verify` to blame the left-over lane rules out the right remedy.
