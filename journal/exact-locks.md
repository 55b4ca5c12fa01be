# Locks that depend on a transaction's text

This replaces [latches](latches.md) and [the learnt patience](patience.md).

## The problem

Programs use `BEGIN IMMEDIATE` as a lock around what they do elsewhere, such as charging a card. Release 0.7 kept that lock only where its guesses were right: it shared rows that crowds had read in vain, latched only some columns and the first 256 rows, and waited 0.5 s for a client unless it had learnt better.
Independent tests, by models, found 13 ways for two tills to be told "unpaid". Most needed no fault. The saved history was serializable in all of them, which is why the replay never noticed.

## The options

A prototype measured two fixed rules against 0.7, with 40 tills on ten shared cores. Each cell has two runs, in sales a second.

| load | 0.7 | each row that is told is held | one writer at a time |
|---|---|---|---|
| A, which reads prices | 372, 531 | 295, 463 | 46, 71 |
| A from 10 ms, with 64 tills | 265, 287 | 66, 72 | 9, 9 |
| B, which writes back what it reads | 97, 111 | 105, 93 | 40, 51 |
| D, line by line | 511, 496 | 72, 86 | not run |
| `bank` | 592, 639 | 597, 622 | 109, 126 |
| A under a plain `BEGIN` | 531, 546 | 566, 523 | 551, 546 |
| `bank` with two tills that stall, waiting 0.5 s | 373, 273 | 291, 258 | 43, 39 |
| The same, waiting 5 s | 129, 105 | 168, 117 | 34, 25 |

We took held rows and the 5 s. That is free where programs change what they read, and a plain `BEGIN` gives the others their rate back. One writer at a time can have no hole, but a serial shop already offers it.

## The rule, and the choices within it

| choice | why |
|---|---|
| A *hold* is a lock of its own, beside the locks on columns. | The replay needs only columns, so plain `BEGIN` keeps passing blind changes of a count. |
| Writers *heed* holds, and do not take them. | Two blind changes still pass each other. To hold every changed row would make A under `BEGIN IMMEDIATE` deadlock on unsorted baskets. |
| A hold ends at `COMMIT`, or when that is sent if the row has changed. | Until it is saved, A would be as slow as B. The changed columns are locked until then anyway. |
| Only a lone `COMMIT` ends holds early. | In `INSERT; COMMIT`, the insert is not locked yet, so the next holder could be told that there is no payment. |
| In a deadlock, a hold gives way once its client has asked to commit. A heed always does. | No client counts on either. Any other loser is told at once. |
| A pass over a table holds all of it. | It needs no call for each row, and the pass already kept all inserts out. |
| A pass over an index holds just the rows that it comes to. | `WHERE user = ? AND at > ?` would otherwise stop all updates of its table. |
| The 5 s apply to a plain `BEGIN` too, once it has written. | With 0.5 s and no learning, a slow till would fail at every try. |
| Habits only add exclusion, and never forget it. | Nothing then rests on them, and the counts of harmless commits are gone. |

The random test in `crates/sql/tests/test_sql_holds.py` fails on 0.7 for each of its four seeds, and catches each of its five planted faults. It also found a mistake of this change: a query that began with `fencepost_note` held its rows before it came to the gate, and so deadlocked.

## Fair waiting

We ran a web shop of nine kinds of transaction, with the statements of each in a random order, for 30 to 45 s. It had 40 clients. Where it says so, four were 60 ms away, and three paused for 1 to 4 s in three of ten transactions.
These are the shares of prompt clients' transactions that failed, one figure for each run. The new code was a debug build, on five cores of a machine with a load of 50 or more, so the rates mean nothing.

| load | 0.7 | holds alone | with the remedies below | serial |
|---|---|---|---|---|
| `BEGIN IMMEDIATE`, all prompt | 1.8% | 0, 0, 0, 1.5% | 0, 0 | 0 |
| `BEGIN IMMEDIATE`, with pauses | 0, 2.4% | 0.7, 3.7% | 0 in eight runs, 2.0% in one | 0 in five runs; 3.8, 4.0, 11.7% |
| Plain `BEGIN`, all prompt | 13.5, 14.3% | 13.5, 14.3% | 0.8, 2.1% | 5.5, 6.7% |

- **A program that takes a hold out of order stays at the gate,** for the next 256 of its transactions. Before, it left once it had seldom waited, and all its waiters then ran into each other at once. This makes such programs serial, as this shop mostly was.
- **The line goes by who began first.** One that had to ask for the gate again went to the back, which made the longest wait three times the median. It is now 1.2 times.
- **A plain `BEGIN` that reads first takes the gate at its first lock,** if its program is likely to deadlock. It does not share the gate otherwise, so a till that pauses there does not stop plain sales.
- **A lone `BEGIN IMMEDIATE` does some of the waiting** when the line is over 1 s long, as it does on a serial shop. Our first version let all such clients go once the line was empty. They then came as a herd, and 4.2% failed.

At first a silent client kept the gate for its whole 5 s. A tester then had three tills pause for 4 s on orders of their own, and an unrelated sale got `UNAVAILABLE`, only because their program was new. So a pause of 0.5 s frees the gate, and nothing else, unless the program is known to take locks out of order. Such a one would come back among transactions that it may deadlock with.

**The 5 s have a price that no order removes.** A request is answered within 8.5 s, so a few long pauses in a row fail those who wait behind them, on a serial shop too.
