# A consumer that was put back with the bucket was not told

- **Found by:** a review of earlier records, by a model.
- **How it showed:** It got LSNs that it had handled once more, as other commits, with no error.
- **Cause:** Its cursors are in the bucket, so no byte of the lost history is left for a consumer that starts afresh.
- **Wrong guess:** That no cure exists, because a sound move to another bucket looks the same. It does, but one command after a planned move is a small price.
- **Fix:** Nodes [notice a copy by an object's date](../put-back-consumers.md), and refuse every consumer until an operator confirms it.
- **Test:** `a_consumer_that_is_put_back_is_told_on_the_stand_in` and `..._on_minio`, and `crates/consumers/tests/lineage.rs`.
