# Mending the setting made a snapshot the original

- **Found by:** an independent test of the cure for [a damaged setting](damaged-setting-of-log-buckets.md), by a model. It was never released.
- **How it showed:** The cure was tried on a snapshot at another endpoint. A node then started there, and deleted the original's slots. The original served 5 of 10 acknowledged commits, and `verify` passed.
- **Cause:** The new setting vouched for the address of whoever made it, and was stored before any check. Even a refused command stored it.
- **Fix:** The setting is rebuilt in memory, without the main bucket's address. A running node or `--moved` must vouch for that, even if no manifest names a log bucket. A log bucket's address is kept only if that bucket shows its identity. The setting and the address are stored after the last check that can refuse the command.
- **The same mistake elsewhere:** `--main` without `--log-access` stored its address, which nothing had checked. A refused command or a dry run with `--moved` stored its address too.
- **Test:** `a_damaged_setting_is_replaced_by_naming_the_buckets_again`, `a_damaged_setting_is_made_anew_and_a_copy_stays_one`, `a_process_that_reaches_no_log_bucket_vouches_for_no_address`. The first two had demanded that the cure needs nobody's word.
- **Cost:** While no node runs, the cure needs `--moved`. A log bucket that is empty during the cure does not join again until it is set anew.
