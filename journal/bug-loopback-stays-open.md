# A loopback node stayed open after the first token

- **Found by:** a review of earlier records, and an independent test of backups, both by models.
- **How it showed:** Requests without a token committed for 3 s after the first token, and for good on a node that could not read `guarded`. A copy from before the first token opened nodes again.
- **Cause:** Not knowing of a token counted as knowing that there was none, and one object was the only record.
- **Fix:** A node takes changes without a token only under a lease of 8 s from a read that found no marker, and the first `fencepost token` waits that lease out. A node also notes the first token in its cache folder, and writes the markers again if they are gone.
- **Test:** `test_nothing_commits_without_a_token_once_one_is_issued` and `test_a_node_remembers_the_first_token_when_an_older_copy_is_put_back`.
- **Attempts and wrong guesses:** A lease on one key would stop commits whenever the machine of the store that has that key froze, so either of two keys renews it. Reads are not under the lease: every cluster without tokens would lose its cached reads in an outage. So a node that is cut off from the bucket still serves reads without a token.
- **Found in the fix,** by an independent test of it, by a model: a second command that ran during that wait returned at once. It now waits by the age of the marker (`test_a_token_that_follows_the_first_at_once_waits_as_well`).
- **Cost:** The first token takes 9 s. A node without tokens refuses changes after 8 s without the bucket, and reads it once a second.
- **Open:** `test_a_node_without_the_bucket_serves_no_read_without_a_token` is expected to fail.
