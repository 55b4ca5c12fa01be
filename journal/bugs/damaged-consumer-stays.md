# A damaged consumer or retention could not be replaced

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Removing the consumer, or setting the retention, failed with `damaged`. Meanwhile retention stopped without a word.
- **Cause:** Both changes first read the old value, which they do not need. A failed look at the retention was not logged.
- **Fix:** They replace a damaged object by compare-and-swap. Nodes warn when a look fails.
- **Test:** `a_damaged_consumer_can_be_removed_and_a_damaged_retention_set`.
- **Cost:** None.
