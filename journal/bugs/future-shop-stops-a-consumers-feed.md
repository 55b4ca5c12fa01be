# A cursor for a shop that was yet to be made stopped its consumer's feed

**Found by** an independent check of clients' records, by a model.

**How it showed.** A consumer saved a cursor at 0 for such a shop, as the manual allows. A feed by its name alone then failed with `no_such_volume`, and gave no commit of its other shops.

**Cause.** The saved volumes were followed as if the client had named them, and there a missing one is taken for a misspelling.

**An attempt, undone.** A cursor at 0 was to wait for its volume if it had the empty state's checksum, as only a node gives that. But no cursor at 0 keeps a checksum.
So every misspelt name waited in silence, as a review by a model found, and our test passed only through that mistake.

**Open.** Clients resume by name, so a cursor needs a new field that says to wait, in all clients and over HTTP. The error is loud, and a feed with a prefix has none.

**Test.** `test_a_consumers_feed_waits_for_a_saved_volume_that_is_yet_to_be_made` in `python/tests/test_workers.py`. It is expected to fail.
