# A Python worker waited for a commit that another had finished

- **Found by:** An independent test of the connectors, by a model.
- **How it showed:** A worker lost its node inside a new shop's large first commit, which another worker then handled. Back again, it kept its share and delivered nothing.
- **Cause:** A new volume had no cursor until its first commit was whole. So the node resumed it at the consumer's saved cursor, while the feed passed over all else until the rest of that commit came.
- **Fix:** A commit's first part gives the volume a cursor at 0.
- **Test:** `test_a_worker_asks_for_the_rest_of_a_new_volumes_commit_whatever_others_have_saved` in `python/tests/test_feed_resumption.py`, which failed without the fix.
- **Attempts and wrong guesses:** None.
- **Cost:** Both workers get that commit, as after any takeover.
