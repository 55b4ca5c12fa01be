# `revert` read a large table while it held the write lock

- **Found by:** an independent test of the rewritten `revert`, by a model.
- **How it showed:** A slip had added a product, and 100 MB of sales referred to products without an index. Over a link of 100 Mbit/s, the command stopped the tills three times for 5 s, and failed.
- **Cause:** On a busy shop the undo is made again under the lock. That searched the sales again, which did not fit the cache.
- **Fix:** It remembers what the first search found, and then looks only at those rows and at the ones that the feed shows since. It catches up once more before it takes the lock. A larger cache would only have moved the limit. If an undo still outlasts its turn, the message says what to do.
- **Test:** `test_a_large_table_without_an_index_is_read_once_and_a_sale_meanwhile_counts`.
- **Cost:** A few more round trips on a busy shop, before the lock. The search is repeated under the lock if the schema has just changed, or the row that ended the first search has just gone.
