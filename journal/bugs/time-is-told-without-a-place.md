# A time was told without a place, and committed after a later one

- **Found by:** an independent test of the new locks, by a model, before their release.
- **How it showed:** With no fault, 1 in 1,365 commits had a time 216 ms older than the commit before, so a poller with `>=` missed it. A till changed a price and was told the time, while a seller that had read that price sent its commit.
- **Cause:** One that must wait for a lock gives up a place of which nobody has been told, and draws afresh after the wait. Since [a writer may pass a reader whose commit is sent](../gate-by-risk.md), giving up the place could itself end the wait. The lock was then granted at once, and the run's time and ids left the node with no place behind them. The model missed it, as its clients draw and lock in separate requests.
- **Fix:** Whoever gives up its place gets its lock only by a verdict, so its run always starts again.
- **Test:** `one_that_gives_up_its_place_to_pass_a_sent_reader_must_draw_again`.
- **Cost:** One more run of that request.
- **What that fix missed:** A second test, by another model, had a later statement turn an earlier one's loose time into a pinned one, and then wait for a row. The next run kept all times of statements that had been answered, though this one was drawn after its answer, in a place that was now gone. It was saved 1.4 s too old. A run now drops each time that was drawn since the last answer (`test_a_time_that_is_pinned_by_a_later_statement_is_drawn_again_after_a_wait`).
