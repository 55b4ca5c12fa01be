# Keeping `BEGIN IMMEDIATE` a lock

## The problem

Programs use `BEGIN IMMEDIATE` as a lock around what they do elsewhere, such as charging a card. The replay keeps a second till's commit out, but by then that till has charged the card too.
[The first rule](concurrent-transactions.md#locks) locked a statement's rows exclusively until it had led to 32 commits that left them alone. An independent test of SQL, by a model, showed how ordinary programs fall through that:

- An ORM loads an order with one statement to show it, and to pay it. After 100 views, two tills were both told "unpaid". A shop forgets its habits when it is idle, so this came again after every lull.
- Each sale asks whether a reorder is due. When it was, two tills placed it.
- `UPDATE mutex SET n = n + 1` excluded nobody, since it reads nothing that it tells.

## Latches

A read by a statement that has been harmless still takes a shared lock, which is all that the replay needs. It now also takes a *latch* on its rows, which only one transaction can hold.

| rule | why |
|---|---|
| A latch ends when its holder asks to commit, if that has not changed what it latched. | Nobody waits for the bucket or for the order, so a latch costs only the holder's round trips. |
| Otherwise it is *firm*, and ends when the commit is sent. | The lock for writing then keeps readers out until the commit is saved. |
| In a deadlock, one that is not firm gives way, and its holder gets no answer until it has that back. | Sales that read prices line by line would otherwise fail, where they did not before. |
| Otherwise the victim is one that waits for a row, and not one that has been told of it. | That one [may have acted](bugs/deadlock-lets-a-second-till-act.md). |
| A first statement's updated rows get a firm latch. | That is the mutex. It comes before any other lock, so it cannot deadlock, and PostgreSQL holds such a row for longer. Later updates take none, as those are a sale's counts. |
| A table's rows are shared once eight wait for its latches at once. | Otherwise a best seller, which is in a seventh of the sales, would hold distant tills to about 70 a second. |
| Even then a row is shared only after it has been read in vain, and until it changes. | The order that nobody has looked at, and the flag that has just been set, stay exclusive. Commits of other writers count as changing every row. |
| All of that is forgotten when no transaction is open. | A crowd at noon proves nothing at night. |

Since latches hold from the first race on, a statement's locks are now shared after 8 harmless commits, and not 32. So a new program leaves the gate sooner.

These are single runs of A with 64 tills at 10 ms, on a debug build and eight cores of a busy machine. The same binary varied by a tenth, so they show little more than that latches cost a few percent.

| when a row is shared | sales a second | what two tills could both act on |
|---|---|---|
| When its statement has had 32 harmless commits, as before | 309 in 15 s; 250 and 264 in 4 s | Any row of that statement |
| When three have waited for that row in vain | 283 in 5 s | An order that four screens have shown |
| The same, once eight have waited for one row | 290 in 15 s; 255 in 5 s | A row of any table, in a shop that has had one crowd |
| **When it has been read in vain, in a table with a crowd** | 286 and 230 in 6 s | A row of that table |

We also thought of counting only the commits for which somebody had waited, with no latches. A quiet shop's sales would then keep exclusive locks after their places, and deadlock at their first meeting.

## New answers

A shared row's answer can change while the row does not: `SELECT day < date('now')` turns true at midnight, and so does `day < ?`. All tills of a crowd were then told that a change was due.
So a statement also latches its *answer*, which is a hash of its text without values, the rows that it read, and the values that it gave. That latch follows the same rules as a row's, and so is shared only after this very answer has been given in vain.

| option | why not |
|---|---|
| Never share for a statement that reads the clock | It misses a time that comes as a parameter, and serializes a sale that reads a price together with the time. |
| Latch all rows of a statement whose answer is new | Nearly every basket is new, so the best seller would be latched again. |
| Remember an answer for each row | A sort or a sum hides which row gave which value. |

Different baskets have different answers, so they never meet at this latch. It costs a hash and one lock for each query.

## Writes are locked with their statement

A blind write was locked only for its commit. A sale could read a price that an open transaction had changed, and then take its place behind that one. Each then waited for the other, and the sale failed.
Now the sale waits before it is told the price. Two writes still never clash.

Two rules go with that. Each lets a blind write pass a reader whose commit is on its way, and we timed them only together: A and B in one shop went from 89 a second to 126-133, where PostgreSQL makes 103.

- A commit that is sent keeps no exclusive lock. What it changes is still locked until it is saved.
- One that is behind it in the order may change what it has read. If the tip is lost, they are replayed in that same order.

## Being the only one open

Every transaction that locks anything shares one lock on the whole volume. One that takes it alone waits until the others have ended, and no more begin. Those that wait for it in turn are passed over, and stay open at their own risk.

It serves a change of the schema after a read under a lock, a transaction that is too large to replay, and one that gives a row a high id by name. Each [failed open sales, or spoilt their ids](bugs/concurrent-sql-before-the-default.md).

## What is left

These follow from the design. The manual and the changelog name them, and a shop that cannot have them stays serial.

- **A row that a crowd has shared can be acted on twice,** if the program decides by something that the node does not see, as by its own clock at midnight. No rule can prevent that and keep the rate. Take two programs that send the same statements and get the same answers, of which only one charges a card after its thousandth read.
  The node can first tell them apart at the write that follows the charge. To be safe for that one, it must therefore answer one read at a time in both. That holds a shop whose sales all read one row to 10 a second from 10 ms away.
  Tills also pass each other if their new answers differ, as when each includes the time, or if they ask with different statements.
- **Two transactions that lock rows in opposite orders fail one of them, once.** Each has been told a row that the other will change, so no serial order has both. The first lock of a transaction shows nothing of its second, and the program had always taken them in order. Only the gate for every program with two locks would prevent it. That took sorted baskets from 96 a second to 59, and allows one transaction at a time through all its round trips.
- **The first unusually large basket fails, if its lines come one by one.** [It has been told an id](locks-and-ids.md#ids) before its neighbour's in one table, and would need one after it in the next. Without blocks it would succeed, at 65 sales a second against 380.
- **Blind writes that break a constraint only together** fail the later one at its `COMMIT`: 3 of 3,840 forced races. The key that the constraint looks for comes from values that the other has changed. To lock all that blind writes read would make A as slow as B.
