# A gate that goes by the chance of a deadlock

This replaces the gate of [locks and ids](locks-and-ids.md#the-gate) and of [exact locks](exact-locks.md#fair-waiting). It also records the other waits that were ended for [the untuned applications](untuned-applications.md).

## The problem

The old gate judged a program by its waits, so [a queue kept it shut](bugs/queue-keeps-the-gate-shut.md), and one lock out of order made a program run alone. ORMs lock in no common order. On eab9980c, 25-38 of 40 clients stood at the gate.

A first repair let the whole line in once its program had proved harmless (ad033326). That ended the stall of 6 s for 64 distant tills, but left both causes.

## The rule

Each transaction leaves a trace of what it locked in which request. That is compared with the last 64 traces, as if it had run beside each. This gives each pair of programs a chance of a deadlock, which no queue or delay changes.
A transaction goes in once its chances with all who are inside add up to no more than 3%, or 0.1% if the loser would have begun with `BEGIN IMMEDIATE`.

| choice | why |
|---|---|
| A new pair is presumed to be a little risky. | A new program runs alone, and gets company as its samples grow. |
| Only transactions that were open at once count, once there are 256 such samples. | One client's cart and its checkout lock the same rows, but never meet. |
| After 0.5 s with no answer, one keeps out only those with whom it is known to deadlock. | [A pause would stop the shop](bugs/waiter-keeps-the-gate.md). |
| A real deadlock under `BEGIN IMMEDIATE` counts too. | No pair of traces shows a cycle of three. |
| Under a plain `BEGIN`, 64 of a request's claims stand for all. | A query of a few hundred rows had counted as locking the whole volume. In the bookings, the gate's 14 waiters fell to none, and the rate went from 250-337 to 304-391. |

## The other waits

| change | what had waited |
|---|---|
| A range within equal fields of an index locks those fields (2e047b47). | `room = ? AND day <= ?` locked its whole index, so all bookings were a commit apart. |
| A commit follows only those with ids in its own tables (e0494a63). | Any insert waited for any distant or silent client that had an id. |
| A writer passes a reader whose commit is sent (e0494a63). | It waited for that commit to be saved. It still follows the reader if the tip is lost. |
| A plain `BEGIN` has its ids forecast after 4 commits, and its tables known after 16 (e0494a63). | Its first 16 drew one after another. |
| A habit makes only the columns exclusive that its query has led to writes of. | A foreign key's search waited for whoever had read the parent in order to change it. |
| Under a plain `BEGIN`, a query shares its rows if under a fifth of its commits write them. | The shop's carts took turns at a product, because deliveries begin with the same query. |
| [Near clients pass distant ones](passing-slow-clients.md). | Every insert waited for all the round trips of a distant client. |

The figures of the first four by themselves were lost with the machine that measured them. With the new gate, they took the three applications from 72, 32 and 37 a second to 120-128, 188-249 and 52-61, with ten distant clients.
The two changes of habits gained little by themselves: 122-139, 207-228 and 62-69. They ended the waits that they aimed at, but the same clients then waited in the order of ids.

## What lost: more through the gate

Few of the estimated deadlocks come true, so we tried [higher limits](patches/more-through-the-gate.patch). These are runs of 15 s with ten distant clients, under a plain `BEGIN`, before claims were sampled.

| limit | bookings, a second | help desk, a second | its prompt clients' retries | its transactions that failed ten times |
|---|---|---|---|---|
| **3%** | 250, 330, 337, 344 | 71, 80, 81 | 10, 8, 5 | 0, 0, 0 |
| 10% | 387, 377 | 79, 98 | 55, 51 | 3, 0 |
| 30% | 378, 337 | 90, 84 | 107, 42 | 4, 0 |

The help desk gained about a tenth for five to ten times the errors, since its waiters only moved from the gate to its queue of jobs. The bookings' gain came from the wrong estimate for large queries, which sampling mends at its cause.

## What is left

**A new home trusts a rare program too soon.** One transaction gives up to 64 samples, so one or two harmless runs can let its program in. Under `BEGIN IMMEDIATE`, the help desk's prompt clients got one `SQLITE_BUSY` in about 500 transactions in the first 18 s, where a serial shop gives none.
After a warm-up of 15 s they got none in 1,500. A stronger presumption would make every new program run alone for longer. We did not try it.
