# A crowd on one row shuts out the sales of other rows (open)

- **Found by:** an independent test of the new refusals, by a model. It is a regression from 0.7, which had no [line](../whole-transactions.md).
- **How it shows:** 16 tills sell random rows of one shop, at 150 to 230 sales a second. 300 more come, and all want one row. The first 16 then save under one sale a second, and get `OVERLOADED` at `BEGIN`. That was so in three runs of three.
  As the crowd arrives, 28 to 92 sales also fail after their `BEGIN`. The quick tills have raised the window towards 192, which is 12 s of that row's work.
  In one run of 0.7.0, the 16 kept 217 of their 245 sales a second, but about 400 of the crowd's sales failed halfway. No answer was wrong.
- **Cause:** A transaction that waits for a lock takes room in its volume's window. So one row's waiters fill it, and the whole shop goes at that row's pace. The line cannot know which rows a `BEGIN` will want.
- **Test:** `a_crowd_on_one_row_leaves_room_for_the_sales_of_other_rows` is expected to fail. It has the real line, and a mutex in place of the scheduler. A fix must make that stand-in report its waits as the scheduler then does.

## The fix to try

Count only the first few waiters for one lock in the window. Give each lock's queue a bound of what it can serve in time, and refuse a transaction past it only if it holds nothing yet.
That refusal would come after a lone `BEGIN` has been answered, which breaks today's rule that a transaction is refused at its first request or never. The node could instead keep such a transaction waiting apart, but then it can run out of time halfway, as in 0.7.

We tried neither. Both change the scheduler, and there was no time left to test that.
