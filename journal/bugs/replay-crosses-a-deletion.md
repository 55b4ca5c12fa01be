# A replayed transaction was saved on a volume that had been deleted and made again

**Found** by an independent check of concurrent transactions, by a model. The serial path had it too.

A replay compares only results. A till that was silent while its shop was deleted, and made again with the same schema, often got the same results there. So the old tenant's sale was saved in the new one's volume.

**Fix.** A transcript keeps the LSN on which its client was last answered. Every replay first looks for a deletion among the commits since, saved or not. A connection remembers the range that it has looked at, so a busy shop's commits are each looked at about once.

**Test.** `test_no_replay_crosses_a_deletion`, in `test_sql_replays.py`. Both of its cases failed before.
