# A salvage ran beside live nodes once `log-owner` was lost

- **Found by:** an independent test of the log of 0.7, by a model.
- **How it showed:** Commands called the cluster a copy, and advised `--salvage`. That exited with 0 while the sequencer went on, and the shard was `damaged`.
- **Cause:** A missing `log-owner` passed for a copy's, and a copy's salvage called no roll.
- **Fix:** Every salvage calls the roll. A missing or corrupt `log-owner` is damage, and its salvage needs `--gone` as the original's does.
- **Test:** `no_salvage_runs_beside_a_node_whatever_the_prefix_is_taken_for`.
- **Cost:** A copy that has the marks of the original's nodes waits 15 s for them.
- **Left:** A copy's salvage takes silent nodes for the original's. So it misses a node that is paused for all of that time, if the prefix is the original after all.
