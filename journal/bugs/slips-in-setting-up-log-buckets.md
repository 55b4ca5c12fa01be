# Three slips in setting up log buckets went unnamed

- **Found by:** a reading of the project's own records, by a model.
- **How it showed:** A misspelt variable in the file of keys was ignored. A prefix of the main bucket was taken as a log bucket. A node on a log bucket called its identity damaged.
- **Cause:** Nothing looked.
- **Fix:** Each is refused with its cause.
- **Test:** `no_call_fails_while_the_log_goes_back_to_the_main_bucket_and_out_again`, `a_log_bucket_is_not_taken_for_a_damaged_cluster`.
- **Cost:** A file with an unknown variable must be corrected before the upgrade.
