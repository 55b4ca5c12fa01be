# A save that was refused as expired moved its cursors

**Found by** reading, and shown by an independent test of the project's open leads, by a model.

**How it showed.** A save of two cursors got 410. One had moved, and the expired one was stored.

**Cause.** A save is written first and then checked against retention, since only that order decides their race.

**Fix.** A save is checked before its write too. If a pass wins between the two checks, the answer is `unavailable`, after which any save may have been stored. Its repeat gets `expired`.

**What could not simply change.** The feeds of rows in 0.5's clients ignore `expired`, and count on their other cursors being stored. A node that stored none would make `Feed::save` report a false success.
So over gRPC the request has `all_or_none`, which `save_cursors` sets in Rust and Python. HTTP always has it. Feeds use `save_cursors_of_feed`, which replaces three copies of that rule.

**Test.** The end of `test_history_expires_up_to_a_named_cursor_and_no_further`. The outside check counted a save with 410 as stored, and now demands that it is not.

**Cost.** One more round of reads, shared by shard, for a save with a volume that its node has not written for that consumer yet.
