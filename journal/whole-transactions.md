# Admitting whole transactions

## The problem

A node admitted requests, and not transactions. Its limit on open transactions was applied after each request had run, so [sales were refused halfway](bugs/refused-halfway.md).
Nothing bounded those that wait for a lock, so [a crowd on one row stalled its node](bugs/crowd-on-one-row.md). A fixed bound cannot cure that: a shop's rate is anywhere from 5 to 3,000 sales a second, and 512 waiters at 18 a second all run out of time.

## The design

- **A place** is taken before the first statement, and kept to the end (`sql/src/streams/room.rs`).
- **A line** stands before each volume (`sql/src/streams/line.rs`). Its window is what left it in the last second, between 64 and 192. Only a transaction's first request can wait there.
- **One task ends expired streams** (`sql/src/streams/table.rs`). Each request had started a task and a timer of its own.

| choice | why |
|---|---|
| A transaction whose client thinks takes no room. | A window of open transactions would hold 200 tills that are 100 ms away to 58 sales a second, by arithmetic, where they can make 180. |
| But it does in its first half second. | A crowd's lone `BEGIN`s are answered at once. All would pass, and meet at their next statement. |
| A commit that is on its way takes no room. | 192 places for 70 ms would allow only 2,700 batches a second. |
| The window is at least 64. | A shop with that many tills is never refused, however long one of them pauses. The price is a slow return for a slow shop: 64 sales are 3.5 s of work at 18 a second. A window of 16 while some are refused [kept a shop refusing for ever](bugs/refusals-outlast-the-crowd.md). |
| A burst may wait 4 s, but once some are refused, the line holds only a quarter of a second's worth. | With one limit, either 100 tills on a slow shop are refused, or the backlog of an overload outlasts it by over 5 s. |
| Batches, open transactions and reads each have a line. A plain `BEGIN` first had its own, [which let in too many](bugs/two-lines-for-one-row.md). | Reads go on in an outage, and a crowd on one row keeps no batch out. |
