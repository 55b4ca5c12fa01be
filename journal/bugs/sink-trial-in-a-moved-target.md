# A target that was moved to a folder could not start

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** `Is a directory` at every start, if the sink had once been killed during its trial of the bucket.
- **Cause:** The trial's keys become a subfolder of `.pending`, and the clean-up removed only files.
- **Fix:** It removes folders too.
- **Test:** `test_a_folder_may_hold_a_trial_from_its_time_in_a_bucket`.
- **Cost:** None.
