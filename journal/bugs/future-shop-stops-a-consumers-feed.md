# A cursor for a shop that was yet to be made stopped its consumer's feed

**Found by** an independent check of clients' records, by a model.

**How it showed.** A consumer saved a cursor at 0 for such a shop, as the manual allows. A feed by its name alone then failed with `no_such_volume`, and gave no commit of its other shops.

**Cause.** The saved volumes were followed as if the client had named them, and there a missing one is taken for a misspelling.

**An attempt, undone.** A cursor at 0 was to wait for its volume if it had the empty state's checksum, as only a node gives that. But no cursor at 0 keeps a checksum.
So every misspelt name waited in silence, as a review by a model found, and our test passed only through that mistake.

**Fix.** The node tells the engine by name which volumes to wait for: those that the consumer has saved at 0, whether or not the request names them, and with snapshots too. Any other missing name is still refused.
Clients reconnect with cursors and no consumer, so they now set `FollowRequest.resumes`, with which any cursor at 0 waits.

**Tests.** `test_a_consumers_feed_waits_for_a_saved_volume_that_is_yet_to_be_made` and `test_a_named_volume_is_waited_for_only_if_the_consumer_has_saved_it` in `python/tests/test_workers.py`. Both failed before.

**Cost.** A new field. A client of 0.5 that reconnects before the volume is made still gets `no_such_volume`, as does any client from a node of 0.5. A name that was misspelt in a save is waited for, and shows in `fencepost consumers` with the head 0.
