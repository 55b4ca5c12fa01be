# A damaged setting of log buckets had no cure

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** One bit of `log-buckets` flipped. No node started, each form of the command failed, and `verify` advised a backup, which never has that object.
- **Cause:** Every path loaded the setting first.
- **Fix:** A command that sets log buckets, `--main` or a salvage first makes it anew from the manifests. The owner comes from the log buckets' own labels, so a copy stays a copy. `verify` advises that. A snapshot needed [one more rule](mended-setting-makes-a-snapshot-the-original.md).
- **Test:** `a_damaged_setting_is_replaced_by_naming_the_buckets_again`, `a_damaged_setting_is_made_anew_and_a_copy_stays_one`.
- **Cost:** Former buckets that no lane needs are forgotten, and the command says so.
