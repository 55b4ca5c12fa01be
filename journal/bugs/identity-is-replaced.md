# A missing identity was replaced

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A restarted node made a new identity, and refused the cluster's tokens and peers.
- **Cause:** A prefix without `identity` was taken for a new one.
- **Fix:** It is damage if `lanes/` or `shards/` has an object. The manual says how to recover.
- **Test:** `a_missing_identity_is_not_replaced`.
- **Cost:** Two listings at the first start on a prefix.
