# A backup that follows exited after a lost answer at its start

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** The backup's bucket lost its answers to the opening trial for a second. The command exited with 1, and nothing was backed up from then on.
- **Cause:** Only its rounds were repeated.
- **Fix:** With `--follow`, it warns of a passing fault in opening the backup, and tries again.
- **Test:** `a_backup_that_follows_outlives_lost_answers_at_its_start`.
- **Cost:** A mistyped endpoint of the backup now gives warnings, and no exit. The cluster's own bucket must still answer at the start.
