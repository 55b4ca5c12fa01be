# Two tills under BEGIN IMMEDIATE were both told to go ahead

**Found** by [an independent check of concurrent SQL](../check-of-concurrent-sql.md), by a model. No release had it.

Only the reads of a statement's rows and of its `WHERE` were locked. But its count and its error tell as much: the last item under a `CHECK`, a trigger that raises, an upsert's condition, `HAVING`.
The schema, `user_version` and `sqlite_sequence` had no lock at all. Two programs that asked one thing by different indexes or tables never met. And polls of an empty queue made their statement count as harmless.
One of the two tills then failed at `COMMIT`, perhaps after it had charged a card.

**Fix.** The rule is turned round: every read is told, but for [a few kinds that are blind](../../crates/sql/src/concurrent/touches.rs). A `CHECK` on a count has a margin, and programs that ask in different ways exclude each other.
A statement that finds rows has another habit than one that finds none. [The journal](../locks-and-ids.md#what-a-statement-tells) has each rule.

**Tests.** `test_of_two_tills_that_ask_whether_to_go_ahead_only_one_is_told_so` and `test_polls_of_an_empty_queue_do_not_make_its_lock_shared`, in `test_sql_locks.py`.
