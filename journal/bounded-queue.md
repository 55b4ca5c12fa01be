# The client's queue is bounded, and refuses on arrival

## The problem

A study of overloads, by a model, found that the Rust client of 0.6 [saved next to nothing](bugs/overloaded-client-saves-nothing.md) at six times its nodes' capacity, while those idled.
Its queue of starts grew without a bound until it had grown for five seconds in a row. It then shed every start that had waited for 0.2 s.
The same rule failed sales in a stampede, although they had 22 s in which to start.

One rule has to serve two cases that look alike for their first seconds. In an overload the queue must stay short. After a restart it must hold all that has piled up.

## Options

| rule | for it | against it |
|---|---|---|
| Refuse if the queue holds more than T seconds at the best recent rate, with T half of the timeout. | A prototype of it saved 16,500 a second where 0.6 saved none. | It was tried with 1 to 3 s for overloads, and 15 s for restarts, but never with one value. With 15 s, each saved sale of an overload waits that long, and an outage of 16 s still fails sales. |
| The same, with T all the time that a start has. | It never refuses a sale that could have been saved. | In an overload every sale waits until its deadline. |
| Refuse while the oldest start has waited for T. | It needs no rate. | At six times capacity, the queue holds 6 T of work by then. |
| Add the oldest start's age to T. | It lets an outage of any length pass. | The allowance is granted again with each pass through the queue, so waits grow without end. |
| **A short T, and what the node's own slowness has piled up is excused.** | Both cases. | It has one more number to keep. |

Only the last was built. The others lost on paper.

## The rule

`client/src/starts/bound.rs` counts the starts that were sent in each of the last 25 seconds that sent any. Each second adds what it fell short of the best of those to the *excuse*, which never exceeds the queue.
A start is refused if the queue holds more than the excuse and a sixth of its timeout at the best rate. At the usual load, an outage or a cold cache adds as much to the excuse as to the queue.

Two details came from cases that the plain rule gets wrong:

- **A restart ends the session,** and with it the known rate. A new session begins with 10,000 a second. Sales that have waited for a node outside the queue are always taken in, and are excused.
- **A start is refused only behind one that has waited for a second,** in the queue that it would join. So a batch job may start any number of transactions at once, and a flood on one volume gets no other volume refused.

In an overload each volume gets its share of what is offered, and busy volumes together at most half. 0.6's shedding favoured busy volumes a little: two that were offered 25% of a unit test's starts got over 30%, and now get 25%.
We guessed that their queues ran dry, and let each keep one window of starts waiting. That changed nothing, since the oldest start goes first anyway.

The excuse fades by 2% for each second's worth of starts, since most seconds fall a little short of the best. At first it faded by the clock, and 67 sales were refused after an outage of 20 s.

## Measurements

`fencepost bench --scenario stampede --no-restart --scale 1 --warmup 20 --seconds 5` on 32 quiet cores of an AMD EPYC, three runs of each in turn. The second row also has [the first, weak form of spare cores](spare-cores.md#what-failed), so sales waited as long as before.

| | failed sales | p99 while catching up |
|---|---|---|
| 0.6 | 36,760; 21,190; 59,992 | failed |
| With the bound | 0; 0; 0 | 8.2; 9.0; 6.5 s |

`--scenario overload --scale 0.15 --pages 64 --nodes 2 --threads 4 --patience 10 --warmup 4 --seconds 60`, with the nodes, the tills and the subscribers on two cores each of that machine. Each row is one run with a surge of 20 s.

| offered a second | saved a second | the best and the worst second | feeds' p99 | recovery |
|---|---|---|---|---|
| 54,900 | 26,200 | 31,400 and 20,900 | 18 ms | 11 s |
| 109,800 | 27,200 | 31,300 and 22,800 | 18 ms | 11 s |

The nodes' two cores were full. We did not measure their capacity by itself. Of the sales that failed, 18% and 5% were not refused on arrival, but failed as `unavailable`. The rate slides during a surge, so the best rate is too hopeful, and waits reach the deadline.

## What it costs

In a lasting overload, a saved sale waits for a sixth of its timeout or a little more, where 0.6 held that to 0.2 s if it did not collapse.
A client that usually sends far over 10,000 starts a second to one node can have some refused after a restart.
