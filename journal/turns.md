# Turns: 300 commits a second on one page

## The problem

A commit is invisible for about 70 ms. On a hot volume most attempts meet one that they could not see, and on a
page that all writers change, all do. Waiting for durability gives 20 commits a second. Taking turns one at a time
gives 100 a second from 10 ms away.

## Options

| option | result |
|---|---|
| Every transaction asks for a turn first | Not built. One more round trip to the sequencer for all, and a slow closure holds pages on its first run. SQLite does ask first, as its writers always clash. |
| **Run on the node's own state; after a conflict, take a turn** | Built. 1.3 attempts a commit in the benchmark. |
| One turn for each transaction | Not built: capacity is one over the round trip. |
| One turn for all of a node's waiters, run strictly in a row (`78e36e1`) | 304 a second at p99 212 ms from 10 ms away. But see below. |
| **The same, with waiters that do not clash run side by side** (`6a14ca6`) | Kept. |

## Chaining without LSNs

The second transaction of a turn must see the first one's writes before that has an LSN. It carries the turn's id
and its position: how many of the turn's commits it saw. The sequencer keeps the LSNs that it accepted in the turn,
and leaves the first `position` of them out of the conflict check.

Two rules keep refusals final:

- Only the first send of a proposal may be refused at once, against commits that are not durable. If a resend could
  be, and the cause were lost in a takeover, a delayed copy could still apply after the client had run again.
- A final conflict for a chained proposal ends its turn. Otherwise a delayed copy could arrive after the commits that
  it was built on, and be accepted.

## What failed

Running a turn's waiters in a row collapsed. On a starved machine all five hot volumes fell to about 75 commits a
second and stayed there, even those with no contended page. A backlog widens the turn to the union of all waiters'
pages, which sends every other transaction into the queue as well, and the queue moves at one client round trip each.
On an 8-core VM at 12,000 commits a second, a slow start led to 1,500 a second for good.

Three changes ended it. Waiters that do not clash run together. A turn serves at most 48. A client lets at most 192
transactions start at once, so that a turn holder's commit does not queue behind thousands of new ones. The same VM
then recovered from its cold start at 15,000 a second, and kept 12,000 to 19,000 a second when offered 48,000.

## What is left

One page is still serial at the round trip between client and node, plus one to the sequencer for each change of node.
With clients 3 ms from their nodes, that is below 300 a second. Tills are expected to be next to their node.

## A long turn outlived its base

With 14 writers that each hold a turn for 3 s, one got a conflict in 4 runs of 9. Its node's turn had lasted 15 s, so the base of its chain had been compacted and forgotten.
The last commit then waited for a scan of segments, the turn was released meanwhile, and its chain was gone. The sequencer now keeps a held turn's base in memory. Twelve runs of twelve passed.

## A queue that drew everybody in

On 400 nodes one hot volume *without* a contended page had a p99 of 6.9 s, while the contended ones had 0.3. Its sales waited for turns for over a second, about 1,800 times.
One hub's host withheld a third of its CPU just then, and bare TCP took 14 ms there and back, against 2.5 elsewhere. That the volume was on that hub is inferred.
The simulator showed the same once its frames were delayed by 0-10 or 0-25 ms. There were two causes.

- **Late comers ran in a turn that did not hold their pages.** A node asks for a turn with its first waiter, and seven more come during a round. One of those lost, which
  broke the chain of all after it, and each loss cost another round.
- **A long queue names every fairly popular page.** So three waiters wanted almost any page, peeks were refused, and 70% of sales joined the queue where 28% had to.
  Such a queue drains only if a round trip takes under 5 ms, although it forms only above 12. One slow moment was thus kept for good.

`peak steady` on `tiny`, one seed, p50 and p99 of the hot volume in ms:

| | frames delayed 0-4 ms | 0-10 | 0-25 | a hub stalled half of the time |
|---|---|---|---|---|
| before | 69; 118 | 229; 732 | 839; 4,026 | 214; 761 |
| only: peek while the node awaits a turn | 69; 116 | 253; 805 | 885; 4,353 | 223; 749 |
| only: a late comer's pages are added to the awaited turn | 69; 115 | 284; 522 | 769; 1,721 | 276; 610 |
| both | 68; 120 | 262; 492 | 778; 1,793 | 258; 756 |
| **and pages are contended only if three quarters of the queue want them** | 69; 115 | **108; 360** | **455; 1,525** | **132; 474** |
| the same with half; with nine tenths | 115; 115 | 438; 369 | 1,494; 1,562 | 489; 534 |
| the same with 3 peeks; with 12 | 117; 113 | 396; 360 | 1,523; 1,552 | 449; 474 |

The last two rows give two p99s. The contended volume did not change: about 235, 600, 1,600 and 750 ms. The rule that let a transaction run in a turn on other pages is gone.

Foresight was switched off on trial. No p99 got worse, as a refusal brings the same peek in the same round trip. But attempts for a commit rose from 1.20 to 1.44, so it stays.

What is left is arithmetic. The most popular page is wanted 85 times a second, so from a round trip of 12 ms its nodes must queue, and a round is one round trip for each of them.

## Foresight, tried again

On the new path for commits we hoped to delete it. Five pairs ran side by side, with and without it, on four cores each of a busy machine.

| nodes; scale | attempts a commit | nodes' CPU a commit, µs | contended p99, ms |
|---|---|---|---|
| 4; 0.16 | 1.11; 1.28 | 198; 194 | 295; 470 |
| 4; 0.1 | 1.11; 1.28 | 225; 214 | 102; 117 |
| the same, with the cores swapped | 1.10; 1.29 | 216; 232 | 94; 109 |
| 20; 0.03 | 1.13; 1.39 | 735; 804 | 411; 458 |
| the same, with the cores swapped | 1.13; 1.39 | 766; 790 | 642; 773 |

It saves little CPU. But the contended p99 was worse without it in every pair, so it stays.
