# A pass by release 0.5 drops an erasure's receipts

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** After an erasure, a node of 0.5 expired history of another shop in the shard. An erased sale that was sent again then got `OUTCOME_UNKNOWN`, also from 0.6. Nothing was saved twice.
- **Cause:** The receipts are a trailing field of the ledger, which 0.5 leaves out when it writes one.
- **Fix:** `erase` refuses while a node of 0.5 has a mark under `nodes/`. Such a node also serves erased states from memory, and makes no pass for an erasure.
- **Test:** `test_erase_waits_for_the_upgrade`.
- **Cost:** A node of 0.5 that has crashed must be named with `--gone`.
- **Open:** That does not help a cluster which goes back to 0.5 afterwards, so `test_an_erased_sale_learns_its_outcome_after_its_pass_of_retention` is still expected to fail.
- **An attempt:** A pass also stored each block of receipts under `receipts/VOLUME/`, which 0.5 leaves alone, and a search that found none in the ledger looked there. The test then passed. It was not kept. Nothing would ever delete those objects, so the times and digests of erased sales would outlast every retention, and no backup would have them. They are also tied to no history: after a bucket is put back, they could call a lost sale saved. `OUTCOME_UNKNOWN` is true, and safer than that.
