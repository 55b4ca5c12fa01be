# One bucket passed for two log buckets

- **Found by:** [an independent check of log buckets](../check-of-log-buckets.md), by a model.
- **How it showed:** It had two prefixes, and two spellings of its endpoint. Its loss left the lane `damaged`.
- **Cause:** Endpoints were compared as text, and a server can have any number.
- **Fix:** The three buckets' names must differ.
- **Test:** `a_node_that_reaches_the_wrong_bucket_keeps_the_log_where_it_is_until_its_file_is_mended`.
- **Cost:** Three servers cannot use one name for their buckets.
