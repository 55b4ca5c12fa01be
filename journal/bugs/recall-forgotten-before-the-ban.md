# A cancelled transaction could commit if its node stalled before the ban

**Problem.** A node recalled an open transaction, searched for its commit, stored the ban, and said `STREAM_EXPIRED` if the sequencer was still the same. But a sequencer may forget a recall after 65,536 commits. If the node stalled for that long before the ban, the holder could look for the ban too early and then commit. It was found by reading and confirmed in the model. It was never seen on real nodes, where deadlines hide it unless a clock stands still.

**Options.** Repeating the loop when the permit has run out needs the tip, which that answer lacks. Banning first and recalling once is the simplest, but a node without the bucket would then not stop the transaction at all.

**Fix.** Recall, ban, prove the head, and recall again. Only the last recall counts, and the loop is gone. It costs one more question to the sequencer.

**Test.** `cancelled::needs_recalls_after_the_ban` in `crates/model` is the old order, and breaks the promise.
