# A late put in a replaced log bucket outlived `erase`

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** `erase` exited with 0, and the bytes stayed for good.
- **Cause:** A former bucket was forgotten as soon as one listing was empty.
- **Fix:** It is emptied and searched until the operator names it with `--lost`.
- **Test:** `a_put_that_lands_late_in_a_replaced_bucket_is_seen_by_an_erasure_and_deleted`.
- **Cost:** Until then `erase` needs it, and no lane is taken beside a manifest that cannot be read.
