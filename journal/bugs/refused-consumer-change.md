# A refused skip or removal took effect later

- **Found by:** an independent check of clients' records, by a model.
- **How it showed:** `fencepost skip` exited with 1, or a removal got `unavailable`, and the put landed afterwards. The consumer then missed commits, or lost a cursor that had been acknowledged.
- **Cause:** A write that ran out of time was called refused, on the node and again in the clients.
- **Fix:** Once its write has begun, a skip or a removal that does not succeed is `outcome_unknown`. Both clients keep that doubt through their retries.
- **Test:** `test_a_skip_or_a_removal_that_may_still_land_is_not_called_refused`.
- **Cost:** None.
