# `BEGIN IMMEDIATE` can fail for another till's sake, and a poller by time can miss sales

**These stay open in part.** Both were known issues of 0.7, which an independent test, by a model, reproduced. Neither happens on a serial shop.

| case | now | why no more |
|---|---|---|
| `PRAGMA page_count` differs in the replay. | [Fixed.](reads-that-no-lock-covered.md) | |
| Two tills take rows in opposite orders. | A program that has once done so, even with nobody else there, stays at the gate. Only its very first time can fail. | Each till has been told one row before the node hears of its second. Only a gate for every program with two locks prevents that, which held `bank` to a fifth of its rate. |
| A first large basket outgrows its block of ids. | It still fails. | It has been told an id below its neighbour's, and needs one above. Without blocks, [sales ran at a sixth of the rate](../latches.md#what-is-left). |
| A poller asks for `at > last`, by SQL's time. | It still misses sales with equal times. The manual says to use `>=`. | Times could rise strictly if no commit borrowed one. But each `SET updated = now` would then wait in the order while it holds its rows, and so deadlock where it now does not. Times in whole seconds would still be equal. We did not build it. |
| A poller goes by a time that the program took under `BEGIN IMMEDIATE`. | It still misses sales. | The node cannot tell that a value is a time, nor when it was taken. Only one writer at a time orders those. |

- **Tests, expected to fail:** `test_nor_does_one_that_has_always_taken_them_in_order`, `test_a_first_large_basket_does_not_fail` and `test_times_that_a_program_takes_under_begin_immediate_rise_with_the_commits`.
