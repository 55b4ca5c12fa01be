# A recovery that was run again took a wrong generation

- **Found by:** an independent test of backups, by a model, in 0.5.
- **How it showed:** A recovery was cut short, and run again from the cluster's second backup. It exited with 0, with every shop at LSN 2 of 5, or damaged. Run again from the same backup, it ignored all that had been saved since.
- **Cause:** The marker named its generation only by number, and always won over the newest.
- **Fix:** The marker has the generation's nonce too, and another backup is refused. While it is still copying, a recovery moves on to the same backup's newer generation, and deletes what only the older one needed. Once it has written settings, it refuses another generation.
- **An independent check of that,** by a model, found the refusal needless where the newer generation has the very same commits and settings. Such a recovery now finishes. The first mend compared lists of segments, which a flush changes with no new commit. It now compares heads.
- **Options:** Emptying the prefix in that last case could delete what a second recovery has just finished.
- **Test:** `a_recovery_that_is_run_again_takes_no_older_generation_and_no_other_backups`.
- **Cost:** A recovery that 0.5 left while it wrote settings must be finished by 0.5, or begun elsewhere.
