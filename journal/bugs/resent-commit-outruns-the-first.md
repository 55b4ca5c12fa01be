# A resent `COMMIT` was called unsaved while the first still ran

**Found by** reading, and shown by a test of the fixes, by a model.

**How it showed.** The second sending went to a node that could not dial the holder, and got `STREAM_EXPIRED`. The sequencer's node was then stopped, and the first sending was saved.

**Cause.** The verdict rests on a refusal that lives in one sequencer's memory. An open transaction may commit under the next.

**Fix.** The verdict first waits for a turn. A first sending that is running in one ends before.

**Left at the time.** A first sending that has no turn yet, or that loses it to one change of sequencer and then meets another, can still be saved.
An id makes that safe. Binding each commit to one sequencer would fail sound transactions whenever a shard moves, and `OUTCOME_UNKNOWN` for every holder that is out of reach would leave tills in doubt at each crash. Neither was tried.

**Test.** `test_a_commit_is_not_called_unsaved_while_it_runs_out_of_reach`. What was left has since been fixed by [a ban in the bucket](ban-deleted-after-an-hour.md), and its test is `test_a_commit_that_was_called_unsaved_is_not_saved_under_the_next_sequencer`.

**Cost.** A `COMMIT` whose stream is gone waits behind the volume's writers for its error.
