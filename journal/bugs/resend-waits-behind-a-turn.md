# A lost commit stayed in doubt behind the next writer's turn

- **Found by:** a fault test, once, and then reproduced by a test of the project's own leads, by a model.
- **How it showed:** A sequencer froze with a till's commit, and another till kept the next turn for 45 s. The first `COMMIT` ended with an unknown outcome.
- **Cause:** The client sent its writes again as a plain commit. That waited for the turn, and only an LSN or a conflict ends a doubt.
- **Fix:** The client first takes a turn of its own, and a wait for that leaves no doubt. If the first turn has only lapsed, the sequencer refuses a strict commit of it for good after its 6 s, by a recall.
- **Test:** `test_a_commit_that_waits_behind_the_next_turn_is_not_in_doubt`, `the_commit_of_a_lapsed_turn_is_refused_for_good_if_the_next_turn_lasts`.
- **Not chosen:** To let the resend pass the turn. That fails the other till, which has done nothing wrong.
- **Second fix:** That left out commits that list their reads, as a later commit need not conflict with those. If one was made on a tip, the sequencer now bars that attempt for its whole tenure, up to 256 for a volume.
  A rerun with the same id has another turn, and passes. The test is `so_is_one_that_lists_its_reads_although_later_commits_leave_those_alone`.
- **What is left:** A commit in doubt that was made on a durable state is refused as `overloaded` every 6 s, and is settled only once the turn has ended. A copy of it is good at any later sequencer, so only a commit in the log could refuse it for good,
  and that would fail the holder of the turn. `a_commit_of_no_turn_is_settled_behind_a_long_turn` is expected to fail.
- **Cost:** Such a commit gets `conflict` where it got `overloaded`, and so must run again.
