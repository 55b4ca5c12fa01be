# Chained turns

They are always on, since [an independent check](check-of-chained-turns.md) found no loss and no wrong answer.

## The problem

A node seats the next writer of a page only when the last has answered. So a contended page makes one sale for each round trip to its client.
On a busy machine that was 55 to 200 sales a second where 300 came, and [such a page never worked off its backlog](bugs/backlog-fails-its-sales.md#what-is-left) after a restart.

## The design

If one session has several of a volume's waiters that want the same pages, and at least half of all, the node seats them all at once on the same state (`edge/src/turns.rs`).
The client runs them one after another, each on top of the commits that it has just sent (`client/src/chain.rs`). A longer backlog gives longer chains, up to 48, so the page catches up by itself.

An attempt waits 50 ms for those ahead of it, and then runs beside them and probably loses. After three turns a transaction takes an ordinary one, so a slow neighbour cannot starve it.
Transactions that use the page cache, or that ask for a turn themselves, are never chained.

## Why it is safe

The sequencer is unchanged. A commit's base names a turn and a position, which says that it has seen that many of the turn's first commits. The conflict check skips just those, and refuses the commit if the turn has fewer.
So all is well if the commit at each position is the one that the client had there. A commit in doubt may reach the sequencer through any node, so no check of ids on the way can be what ensures that. Three rules do:

1. **A chained turn seats nobody else,** even when its seats are empty. So no other client's commit takes a position.
2. **A client has one chain for a turn.** The right to add to it comes with the one attempt that opens the turn. A chain that was dropped and made again stays empty.
3. **A commit gets only the position that its client gave it,** and only if that is the next (`edge/src/table.rs`). One that was lost or overtaken leaves a gap, which nothing fills.

Each commit also names its predecessor's id. The node does not send one whose chain is broken, and has it run again.

## Measurements

In the simulator, with round trips of 10 ms, a backlog on one page went from 98 sales a second to 759.
[In the stampede at the peak](late-feeds-pace.md#measurements), with late feeds paced, the contended volumes' p99 was 0.16 to 0.31 s with them, and 1.2 to 1.9 s without.
After a restart of all nodes no sale failed, and the longest waited 11.4 s.

An independent test, by a model, found that the first form also chained waiters that share no page. 48 tasks on 12 pages, which each waited 5 ms inside their transactions, made 327 sales a second against 668.
A turn whose waiters share no page is ordinary. [Since 0.8](restart-of-0.8.md#why-a-hot-volume-fell-behind), one clash among them is enough for a chain. With one page and transactions of 5 to 100 ms, the rate was the same, but a sale ran 3 to 4.5 times against 1 to 2.

## Slow closures

A chain has up to 48 attempts, and each waits 50 ms for those ahead. So it works only for closures of about 1 ms or less. The client keeps a running mean of its closures' time for each volume, and offers a chain only while that is under 1 ms.
One run of over 8 ms, or two of 5, are enough to stop chains, and some tens of quick ones bring them back.

| option | why not |
|---|---|
| Count the patience from the last commit ahead | 48 closures of 20 ms would keep other nodes out for a second, and gain nothing, as the round trip is the smaller part. |
| Let the node judge by `ran_for` | That includes the round trip, and the wait in the chain. A long round trip is just where chains gain most. |

A client's first transactions on a volume have no mean yet, so one burst of slow closures can still be chained.
