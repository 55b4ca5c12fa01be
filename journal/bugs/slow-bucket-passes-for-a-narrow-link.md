# A slow bucket made large reads go one at a time

- **Found by:** an independent check of the fixes, before any release had them, by a model.
- **How it showed:** A cold export of 101 MiB took 102 s with a bucket of 1.5 s, against 16 s with 0.5.
- **Cause:** [The window of large reads](large-reads-time-each-other-out.md) went by each read's whole time, with the node's wait for the bucket.
- **Fix:** It counts only the time in which bytes arrive, and one quick read makes room for up to 24 more.
- **Test:** `a_wait_for_the_bucket_does_not_pass_for_a_narrow_link`.
- **Cost:** A new client's first large read still goes alone.
