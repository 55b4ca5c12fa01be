# With the bucket's name in its endpoint a node waited for ever

- **Found by:** a reading of other projects' bug reports, by a model.
- **How it showed:** Some providers show an address that ends in the bucket's name. With it in `AWS_ENDPOINT_URL`, the node never became ready, and asked whether this was an S3 server.
- **Cause:** Puts and gets work, one folder deeper, so the trial at start passed. A listing reads as a get of a missing key. The trial had no listing, and later listings are tried again without end.
- **Fix:** A starting node lists an empty folder before it writes the cluster's identity, and exits if that is refused. `NoSuchKey` for a listing names this cause. That also covers the bucket's name in the host, which a check of the URL's path would miss.
- **Test:** `test_an_endpoint_with_the_buckets_name_ends_the_node`.
- **Cost:** One request at a node's start, beside the longer trial.
