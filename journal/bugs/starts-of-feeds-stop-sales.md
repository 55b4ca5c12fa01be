# Thousands of feeds that started together stopped sales

- **Found by:** [a run of 6,000 consumers](../many-consumers.md) on real processes, by a model.
- **How it showed:** With 3,000 consumers on each node, every sale for 5 s ended with an unknown outcome. With 750, sales waited up to 8 s.
- **Cause:** A feed asks the sequencer for the head of each volume that it starts from now. One feed had 1,024 such questions under way at most, and a node had no limit. Commits queued behind 300,000.
- **Fix:** A node has 16 under way for each shard, for all its feeds. A volume whose cursor the node can check itself does not wait.
- **Test:** `a_crowd_of_feeds_that_start_from_now_holds_up_no_sale`.
- **Cost:** A feed of many volumes in one shard, as a worker's, takes a round trip for each 16 of them to start.
