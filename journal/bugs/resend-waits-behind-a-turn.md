# A lost commit stayed in doubt behind the next writer's turn

- **Found by:** a fault test, once, and then reproduced by a test of the project's own leads, by a model.
- **How it showed:** A sequencer froze with a till's commit, and another till kept the next turn for 45 s. The first `COMMIT` ended with an unknown outcome.
- **Cause:** The client sent its writes again as a plain commit. That waited for the turn, and only an LSN or a conflict ends a doubt.
- **Fix:** The client first takes a turn of its own, and a wait for that leaves no doubt. If the first turn has only lapsed, the sequencer refuses a strict commit of it for good after its 6 s, by a recall.
- **Test:** `test_a_commit_that_waits_behind_the_next_turn_is_not_in_doubt`, `the_commit_of_a_lapsed_turn_is_refused_for_good_if_the_next_turn_lasts`.
- **Not chosen:** To let the resend pass the turn. That fails the other till, which has done nothing wrong.
- **What is left:** A commit in doubt that lists its reads, or was made in no turn, is settled only once the turn has ended. Nothing that the sequencer remembers would hold for all its copies.
- **Cost:** Such a strict commit gets `conflict` where it got `overloaded`, and so must run again.
