# A node took the wrong server for a wiped log bucket

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** Its file had another server's endpoint. It confirmed its access, and moved the log there. A node with wrong keys started, and never read the mended file.
- **Cause:** The roll call asked only whether some bucket could be written. A bucket was opened once.
- **Fix:** Nodes open the bucket anew, and compare its identity. An empty bucket is taken for a wiped one only at an address where the cluster's has been seen. A node that two buckets refuse does not start.
- **Test:** `an_empty_bucket_at_an_unknown_address_is_not_taken_for_a_wiped_one`, `a_node_that_reaches_the_wrong_bucket_keeps_the_log_where_it_is_until_its_file_is_mended`.
- **Cost:** A node's start waits up to 2 s for a log bucket that is away.
