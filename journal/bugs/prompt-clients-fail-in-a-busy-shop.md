# Prompt clients of an ordinary application failed more often than on a serial shop

- **Found by:** a test with an application that nobody had tuned to, by a model.
- **How it showed:** 7-10% of transactions got `UNAVAILABLE` or `SQLITE_BUSY`, and some waited 28 s while the median was under 1 s.
- **Cause:** A program left the gate once it had seldom waited there, and all its waiters then deadlocked at once. One that had to ask for the gate again went to the back of the line. A plain `BEGIN` that read first never came to the gate. And a lone `BEGIN IMMEDIATE` did no waiting, so one request had to do it all.
- **Fix:** Each of the four has its remedy in [the decision](../exact-locks.md#fair-waiting).
- **Test:** `test_a_program_that_has_once_taken_rows_out_of_order_does_not_deadlock`, `one_that_must_ask_again_keeps_its_place_in_the_line` and `test_a_program_that_reads_before_it_writes_takes_the_gate_too`. [A line before `BEGIN`](../whole-transactions.md) has since replaced the fourth remedy, and its test.
- **Cost:** Programs that take rows in no common order run one at a time under `BEGIN IMMEDIATE`, even if they seldom meet.
