# Deferred transactions, silent clients, and queues that starve other volumes

## The problem

Prisma's adapter and Go's client can only send a deferred `BEGIN`. A transaction that read in one request and wrote in a later one needed the very same
state for its write, so any commit between failed it. And a client that died inside `BEGIN IMMEDIATE` held its shop for 5 s, one dead client after another.

All times are from debug builds on a shared machine, with one node and a store of 20-80 ms. They are single runs.

| | before | after |
|---|---|---|
| deferred sales of one item in 5,000, with 50 ms between read and write, beside 289 batch sales a second | 0 of 60 | 60 of 60 |
| Prisma's nested write with two tries, beside 50 inserts a second into another table | 0 of 40 | 40 of 40 |
| a sale behind three dead clients that have only begun | refused after 8 s | 0.06 s |
| the same, after each has inserted a row | refused after 8 s | 1.4 s |

The first two rows are the replay's gain, the third that of dropping the turn after a lone `BEGIN`, and the fourth that of giving way. All came in 5ee3b29.
The batch sales ran at 289 a second both times, but their 24 clients set that rate, so the cost of a transcript at a volume's peak is not measured.

## Pages, or results

Only the second was built. The first was rejected by reasoning.

**Track the pages that were read.** SQLite does not tell a VFS what it takes from its own cache, so each transaction would have to start with an empty one.
Page 0 changes with each commit that grows the file, and would need a rule of its own. A leaf holds some hundreds of small rows: the 5,000 items above
fill about a dozen, and 14 sales come in those 50 ms, so about two transactions in three would still fail. SQLite also cannot change state under an open
transaction, so it would have to be rolled back and begun again, with its savepoints. And it does nothing for a transaction that has written.

**Run the statements again, and compare results.** A client knows nothing of its transaction but the results. If a second run in the turn gives the same ones,
the history is that of a transaction which ran wholly in that turn, so it is serializable with no argument about pages, ranges or phantoms. Errors count as results.
It costs one more run of the reads while others wait, and only when the state has changed. A result with `random()` or the clock fails, as it did before.

- The node keeps the statements, and a keyed 64-bit digest of each result. So the size of what is kept does not depend on the results.
- The bound on work counts SQLite's instructions and not time. Whether a transaction can be replayed then does not depend on the machine's load.
- A transaction whose `BEGIN` follows other statements in its request is not replayed. It could see their `changes()` or `defer_foreign_keys`, which a rollback disturbs.
- The node gets the turn before the request runs, but the request uses it only from its first write. Replaying at once would fail `SELECT; COMMIT; INSERT` for no reason.

The test has six clients write what they computed from their reads, with pauses, beside two batch writers. It then runs the saved transactions on a local SQLite
in the order of their LSNs, and compares every result.

## When a silent transaction gives way

| option | why not |
|---|---|
| When its connection closes | Python's `urllib`, and many proxies, close one after each request. A till that loses power closes nothing. |
| Only when others wait | The node does not know of writers on other nodes, or in the extension. |
| Roll back at once, and always replay | With no rival at all, a result with `random()` or the clock would then fail. |
| After a fixed time | A client that is slower than that, and reads a busy row, fails at every try. |

So the node takes only the turn after 0.5 s, whether or not anybody waits, and leaves SQLite's transaction open. If the next turn brings the same state, nothing runs again.
The time grows to twice the longest silence that a live client of the volume has shown in the last minute. The price is that a dead client holds a shop with
slow clients for longer, up to the old 5 s.

A wrong guess: that a slow client fails at most once. The node learns, not the volume, and in the first test the second try ran on another node.
It holds now that a volume's SQL runs at its home, until that home changes.

## Queues that starved other volumes

| what they used up | remedy |
|---|---|
| The node's 64 places for readers. A writer that was not known in advance, or whose transaction had read, kept one while it waited for its turn. | The first starts again at the desk, and the second waits there. |
| The 512 threads for writers, one for each volume with a queue. | A desk takes a thread only while it is polled. |
| The budget for decoded requests. | A volume must leave as much free as it takes. |

The first version of that last rule refused the `COMMIT` for which the queue was waiting. So a request need leave at most 64 times its own size.

One case still waits in a reader's place: the first write of an open transaction, if that is a pragma, a call of `fencepost_id`, or follows 16 KiB of text.

Forty slow downloads no longer refused small statements before this work (0 of 160), so they only got a test.
