# A folder's marker aborted every node

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** An empty object `consumers/` ended whatever listed the consumers.
- **Cause:** The S3 library drops the final slash, so the key was shorter than the folder that was cut from it.
- **Fix:** A listing gives only keys inside its folder. The checks for stale buckets skip empty objects.
- **Test:** `a_folders_marker_is_not_listed_in_it`.
- **Cost:** None.
