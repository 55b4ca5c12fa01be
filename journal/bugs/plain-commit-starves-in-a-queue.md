# A plain commit never got through a long queue for turns

**Found by** reading, by a model.

**How it showed.** Behind a queue of over 6 s, a commit without a turn was refused as `overloaded`. Each new try began at the end again.

**Fix.** After 3 s it goes ahead of all who wait, and still breaks into no turn that is held.

**Test.** `a_plain_commit_is_saved_behind_a_queue_that_is_longer_than_its_wait`, on the sequencer alone. It was not shown on a running node.

**Cost.** Those who wait for turns are passed by such commits. Not measured.
