# A pass by release 0.5 drops an erasure's receipts

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** After an erasure, a node of 0.5 expired history of another shop in the shard. An erased sale that was sent again then got `OUTCOME_UNKNOWN`, also from 0.6. Nothing was saved twice.
- **Cause:** The receipts are a trailing field of the ledger, which 0.5 leaves out when it writes one.
- **Fix:** None was tried, so it is open. `erase` could refuse until the way back to 0.5 is closed, but both releases write format 5, so nothing closes it.
- **Test:** `test_an_erased_sale_learns_its_outcome_after_its_pass_of_retention`, which is expected to fail.
