# A row that its reader deleted or rewrote was not held

- **Found by:** an independent test of [the new locks](../exact-locks.md), by a model, before their release.
- **How it showed:** A till took a job by `DELETE ... RETURNING` under `BEGIN IMMEDIATE`. A rival's batch was told the same job, and both committed. A batch also changed a row that a till had read after a `REPLACE`, or after a `DELETE` that `ROLLBACK TO` had undone. And an `UPDATE` that SQLite runs as a deletion and an insertion was no mutex.
- **Cause:** A row that a transaction has added needs no hold, and we took any row whose key it had written for one of those. The mutex counted only rows that were overwritten in place.
- **Fix:** A transaction notes whether each row or key was there when it first came to it, and holds all that were. It also holds a key that it has written and then misses, and everything once it has come to 4,096 rows and keys. A first statement's mutex includes the rows that it finds and removes.
- **Not chosen:** To hold the added rows too is simpler. But each insertion of a unique key would then take a hold, mostly out of order, and such programs are run alone. We did not measure that.
- **Test:** `test_a_row_is_held_although_its_holder_has_written_its_key`. Without the fix 14 of its 16 cases fail. The two with a trigger pass anyway, and guard the new rule. `test_a_row_that_a_till_has_added_itself_is_not_held` guards the other side.
- **Cost:** One more lookup in a hash table for each column that a concurrent transaction reads, which we did not measure. A first `DELETE` or `REPLACE` after a plain `BEGIN` can now keep a batch that reads its row waiting.
