# A backup wrote to the cluster's bucket

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** With another spelling of the endpoint, it wrote into the nodes' marks and replaced `log-buckets`. With keys that cannot put, it failed and suggested `--salvage`.
- **Cause:** Every command asked the nodes whether an unknown address was the original's.
- **Fix:** A backup asks nobody. It refuses, and says to use the nodes' endpoint or to run `log-buckets --moved` once. Watching for a manifest to change would have passed by day and failed by night.
- **Test:** `a_new_address_of_the_main_bucket_needs_the_word_of_a_node_or_of_the_operator`.
- **Cost:** One more step for a new endpoint.
