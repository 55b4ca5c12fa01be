# A reader was told an LSN, and then read at a later one

- **Found by:** an independent check of clients' records, by a model.
- **How it showed:** In a busy shop, a reader with a plain `BEGIN` started with the tills' first query. Its second query was answered at a later LSN, so a copy that followed the feed from the first counted sales twice.
- **Cause:** Such a transaction locks its rows in case it writes, and is replayed on a later snapshot if it finds its own outdated. Its earlier rows hold there too, but the LSN that came with them does not.
- **Fix:** It is told no LSN while it may still move. The request that ends it has the one at which all its rows hold. Keeping it on its first snapshot would instead fail each sale that reads two rows before it writes, if the second has changed. This [missed a reader that has no lock yet](reader-told-an-lsn-before-its-first-lock.md).
- **Test:** `test_a_reader_is_told_only_the_lsn_that_fits_all_its_rows`.
- **Cost:** A reader that wants its LSN before its end must use `BEGIN READONLY`.
