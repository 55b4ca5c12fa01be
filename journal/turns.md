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
