# A dry run reported another dry run's changes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Two dry runs of different scripts overlapped. One passed a script that fails on every real shop, in 10 of 90 rehearsals.
- **Cause:** Both use one name for a shop's fork. The later run makes the fork anew, and the earlier one goes on writing to it until its scripts end.
- **Fix:** A dry run of `migrate` or `revert` looks at the note of each commit on its fork, and starts again if one is not its own. After three tries the shop fails.
  A name for each run was not taken, as the bucket keeps every deleted name for good.
- **Test:** `test_it_starts_again_if_a_rival_has_written_to_its_fork`.
- **Cost:** One more request for each volume. If two rivals have different scripts of one name, the shop can fail as if that script had changed.
