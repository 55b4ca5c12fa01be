# A node deleted a user's folder named `blocks`

- **Found by:** a review of earlier records, by a model.
- **How it showed:** Whatever was in `blocks` under `--cache-dir` was gone after a start.
- **Cause:** The whole folder was taken for the cache of release 0.1.
- **Fix:** Only files with that cache's names are removed, and the folder only if that empties it.
- **Test:** `a_users_own_folder_named_blocks_is_left_alone`.
- **Cost:** None.
