# A salvage warned no named consumer

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** A consumer got five LSNs again, for other commits, and no `diverged`.
- **Cause:** A salvage changes no date, so nodes saw no copy.
- **Fix:** It records a copying in `lineage` before it changes anything else.
- **Test:** `two_wiped_log_buckets_are_damage_until_the_third_is_salvaged`.
- **Cost:** Consumers must be confirmed, and the backup taken over, even if nothing was lost. Nobody can know that.
