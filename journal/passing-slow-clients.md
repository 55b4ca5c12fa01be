# Near clients pass distant ones

## The problem

Ids rise with the commits in each table. So an insert commits after every open transaction that has an id there, and keeps its locks meanwhile. With ten distant clients among 40, there is nearly always one of those.

We sampled the scheduler every 25 ms in [the untuned shop](untuned-applications.md). Only 6 clients waited for ids or for the order, and 23 for locks. But about half of the waits for a lock's holder were for one of those 6.
To find the most that could be gained, we had the clients make their own random ids. The shop went from 139 a second to 275.

## The options

| option | why not |
|---|---|
| Give up the order of ids. | A poller would miss rows. The manual promises that it does not. |
| Give a distant client its id at its commit. | It has been told the id by then. |
| Serve near clients first at each lock. | Not built. It starves distant ones, and the order would still hold the locks. |
| **Leave a gap below a distant client's ids, for near ones.** | Chosen. |

## The rule

- A transaction is *slow* if none of its requests has come within 8 ms of its last answer. Its blocks start above a gap, as wide as quick ones lately wanted while one slow block was open.
- A *quick* one takes its place just ahead of the first slow one whose gaps have room. It reserves a block in each table that its program visits. That rests on a forecast, so only a plain `BEGIN` passes.
- Nobody passes one that has come to its commit, or [that waits for its ids](bugs/near-clients-starve-a-distant-one.md).
- Gaps are paid from the table's credit, so ids still grow at most four times as fast as rows. A table whose clients are all near, or all distant, gets none.

## What it gains by itself

Runs of 15 s, with ten distant clients and a plain `BEGIN`, on four cores of a busy machine. They are from before the fix for starving. The shop made 149-233 in five later runs on a busier machine, and 193-214 with that fix, so we cannot tell what it costs.

| a second | shop | bookings | help desk |
|---|---|---|---|
| Without passing | 122, 139 | 207, 228 | 62, 69 |
| With it | 218, 252, 265 | 250, 330, 337 | 71, 80, 81 |
| With ids that the clients make | 307 | 380 | not run |

In `benches/transactions`, with `--deferred --rtt 30 --near 30`, single runs of D made 43 a second against af82fe8a's 10. But A made 108 against 125, and we did not find out why it gains nothing.

## What it costs

- Where near and distant clients share a table, its ids have gaps.
- A passer fails if it adds over twice the most rows that its program has, and the gap has no more room. It is then run again by its client.
- A passer that later wants a slow one's row deadlocks with it, where it would only have waited. The gate counts that.
- A transaction whose first request inserts has shown no pace, so it neither passes nor is passed. Nor does a batch pass.

## Checks

The model has near and distant clients, lost tips and random extra steps. It checks that ids and times rise with the commits, and that ids stay within four for a row. It noticed six of seven faults that we planted in this code, and the seventh got a case of its own.
It did not have the starving, which a tester found. `test_ids_rise_with_the_commits_in_each_table` runs such clients on real nodes that are stopped, frozen and killed.
