# A sequencer that woke from a pause logged damage in a whole bucket

- **Found by:** An independent check of clients' records under faults, by a model.
- **How it showed:** A sequencer was paused for 7 s. Within 0.1 s of waking it logged `cannot merge: the object shards/... is damaged: it is missing`, or a warning with the same words about the states of former forks. `verify` passed, no client got `damaged`, and nothing was lost. A script showed it in 4 runs of 7, and in none of 3 controls.
- **Cause:** Its successor had merged the same segments and deleted them. The old sequencer's merge missed one before the lane heard that it was fenced. `Compactor::note` logged that without asking whether the lane was still its own, and so did `Pins`. By reading, so did a sweep, a flush, and a node that was paused while it loaded a new lane's shards.
- **Fix:** Each of those lines now waits for a proof that was sent after the failure (`crates/engine/src/lanes/alarms.rs`). A deposed sequencer gets none, and its lane ends in silence. `Pins` is told which lane asks, which was a smaller change than passing its errors up: those must not stop the merge.
- **Test:** `a_sequencer_that_wakes_inside_a_merge_logs_no_damage`, which showed the merge's line for each of its eight seeds. No test shows the other lines.
- **Attempts and wrong guesses:** Logging only under the lease would hide real damage on a bucket that takes longer to answer than the lease's 300 ms.
- **Cost:** Real damage is logged about 0.2 s later. Clients get their errors as soon as before.
