# Saves of one cursor took a node past its memory

- **Found by:** an independent test of bounds, by a model.
- **How it showed:** 600 consumers of 14,000 shops each saved one cursor, and a node of 1 GiB reached 1,904 MiB.
- **Cause:** A save counted only the cursors that were sent. It held several copies of all the consumer's cursors while it waited.
- **Fix:** A check keeps only the cursors that it needs, and a write keeps none while it waits for its second or for another node. From its last read until its answer, a write takes room for the whole consumer. Without room it lets go of it, waits for up to 4 s, and reads it again. What a node remembers by consumers' names is bounded too.
- **Tests:** `saves_of_one_cursor_by_consumers_of_many_shops` in `fencepost`'s `heap` tests, and `saves_of_large_consumers_take_turns_and_those_that_wait_too_long_are_refused` in `consumers`.
- **Cost:** One more read for a save that had to wait, and for a consumer's first feed with a new prefix. A node of 1 GiB writes five consumers of 14,000 shops at a time, so most of such a burst must try again. In a debug build on a busy machine, 47 and 77 of the 600 were saved, within 134 MiB. Before the fix, all 600 ran out of time there.
