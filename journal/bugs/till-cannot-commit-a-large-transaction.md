# A till's transaction of over 32 MiB was forbidden

- **Found by:** a review of earlier records, by a model.
- **How it showed:** The extension gave `access permission denied`, though the manual allows transactions up to the whole volume.
- **Cause:** Clients stream such a commit, and the node took every streamed commit for a possible import.
- **Fix:** A streamed commit is judged like any other, by its origin and its resize. The old rule stopped no thief, who could overwrite every page in smaller commits.
- **Test:** `test_a_till_may_commit_more_than_fits_in_one_message`. `test_each_interface_names_the_author_and_lets_a_till_only_sell` still sees imports refused.
- **Cost:** None.
