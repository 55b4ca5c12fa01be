# Refusals filled the client's thread

**Found by.** The script of [an earlier bug](overloaded-client-saves-nothing.md), which a model ran again on 0.7.

**How it showed.** Two nodes with a core each were offered 108,000 sales a second for 12 s, through two client threads. For seconds in a row, under 600 a second were saved.

**Causes.**

- A transaction's task took 9 KB before the queue could refuse it. A thread that spawns 54,000 of those in a second does little but copy them and touch new memory, so its connection seldom ran.
- The queue held a sixth of the timeout at the best rate for as long as the overload lasted. Once the rate fell, its sales waited until their deadlines, and the overload outlasted the load.

**Fix.** `transact` asks the queue first, and a transaction that is refused takes under 256 bytes. One that waits has no room for an attempt or a commit, and takes about 4 KB.
Once the queue has been full, it holds 0.4 s of work for as long as more starts come than the session has ever sent in a second (`client/src/starts/bound.rs`).

**Tests.** `a_transaction_takes_little_memory_until_it_starts_and_next_to_none_if_it_is_refused` and `a_lasting_overload_is_refused_on_arrival_until_it_ends`.
`a_surge_that_fits_the_queue_refuses_nothing_even_after_an_overload` and `an_outage_that_follows_an_overload_refuses_nothing` hold the short queue to its case.

## Measurements

The script, on four cores of a shared Xeon where it asks for five quiet ones. It passes with 4,500. The first row is a plain release build, and the others have no link-time optimisation.

| build | saved a second in the worst two seconds, for each run |
|---|---|
| af82fe8a | 50; 5,076 |
| The early refusal and the short queue, with 5.2 KB for a sale that waits | 1,903; 5,838; 3,857; and with other work kept off the cores, 4,203; 4,783 |
| Also with attempts on the heap, and other work kept off | 6,602; 8,013 |

The early refusal and the short queue were not measured apart.

## What failed

The first form boxed the transaction's future and kept its type. An application that spawned a transaction then passed the compiler's limit on recursion, and did not build.
The futures of the start and the end now have their types erased.

## What it costs

Four more allocations for each transaction. A burst is still queued whole for its first second, so that second saves the least, and some of its sales may run out of time.
