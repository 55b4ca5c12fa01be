# A cursor for a shop that was yet to be made stopped its consumer's feed

**Found by** an independent check of clients' records, by a model.

**How it showed.** A consumer saved a cursor at 0 for such a shop, as the manual allows. A feed by its name alone then failed with `no_such_volume`, and gave no commit of its other shops.

**Cause.** The saved volumes were followed as if the client had named them, and there a missing one is taken for a misspelling.

**Fix.** A cursor at 0 that has the empty state's checksum waits for its volume. The node gives saved cursors that checksum, and clients resume with it, so no request has a new field.

**Test.** `test_a_consumers_feed_waits_for_a_saved_volume_that_is_yet_to_be_made` in `python/tests/test_workers.py`.
