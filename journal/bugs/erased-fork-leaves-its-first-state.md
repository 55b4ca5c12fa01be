# An erased fork left its first state under its pin

- **Found by:** a review of `fencepost erase` on real processes, by a model.
- **How it showed:** A shop was renamed by a fork, and the old name's history expired. The shop was cut loose and erased. The command succeeded, but the customer stayed in the parent's shard.
- **Cause:** The command looked only at pins *on* the erased volumes, not at their own. The parent's shard would have let go at its next regular sweep, up to ten minutes later.
- **Fix:** The command notes the states that its volumes were forked from, through all generations. It waits while one has expired and is kept for no fork, and then for the deletes in its shard. To shorten that wait, a shard that keeps states for forks is swept ten times as often while any erasure is under way.
- **Test:** `erasing_a_former_fork_waits_for_the_state_that_was_kept_only_for_it`, and for the more frequent sweeps `a_parent_that_has_come_to_rest_is_swept_soon_when_its_former_fork_is_erased`.
- **Cost:** Those sweeps, and a listing of all pins at each of the command's looks.
- **A second fix:** Only the pin told of the parent, so a command that began just after the pin had gone did not wait for its pages. The first look now takes every state that is kept for no fork as a possible origin. The command also waits for the deletes that are due in every shard that retention has passed, unless it is damaged. A list of origins in the erasure's record would have missed a pin that ordinary retention had just released.
- **Its test:** `a_search_that_begins_after_a_forks_pin_has_gone_still_waits_for_its_first_state`.
- **Its cost:** A listing of those shards, and a wait for the imports that are under way there.
