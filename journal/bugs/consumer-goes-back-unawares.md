# A consumer that is put back with the bucket is not told (open)

- **Found by:** a review of earlier records, by a model.
- **How it showed:** It got LSNs that it had handled once more, as other commits, with no error.
- **Cause:** Its cursors are in the bucket, so nothing of the lost history is left for a consumer that starts afresh.
- **Fix:** The manual's steps keep `consumers/`, and a kept consumer gets `diverged`.
- **Test:** `a_consumer_whose_saved_cursor_outlives_its_history_is_told`. Expected to fail: `a_consumer_that_is_put_back_with_the_log_is_told`.
- **Attempts:** No cure exists if those objects go back too: the bucket and the consumer's request are then exactly those of the moment of the copy, when going on was right.
- **Other witnesses:** An object's `Last-Modified` shows that it was copied, but a sound move to another bucket shows the same, and a snapshot of a disk shows nothing. A node's disk cache may be gone, and so may the node. Either would stop sound consumers, or miss the case. A consumer that keeps running, or keeps one checked cursor of its own, is told.
- **Cost:** None.
