# A lone read failed a later `BEGIN IMMEDIATE`

- **Found by:** an independent test of the reworked Python driver, by a model.
- **How it showed:** With `isolation_level=None`, `fencepost.connect` refused a transaction that read and wrote by itself, because the volume had changed since an unrelated earlier read. It worked on 0.7.
- **Cause:** [The new check of lone reads](python-guard-gaps.md) counted them against any next write.
- **Fix:** Where writes commit by themselves, `BEGIN` or `SAVEPOINT` outside a block forgets earlier reads. Such a program says itself where its transactions begin. Lone writes and blocks are still checked.
- **Rejected:** Forgetting them only once the transaction reads. That would still refuse a transaction that only adds a sale.
- **Test:** `test_with_no_isolation_level_a_transaction_starts_afresh`, and the one after it.
- **Cost:** A program that reads before its `BEGIN`, and writes the value back after it, can lose an update, as on 0.7 and on a local file.
