# A lost commit stayed in doubt behind the next writer's turn

- **Found by:** a fault test, once, and then reproduced by a test of the project's own leads, by a model.
- **How it showed:** A sequencer froze with a till's commit, and another till kept the next turn for 45 s. The first `COMMIT` ended with an unknown outcome.
- **Cause:** The client sent its writes again as a plain commit. That waited for the turn, and only an LSN or a conflict ends a doubt.
- **Fix:** The client first takes a turn of its own, and a wait for that leaves no doubt. If the first turn has only lapsed, the sequencer refuses a strict commit of it for good after its 6 s, by a recall.
- **Test:** `test_a_commit_that_waits_behind_the_next_turn_is_not_in_doubt`, `the_commit_of_a_lapsed_turn_is_refused_for_good_if_the_next_turn_lasts`.
  The first took 123 s, which was no hang. Its rival was on the till's own node, and so waited for the till's open transaction to use up its `turn` of 120 s. On another node it takes 4 s, and still fails on 0.5.
- **Not chosen:** To let the resend pass the turn. That fails the other till, which has done nothing wrong.
- **Second fix:** That left out commits that list their reads, as a later commit need not conflict with those. If one was made on a tip, the sequencer now bars that attempt for its whole tenure, up to 256 for a volume.
  A rerun with the same id has another turn, and passes. The test is `so_is_one_that_lists_its_reads_although_later_commits_leave_those_alone`.
- **Third fix:** A commit on a durable state cannot be barred, as a copy of it is good at any later sequencer. But its node knows who got each copy. Once all of those have been replaced, it sends the successor
  an only copy, whose refusal shows that the commit is not in the history. The writer then runs again or gets `overloaded`, as if no link had broken. Sequencers of 0.5 give the same answer.
  The tests are `a_commit_that_was_lost_with_its_sequencer_is_not_in_doubt_behind_a_long_turn` and `only_a_successor_of_all_who_got_a_copy_can_end_the_doubt_without_a_conflict`.
- **What is left:** If the client has lost its own node, or only a link broke, a copy may still be on its way. Each resend is then refused as `overloaded` after 6 s, until the turn ends, which is within 120 s.
  A conflict would be a lie, as the model shows without `BarNeedsATip`. Only a commit in the log could end that doubt in this format, and it would fail the holder of the turn. `a_commit_of_no_turn_is_settled_behind_a_long_turn` is expected to fail.
- **Cost:** Such a commit gets `conflict` where it got `overloaded`, and so must run again.
