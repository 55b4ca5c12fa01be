# `--keep 1s` erased nothing beside a running backup

- **Found by:** an independent test of backups, by a model, in 0.5.
- **How it showed:** Both runs of the manual's step exited with 0, and all 26 generations stayed, with the erased customer.
- **Cause:** A single run that lost each generation to `--follow` returned without a sweep.
- **Fix:** It lists the backup, waits for the other's second generation from then on, and sweeps by that one. Its round read the source after the listing, which is all that a sweep needs.
- **Test:** `a_run_that_another_backup_always_outruns_still_applies_its_keep`.
- **Cost:** Such a run waits for up to two more generations.
