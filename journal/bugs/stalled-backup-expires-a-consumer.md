# A backup that stalled recovered a consumer whose history had expired

- **Found by:** [an independent check of cursors and feeds](../check-of-cursors-and-feeds.md), by a model.
- **How it showed:** `backup` was paused for 30 s under a retention of 2 s. It and `recover` succeeded, and the recovered consumer got `expired`.
- **Cause:** A round reads the consumers, then the logs, and then what has expired. In between, a consumer can move on, and retention can follow it. No long stall is needed if the consumer is itself further behind than the retention, or if an erasure waits for it. In the same way, what has expired could pass the copied heads.
- **Fix:** If history has expired that a copied consumer needs, or past a copied head, the round reads all three again. A consumer that has not changed by then is as far behind in the cluster, and is copied as it is.
- **Tests:** `retention_passes_no_recovered_consumer_wherever_the_round_has_stalled` tries a cursor, a spill and a prefix. An erasure drops history through the same object, and has no test of its own. See also `nor_does_it_pass_a_recovered_head` and `a_consumer_that_has_expired_in_the_cluster_does_not_stop_the_backup`.
- **Cost:** A round in which history has expired decodes every consumer. One that is overtaken eight times in a row fails, and the next tries again.

Reading again whenever anything has expired would need no decoding. But under a short retention nearly every round would then start over.

## A recovery could lack a cursor from just before its time

The same check asked each recovery for every cursor that was saved before the time that `recover` prints, and five of 53 lacked one.
A second reader found that stricter than the manual, which promised only commits. An older cursor only brings repeats.

The check was kept, since one more reading of the clock makes it true: that time is now taken before the consumers are read. `recover --time` still goes by a time after that, so a later removal of a consumer stays out.
The test is `a_recovery_has_each_cursor_that_was_saved_before_its_time`.
