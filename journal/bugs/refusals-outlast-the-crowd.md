# A slow shop went on refusing its tills after a crowd had left (partly open)

- **Found by:** an independent test of the new refusals, by a model. No release had the bug.
- **How it showed:** 48 tills changed one row, at 16 sales a second, and none was refused. 300 more came for 14 s and left. From then on about 27 `BEGIN`s a second got `OVERLOADED`, to the end of the run. The shop saved as many sales as before.
- **Cause:** For a second after any refusal, the window of [the line](../whole-transactions.md) fell from 64 to 16. The usual tills did not fit that, so their own refusals kept it small.
- **Fix:** The smaller window is gone. In the tester's script, the refusals now end within 4 s of the crowd.
- **Test:** `a_slow_shop_stops_refusing_its_usual_tills_when_a_crowd_has_left`. Without the fix, 32 tills were refused 578 times in its last 20 s.
- **Cost:** After an overload, a slow shop has 64 transactions to work off, and not 16. So one that makes under about 20 sales a second misses [the target of 5 s](../three-times-capacity.md) for its return. That target's case of 60 ms a sale is now `so_is_a_shop_that_makes_under_twenty_sales_a_second`, which is expected to fail.

## What stays open

The line itself is also kept short for a second after any refusal, to a quarter of a second's work. So the same loop holds for more tills than fit the window and that short line.
In `so_does_one_whose_usual_tills_outnumber_the_window`, which is expected to fail, 100 tills are never refused before the crowd. They are refused 1,660 times in 20 s, long after it.

A count of refusals cannot end this. Tills that try again look like a lasting overload, until they are allowed to wait.

**The fix to try:** Let only a wait that runs out, or a full line of 1,024, start the short line, and end it after a fixed time. A lasting overload would then pay with a spell of long waits each time, so measure its p99 and its return.
