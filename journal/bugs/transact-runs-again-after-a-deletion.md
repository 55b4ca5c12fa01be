# `transact` ran again after its volume was deleted

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** A shop was deleted and made again with another price, in the middle of a sale. `transact` saved the sale in the new shop, where the manual promises an error.
- **Cause:** The driver asked about a deletion only if the replay gave the same results.
- **Fix:** It asks after every replay, and for a transaction that is too large to replay.
- **Wrong guess:** That it need not ask after `SQLITE_BUSY`. A deferred transaction that has only read gets that for a deletion too.
- **Test:** `test_nor_run_again_if_the_new_volume_gives_other_results`.
- **Cost:** A request and a read of the bucket for each conflict, before the transaction runs again. It holds no locks by then. Not measured.
