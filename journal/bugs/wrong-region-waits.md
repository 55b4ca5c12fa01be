# With a wrong region a node waited for ever

- **Found by:** a reading of the S3 library's source, by a model.
- **How it showed:** S3's 301 counted as an outage.
- **Cause:** The library reports a redirect without a location with no status.
- **Fix:** That error is read as a 301, so the node exits and names `AWS_REGION`.
- **Test:** `a_redirect_without_a_location_is_a_wrong_region`, on a mock.
- **Cost:** None.
