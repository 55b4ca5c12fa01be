# A sequencer that wakes from a pause logs damage in a whole bucket (open)

- **Found by:** An independent check of clients' records under faults, by a model.
- **How it showed:** A sequencer was paused for 7 s. Within 0.1 s of waking it logged `cannot merge: the object shards/... is damaged: it is missing`, or a warning with the same words about the states of former forks. `verify` passed, no client got `damaged`, and nothing was lost. A script showed it in 4 runs of 7, and in none of 3 controls.
- **Cause:** Its successor had merged the same segments and deleted them. The old sequencer's merge missed one before the lane heard that it was fenced. `Compactor::note` logs that without asking whether the lane is still its own, and so does `Pins`. By reading, so does a sweep that is the sequel of another.
- **Fix:** None yet. Each of these lines should wait for a proof that was sent after the failure, as `Running::report_loss` does. `Pins` serves all of a node's lanes and knows none of them, so its errors would have to be passed up through retention. That was too much to change just before a release.
- **Test:** `a_sequencer_that_wakes_inside_a_merge_logs_no_damage` in `crates/sim/tests/sim/compaction.rs`, which is expected to fail. It shows the merge's line for each of its eight seeds. No test shows the warnings.
- **Attempts and wrong guesses:** None was built. Logging only under the lease would hide real damage on a bucket that takes longer to answer than the lease's 300 ms.
- **Cost:** None.
