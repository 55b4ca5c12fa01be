# Two programs in one shop deadlocked steadily

**Found** by [an independent check of concurrent SQL](../check-of-concurrent-sql.md), by a model. No release had it.

One kind of sale inserted first and then lowered its stock, while another locked its stock and then inserted. Of these 2-3% failed. A report or a stock-take failed sales too.
A program that was likely to deadlock took the gate, but that kept out only those who took it as well.

**Fix.** Every writer takes the gate, and most share it. Two programs that have deadlocked under `BEGIN IMMEDIATE` are kept apart there for the next 16,384 transactions.

**Test.** `two_programs_that_have_deadlocked_are_kept_apart`, in the scheduler's model. The check's own mix then failed 1 sale of 495, the first, and its reports and stock-takes none.
