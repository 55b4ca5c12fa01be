# One run without `--keep` cut a backup of 90 days to 7

- **Found by:** reading, by a model. An independent test by another model then showed it in 0.5.
- **How it showed:** The manual's cure for a damaged object, to run `backup` once, deleted generations of 20 and 30 days ago, with exit code 0.
- **Cause:** The backup did not store its `--keep`, so the option's default went straight to the sweep.
- **Fix:** The backup has a key `keep/SECONDS` for each time that it was raised to. A run without `--keep` takes the largest. A backup of 0.5 has none, so nothing in it expires by age, and each run warns until one gives `--keep`.
- **Options:** Storing the last value would make erasing's `--keep 1s` last, and leave a running backup with no past. A field of the generation would be lost by a run that another outruns, and by any run of 0.5. The age of an old backup's first generation says nothing of a `--keep` that it has not reached yet.
- **Test:** `a_run_without_keep_has_the_longest_that_was_asked_for`, `a_backup_of_0_5_keeps_its_past_until_a_run_says_for_how_long`.
- **Cost:** One upgrade step.
