# Retention deleted segments of a shard whose manifest was stale

- **Found by:** An independent test of the fixes to the bucket, by a model.
- **How it showed:** An older manifest was put back, and its shard was rightly refused. A minute later retention deleted a segment that the true manifest lists, so putting that back no longer mended it. No release has it in this form.
- **Cause:** [The doubt](audit-waits-for-everything.md) held back the sweep, and not merges.
- **Fix:** No merge starts on a history that is in doubt.
- **Test:** `retention_deletes_nothing_of_a_shard_whose_manifest_is_older_than_its_folder`.
- **Cost:** Such a shard keeps its history past the retention.
