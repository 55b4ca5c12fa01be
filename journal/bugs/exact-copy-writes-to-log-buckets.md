# A snapshot of the main bucket wrote to the original's log buckets

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** A node on the snapshot fenced the original, which then answered `damaged`.
- **Cause:** Copies were told by a date, which a snapshot keeps.
- **Fix:** The setting lists the main bucket's known addresses. A new one needs the answer of a running node, or `--moved`.
- **Test:** `a_copy_of_the_main_bucket_is_told_from_the_original_and_gets_none_of_its_log_buckets`, `a_new_address_of_the_main_bucket_needs_the_word_of_a_node_or_of_the_operator`.
- **Cost:** A copy at the very same address cannot be told, which is now an assumption.
