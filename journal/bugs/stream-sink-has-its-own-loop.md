# The sink to Kafka and hooks had bugs that the sink to files had lost

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** With `--once` it exited with 0 after SIGTERM, and sent none of 20 sound shops if one volume could not be read. Without, it exited with 0 and no word when its only shop was deleted, and did not notice a skip.
- **Cause:** It had a loop of its own, on the feed of `follow`.
- **Fix:** Both sinks share their signals, and one `Goal` that says when `--once` is done and whether it has succeeded. The sink to Kafka and hooks always reads through a `Worker`, which looks for skips, and waits for a deleted shop to come back.
- **Not built:** One loop for both. Files keep their cursors in the target, and commit them with the rows on a timer. A stream sends at once and saves afterwards. Little but the goal was left to share.
- **Test:** `tests/streams/test_every_target.py` runs each case on a folder, Kafka and a hook.
- **Cost:** None.
