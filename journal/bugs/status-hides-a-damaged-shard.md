# `status` did not name a damaged shard

- **Found by:** an independent test of the operator's commands, by a model.
- **How it showed:** A shard was in quarantine, and the lanes all looked well.
- **Cause:** A lane's report counted such a shard among those that it serves.
- **Fix:** The report has an added field with them, which `status` prints, and gives as `damaged_shards` in JSON.
- **Test:** `test_status_names_a_damaged_shard`.
- **Cost:** None while no shard is damaged, as the field is then left out. A sequencer of 0.5 reports none.
