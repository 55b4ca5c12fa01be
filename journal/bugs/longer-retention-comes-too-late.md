# A longer retention did not stop a pass

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** History that could be read after the correction was dropped seconds later.
- **Cause:** Before a drop, nodes asked only whether a retention was set.
- **Fix:** A pass goes on only if the setting is no longer than the one that it was planned with. Changing the setting cancels passes that are announced. One that is already decided takes effect with the next write of the manifest.
- **Test:** `a_longer_retention_stops_a_pass_that_is_writing_or_concluding`.
- **Cost:** 64 reads for each change of the setting.
