# The wait for a fresh head used up a turn

- **Found by:** a review of [the fix for old states in turns](turn-shows-an-old-state.md), by a model. No release had it.
- **How it showed:** On a lone node, a till that committed well within its `hold_ms` was overtaken in 19 of 20 turns.
- **Cause:** Without a [second clock](../second-clock.md) the head takes a read of the bucket, and the turn's time ran meanwhile.
- **Fix:** A turn waits at most 5 ms for its head. After that it is given up, and taken again once the head is there.
- **Test:** `the_wait_for_a_head_uses_up_no_turn`.
- **Cost:** Such a writer queues twice.
