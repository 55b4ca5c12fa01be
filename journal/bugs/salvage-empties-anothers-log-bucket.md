# A salvage deleted another cluster's slots

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** One cluster's emptied log buckets went to a second. A salvage of the first deleted five of the second's acknowledged commits.
- **Cause:** Former buckets were emptied by their locations alone.
- **Fix:** Nothing that a listing finds is deleted unless the bucket is the cluster's afterwards, and nothing is written to one before it has shown its identity. The command itself no longer deletes.
- **Test:** `nothing_is_written_or_found_to_delete_in_a_bucket_that_has_gone_to_another_cluster`.
- **Cost:** One more read of each log bucket before a takeover's fences, and before an epoch's first slot.
