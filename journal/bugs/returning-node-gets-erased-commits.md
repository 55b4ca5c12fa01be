# A node that returned after an erasure was sent the erased commits

- **Found by:** an independent test of erasing under faults, by a model.
- **How it showed:** A node had read a shop, and was paused while a customer was added and erased. After it woke, it exported a state with that customer, whom it had never held.
- **Cause:** A sequencer forgot compacted commits only at its next flush, which a quiet lane never makes. It sent them to a follower that was behind.
- **Fix:** A sequencer forgets a shard's compacted commits when it stores a pass of retention. `erase` also [waits for every node](../roll-call.md), so this now matters only for a node that was wrongly named as gone.
- **Test:** `a_node_that_was_wrongly_named_as_gone_gets_no_erased_commit_and_is_listed_again`.
- **Cost:** After a pass, a follower that was behind starts at the head, and catches its cache up from segments.
