# A stale manifest passed if it lacked only a deleted volume that had expired

- **Found by:** An independent test of the fixes to the bucket, by a model.
- **How it showed:** `verify` called the bucket whole, and LSN 1 of that volume was given out again.
- **Cause:** The audit took an unlisted segment's LSNs from its blocks. Retention leaves no block of a volume without pages.
- **Fix:** It also reads the heads of an unlisted `.old` segment.
- **Test:** `an_older_manifest_is_refused_if_it_lacks_only_a_volume_that_was_deleted_and_has_expired`.
- **Cost:** Up to four more reads for each such leftover, at a start of all nodes and in a sweep.
