# An erased customer stayed in a running node's cache folder

- **Found by:** a review of the known issues, by a model.
- **How it showed:** After `erase`, the node's files still had 10 of 10 names, in plain text.
- **Cause:** The disk keeps a page as it once was, and memory has the writes since. So a deletion changes no file.
- **Fix:** A node deletes the erased volumes' files before it confirms. It first waits for writes that are under way, and then stores no page of an earlier state, nor an index that was begun before.
- **Test:** `test_no_transaction_export_or_cache_file_outlives_an_erasure`.
- **Cost:** Each node fetches again those of the shop's pages that only its disk had. A node that cannot delete the files does not confirm. A node that is stopped during the erasure is not asked, and keeps its files.
