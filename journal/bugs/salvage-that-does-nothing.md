# A salvage that did nothing reported success

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** It said that no lane had lost commits, and exited with 0, in three cases. A cloned machine then deleted the original's commits. A snapshot that was put back stayed `damaged`. A dry run denied the loss of five commits in two dead buckets.
- **Cause:** It only walked the log, took a bucket that it could not read for a whole one, and fell back on what `--main` does.
- **Fix:** It decides by a node's audit, and fails if that passes or cannot be made. `--copy` says what no command can see. A log that does not fit the main bucket is salvaged, and its buckets are given up. [The design](../salvage.md).
- **Test:** `a_salvage_of_a_whole_log_fails_unless_it_is_of_a_copy_which_then_has_a_log_of_its_own`, `a_main_bucket_that_is_put_back_calls_for_a_salvage_and_a_lone_manifest_gets_none`, `a_salvage_is_needed_only_once_two_buckets_are_lost`.
- **Cost:** One more option. A script that ran `--salvage` on a whole cluster must use `--main`.
