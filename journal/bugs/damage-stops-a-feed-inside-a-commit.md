# Beside a damaged shard, a feed that was cut off inside a commit delivered nothing more

- **Found by:** an independent test of [the fix for damaged shards](damaged-shard-fails-listings.md), by a model.
- **How it showed:** A healthy shop's large commit stayed half delivered until the mend. A Python loop that read on after `Damaged` opened 200 feeds a second.
- **Cause:** Inside a commit, the Rust and Python clients did not ask to be `partial`, in case that commit was the damaged shard's.
- **Fix:** They always ask. If the commit is that shard's, the feed reports the damage once. Without `interleave` the others then wait for its last part, as they do for any commit's. Python pauses before it raises a `Damaged` that stops the whole feed.
- **Not done:** To give that commit up as a trouble. A loop that only reads on would then count its first parts twice.
- **Test:** `test_a_commit_that_the_damage_cuts_comes_whole`, `test_a_feed_that_cannot_go_on_does_not_spin` and `a_large_commit_comes_whole_though_another_shard_is_damaged_meanwhile`.
- **Cost:** That error comes 0.5 s later. A feed that waits for the damaged shard's commit receives the others' events twice.
