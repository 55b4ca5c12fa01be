# A node that was paused called a short script too slow

**Found by.** An independent test of `migrate`, by a model.

**How it showed.** A node was stopped for 7 s. Scripts of 0.1 s that it was running failed with `too_large`, which `migrate` does not try again. Release 0.3 does the same.

**Cause.** The pause counted towards the request's 5 s.

**Fix.** A thread ticks ten times a second, and a gap of over 1 s is a pause. A request that runs out of time within 5 s of one gets `UNAVAILABLE`.
Its time is not made longer, as its turn and its client's patience have run on.

**Test.** `test_a_pause_of_the_node_is_not_blamed_on_the_request`.

**Cost.** One thread. A request that really is too slow hears so only at its next try, if it met a pause. Many short stalls still count against it.
