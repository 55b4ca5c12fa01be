# `log-buckets` exited with 0 while no bucket could be spared

- **Found by:** [an independent check of cursors and feeds](../check-of-cursors-and-feeds.md), by a model.
- **How it showed:** A script emptied the three buckets in turn, each as soon as the command succeeded. The lane was then `damaged`.
- **Cause:** A wiped bucket joins again under a new identity, and is whole from then on. A lane's log gets there only with its next epoch. The command printed that, but its exit code went by the buckets alone.
- **Fix:** It fails until no lane has yet to move. When it changes the buckets, it now also waits for lanes that carry no shards.
- **Test:** `whole_buckets_are_no_success_while_a_lane_has_yet_to_move_there`. The two tests that wipe buckets in turn used to look for the word "Lane", and now go by the exit code. None has a lane without shards.
- **Cost:** Just after a lane was dropped, a change of buckets can take a minute longer. With no node running it still succeeds at once, and names the lanes.
