# `log-buckets` called three buckets whole while every lane was damaged

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** Two had been wiped, and had joined again. `verify` advised a backup.
- **Cause:** The command looked at the setting's buckets, and not at those of the lanes' epochs.
- **Fix:** It names each damaged lane and fails. Both commands name `--salvage`.
- **Test:** `a_salvage_is_needed_only_once_two_buckets_are_lost`, `two_wiped_log_buckets_are_damage_until_the_third_is_salvaged`.
- **Cost:** None.
