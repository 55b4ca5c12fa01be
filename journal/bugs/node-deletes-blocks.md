# A node deleted a user's folder named `blocks`

- **Found by:** a review of earlier records, by a model.
- **How it showed:** Whatever was in `blocks` under `--cache-dir` was gone after a start. A later test found the same for `.draft` files in `volumes`.
- **Cause:** The whole folder was taken for the cache of release 0.1.
- **Fix:** Only files with that cache's names are removed, and the folder only if that empties it. In `volumes`, a file counts as the cache's only beside a `.pages` file of whole pages.
- **Test:** `a_users_own_folder_named_blocks_is_left_alone`, `only_a_caches_own_files_are_taken_from_the_folder_of_volumes`.
- **Cost:** None.
