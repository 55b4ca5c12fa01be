# `migrate --prefix ""` changed every volume

- **Found by:** an independent test of the operator's tools, by a model, as a lead.
- **How it showed:** `--prefix "$REGION"` with the variable unset ran the script on all volumes. `revert` has the same option.
- **Cause:** They shared the parser of the commands that only read, for which an empty prefix means all.
- **Fix:** Both refuse it.
- **Test:** `test_an_empty_prefix_changes_no_shop`.
- **Cost:** Volumes with no common start take a run for each prefix, or `--volume`.
