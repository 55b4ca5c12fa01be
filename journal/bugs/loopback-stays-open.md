# A loopback node stayed open after the first token

- **Found by:** a review of earlier records, and an independent test of backups, both by models.
- **How it showed:** Requests without a token committed for 3 s after the first token, and for good on a node that could not read `guarded`. A copy from before the first token opened nodes again.
- **Cause:** Not knowing of a token counted as knowing that there was none, and one object was the only record.
- **Fix:** A node serves reads and changes without a token only under a lease of 8 s from a read that found no marker, and the first `fencepost token` waits that lease out. A node also notes the first token in its cache folder, and writes the markers again if they are gone.
- **Test:** `test_nothing_commits_without_a_token_once_one_is_issued` and `test_a_node_remembers_the_first_token_when_an_older_copy_is_put_back`.
- **Attempts and wrong guesses:** A lease on one key would stop commits whenever the machine of the store that has that key froze, so either of two keys renews it. The first fix left reads out of the lease, to keep cached reads in an outage. A node that was cut off from the bucket then served them without a token, and its feeds went on (`test_a_node_without_the_bucket_serves_no_read_without_a_token`). It cannot tell an outage from being cut off, so only status and metrics stay outside the lease now.
- **Found in the fix,** by an independent test of it, by a model: a second command that ran during that wait returned at once. It now waits by the age of the marker (`test_a_token_that_follows_the_first_at_once_waits_as_well`).
- **Found in that change,** by an existing test: a `COMMIT` that was saved and sent again got `UNAVAILABLE`. Such a refusal on a stream is now `OUTCOME_UNKNOWN` (`test_a_saved_commit_is_not_called_expired_by_a_node_without_the_bucket`).
- **Cost:** The first token takes 9 s. A node without tokens reads the bucket once a second. After 8 s without it, it refuses reads and changes, and ends its feeds and sessions. Nodes with tokens are unchanged.
