# Applications that nobody tuned

## The question

Do concurrent transactions stay fast when one database has many kinds of transaction, in the SQL of ORMs?
To find out, a model wrote [three applications](../benches/orm/README.md) without seeing the scheduler, its journal or any Rust source.
It read the README, the manual's pages on SQL and on Python over HTTP, and the harness in `benches/transactions`.
It wrote the SQL from its knowledge of Django, SQLAlchemy and Rails, and did not record it from them.

## Method

```sh
node benches/orm/main.js --binary PATH --seconds 8 [--distant 10 | --pausing 2]
node benches/orm/main.js --postgres /usr/lib/postgresql/15/bin --seconds 8 [--distant 10 | --pausing 2]
```

There are 40 closed-loop clients, 3 s of warm-up, and a bucket of 20-80 ms. Servers and clients shared four cores of a busy machine.
The release builds of eab9980c and 0.7.0, and PostgreSQL 15, ran in turn. PostgreSQL's commits wait for a synchronous receiver of its log that is 50 ms away, and hold their locks meanwhile. It had no `ANALYZE`.

"A second" counts lone queries and read-only transactions too, which are 35-50% of each mix. The p50 and p99 are in ms, include retries, and are those of the *prompt* clients, which are near and never pause.
A client gives up after ten tries, as in the manual's recipe. Commas separate runs.

**Every audit on Fencepost passed.** Its clients' only error was `SQLITE_BUSY`. The audits can fail: without `FOR UPDATE`, all three failed on PostgreSQL within 2 s.

## All clients near

| server and mode | application | a second | p50 | p99 | retries | gave up |
|---|---|---|---|---|---|---|
| eab9980c, `BEGIN` | shop | 314, 285, 268 | 42, 40, 40 | 813, 834, 965 | 0, 0, 0 | 0, 0, 0 |
| 0.7.0, `BEGIN` | shop | 125, 122, 163 | 78, 139, 86 | 2735, 3230, 2345 | 5, 2, 0 | 0, 0, 0 |
| eab9980c, `BEGIN IMMEDIATE` | shop | 226, 184, 184 | 230, 288, 275 | 438, 539, 493 | 0, 0, 0 | 0, 0, 0 |
| 0.7.0, `BEGIN IMMEDIATE` | shop | 74, 57, 77 | 700, 837, 721 | 1857, 1774, 1135 | 0, 0, 0 | 0, 0, 0 |
| PostgreSQL, `READ COMMITTED` | shop | 456, 422, 447 | 54, 56, 55 | 2373, 2362, 2174 | 0, 0, 0 | 0, 0, 0 |
| PostgreSQL, `SERIALIZABLE` | shop | 200, 198, 198 | 55, 55, 54 | 729, 697, 735 | 5168, 5494, 5387 | 400, 438, 412 |
| eab9980c, `BEGIN` | bookings | 46, 59, 59 | 1176, 989, 1028 | 1757, 1466, 1553 | 0, 0, 0 | 0, 0, 0 |
| 0.7.0, `BEGIN` | bookings | 36, 35, 36 | 1660, 1766, 1653 | 3307, 2545, 2543 | 19, 4, 8 | 0, 0, 0 |
| eab9980c, `BEGIN IMMEDIATE` | bookings | 50, 49, 45 | 952, 980, 964 | 1309, 1375, 1411 | 0, 0, 0 | 0, 0, 0 |
| 0.7.0, `BEGIN IMMEDIATE` | bookings | 28, 32, 36 | 1667, 1560, 1298 | 2757, 3227, 2309 | 0, 0, 0 | 0, 0, 0 |
| PostgreSQL, `READ COMMITTED` | bookings | 484, 544, 599 | 55, 54, 53 | 2198, 1485, 1483 | 0, 0, 0 | 0, 0, 0 |
| PostgreSQL, `SERIALIZABLE` | bookings | 554, 459, 487 | 54, 56, 55 | 571, 602, 570 | 4431, 4735, 4927 | 172, 210, 199 |
| eab9980c, `BEGIN` | helpdesk | 189, 144, 137 | 224, 297, 344 | 993, 1146, 1242 | 116, 87, 107 | 0, 0, 0 |
| 0.7.0, `BEGIN` | helpdesk | 37, 56, 31 | 591, 601, 658 | 6664, 4430, 5977 | 349, 429, 399 | 7, 32, 23 |
| eab9980c, `BEGIN IMMEDIATE` | helpdesk | 151, 116, 146 | 352, 397, 337 | 705, 1033, 680 | 0, 0, 0 | 0, 0, 0 |
| 0.7.0, `BEGIN IMMEDIATE` | helpdesk | 74, 53, 67 | 588, 768, 757 | 2033, 3129, 2178 | 23, 45, 6 | 0, 0, 0 |
| PostgreSQL, `READ COMMITTED` | helpdesk | 775, 834, 762 | 55, 54, 57 | 518, 416, 577 | 0, 0, 0 | 0, 0, 0 |
| PostgreSQL, `SERIALIZABLE` | helpdesk | 188, 253, 240 | 64, 55, 62 | 691, 638, 675 | 5502, 6069, 5721 | 356, 339, 302 |

On a serial volume, with `BEGIN IMMEDIATE`, eab9980c made 28, 31 and 24 a second in the shop, the bookings and the help desk.

## Ten clients at 10-60 ms

| server and mode | application | a second | p50 | p99 | retries | gave up |
|---|---|---|---|---|---|---|
| eab9980c, `BEGIN` | shop | 72 | 55 | 3886 | 4 | 0 |
| 0.7.0, `BEGIN` | shop | 69 | 172 | 4003 | 10 | 0 |
| eab9980c, `BEGIN IMMEDIATE` | shop | 21 | 3089 | 4450 | 0 | 0 |
| 0.7.0, `BEGIN IMMEDIATE` | shop | 15 | 3247 | 6578 | 0 | 0 |
| PostgreSQL, `READ COMMITTED` | shop | 208 | 55 | 4994 | 0 | 0 |
| PostgreSQL, `SERIALIZABLE` | shop | 167 | 54 | 672 | 4515 | 366 |
| eab9980c, `BEGIN` | bookings | 32 | 1818 | 2820 | 1 | 0 |
| 0.7.0, `BEGIN` | bookings | 26 | 2481 | 3710 | 9 | 0 |
| eab9980c, `BEGIN IMMEDIATE` | bookings | 16 | 2882 | 3316 | 0 | 0 |
| 0.7.0, `BEGIN IMMEDIATE` | bookings | 16 | 3118 | 4928 | 0 | 0 |
| PostgreSQL, `READ COMMITTED` | bookings | 441 | 53 | 1839 | 0 | 0 |
| PostgreSQL, `SERIALIZABLE` | bookings | 482 | 53 | 534 | 3765 | 115 |
| eab9980c, `BEGIN` | helpdesk | 37 | 619 | 4276 | 58 | 0 |
| 0.7.0, `BEGIN` | helpdesk | 32 | 766 | 6758 | 385 | 17 |
| eab9980c, `BEGIN IMMEDIATE` | helpdesk | 26 | 2058 | 2481 | 1 | 0 |
| 0.7.0, `BEGIN IMMEDIATE` | helpdesk | 25 | 1987 | 4415 | 2 | 0 |
| PostgreSQL, `READ COMMITTED` | helpdesk | 613 | 56 | 598 | 0 | 0 |
| PostgreSQL, `SERIALIZABLE` | helpdesk | 166 | 71 | 755 | 4042 | 233 |

## Two clients that pause for 1-3 s

| server and mode | application | a second | p50 | p99 | retries | gave up |
|---|---|---|---|---|---|---|
| eab9980c, `BEGIN` | shop | 132 | 46 | 3577 | 1 | 0 |
| 0.7.0, `BEGIN` | shop | 114 | 179 | 3370 | 3 | 0 |
| eab9980c, `BEGIN IMMEDIATE` | shop | 58 | 496 | 4216 | 0 | 0 |
| 0.7.0, `BEGIN IMMEDIATE` | shop | 56 | 645 | 4038 | 0 | 0 |
| PostgreSQL, `READ COMMITTED` | shop | 288 | 57 | 4009 | 0 | 0 |
| PostgreSQL, `SERIALIZABLE` | shop | void |  |  |  |  |
| eab9980c, `BEGIN` | bookings | 39 | 1417 | 3856 | 5 | 0 |
| 0.7.0, `BEGIN` | bookings | 23 | 1699 | 4557 | 0 | 0 |
| eab9980c, `BEGIN IMMEDIATE` | bookings | 46 | 1051 | 1363 | 0 | 0 |
| 0.7.0, `BEGIN IMMEDIATE` | bookings | 35 | 1276 | 2975 | 0 | 0 |
| PostgreSQL, `READ COMMITTED` | bookings | 477 | 56 | 1782 | 0 | 0 |
| PostgreSQL, `SERIALIZABLE` | bookings | 420 | 56 | 620 | 4834 | 200 |
| eab9980c, `BEGIN` | helpdesk | 49 | 443 | 3931 | 45 | 0 |
| 0.7.0, `BEGIN` | helpdesk | 38 | 656 | 6467 | 334 | 9 |
| eab9980c, `BEGIN IMMEDIATE` | helpdesk | 55 | 393 | 4518 | 0 | 0 |
| 0.7.0, `BEGIN IMMEDIATE` | helpdesk | 36 | 944 | 3592 | 3 | 0 |
| PostgreSQL, `READ COMMITTED` | helpdesk | 665 | 56 | 1029 | 0 | 0 |
| PostgreSQL, `SERIALIZABLE` | helpdesk | 223 | 58 | 672 | 5520 | 369 |

A run has only a few pauses, so these figures vary widely. In the void run, PostgreSQL ran out of shared memory, probably for predicate locks, and failed most transactions.

## What that shows

- With near clients, eab9980c is faster than 0.7.0 in every case, on a third of the CPU or so. But PostgreSQL at `READ COMMITTED` is about 1.5 times as fast in the shop, 5 times in the help desk, and 10 times in the bookings.
- eab9980c waits, and does not compute: its nodes used at most 0.7 cores. On average 25-38 of the 40 clients were in the wait that the metrics call `gate`. The exception is the bookings under a plain `BEGIN`, where 27-37 waited for `locks`.
- The waits are not confined to busy rows. In the bookings, a top-up of one guest among 5,000 takes about a second, as long as buying the busiest event's seats. On PostgreSQL, the slow kinds are those that touch the busy rows.
- Ten distant clients cost eab9980c 30-90% of its rate, and the prompt clients' p99 rises to 2.5-4.5 s. It is then little faster than 0.7.0.
- PostgreSQL has its own troubles. At `READ COMMITTED`, the p99 of a checkout or of buying tickets is 4-6 s. At `SERIALIZABLE` it gives up 4-21% of its transactions, which flatters its rate, as those are the contended ones.

## After the work on speed

That is [the gate by risk](gate-by-risk.md) and [passing](passing-slow-clients.md). These runs took 15 s each, under a plain `BEGIN`, with PostgreSQL at `READ COMMITTED`. Two or three ran at once on four cores, while the machine's load was 25 to 120.
af82fe8a was a plain release build, and 78a40259 one without LTO. The builds did not take turns, and the same one varies by a fifth. Every audit passed.

| a second | shop | bookings | help desk |
|---|---|---|---|
| **Ten distant clients** | | | |
| eab9980c, from above | 72 | 32 | 37 |
| af82fe8a | 120, 121, 128 | 188, 229, 249 | 52, 56, 61 |
| 78a40259 | 193, 198, 214 | 348, 357, 421 | 72, 76, 79 |
| PostgreSQL | 255, 261, 261, 294, 300 | 334, 361, 370, 372, 465 | 621, 630, 715 |
| **All near** | | | |
| af82fe8a | 330 | 420 | 122 |
| 78a40259 | 453 | 599 | 127 |
| PostgreSQL | 368 | 538 | 744 |

**The target, twice PostgreSQL's rate with distant clients, is missed in all three.** The bookings are level with it, the shop makes three quarters of it, and the help desk an eighth.

Where the 40 clients were on 78a40259, with ten distant:

| | shop | bookings | help desk |
|---|---|---|---|
| Waiting for locks | 19-22 | 16-20 | 3-6 |
| Waiting at the gate | 0-4 | 0 | 29-32 |
| Waiting for ids or the order | 3-4 | 1-2 | 1 |
| The nodes' cores | 0.5-0.6 | 0.7-0.8 | 0.3 |
| The prompt clients' p50 and p99, ms | 42-55; 1,413-1,942 | 44-49; 1,585-2,122 | 127-269; 2,141-2,603 |
| Their retries | 4, 1, 0 | 0, 0, 0 | 8, 12, 6 |
| The same on a serial shop of af82fe8a, at 14-21 a second | 34 | 35 | 153 |

### What stands in the way

- **The bookings are bound by one row, on both databases.** The busiest event has 18% of the ticket sales, which read it and then change it. They made about 10 a second. In samples of the scheduler, its waiters spent half their time on a holder's commit, and half on a holder's round trips. Twice the rate would leave each 50 ms, which is the commit alone.
- **In the shop, a cart reads a product's stock.** So it waits for that product's checkout, and a checkout for the carts. All its waits for locks that we sampled were on those rows. `READ COMMITTED` lets a cart read a stock that is about to change. With ids that the clients make, which takes the order away, the shop made 307.
- **The help desk is bound by its queue of jobs.** A worker reads the first jobs, so it follows the last worker by a commit, and nobody adds a job while it is open. Workers made 5-9 a second, and are 7% of the mix. `SKIP LOCKED` is not serializable: without it PostgreSQL made 182. Without the workers we made 342, and PostgreSQL 642.
  The gate's line is that queue too. With a wider gate, [the same clients waited for the lock](gate-by-risk.md#what-lost-more-through-the-gate).

### Other cases

These are single runs on 9a35ad4c, with ten distant clients. The prompt clients' errors are in brackets.

| a second | shop | bookings | help desk |
|---|---|---|---|
| `BEGIN`, and two clients that pause | 157 (1) | 254 (0) | 48 (4) |
| The same on a serial shop of af82fe8a | 15 (19) | 24 (42) | 15 (77) |
| `BEGIN IMMEDIATE` | 106 (0) | 56 (0) | 37 (**1**) |
| The same on a serial shop | 12 (0) | 16 (0) | 15 (0) |
| `BEGIN IMMEDIATE`, and two clients that pause | 66 (0) | 59 (0) | 28 (**1**) |
| The same on a serial shop | 10 (0) | 15 (0) | 13 (0) |

- The help desk's error under `BEGIN IMMEDIATE` comes [while its home is new](gate-by-risk.md#what-is-left).
- **Distant clients pay under a plain `BEGIN`.** One that reads for over 0.1 s before it writes loses its locks, so on a busy row its replay fails. They retried 20-40 times in a run of the shop or the bookings, and in some runs one failed ten times. That frees the row sooner, and so flatters our rate beside PostgreSQL's.

## What it does not show

The runs are short, and the machine was noisy. Seats, rooms and coupons run out in a long run, after which those transactions only read.
The clients first used libSQL's JavaScript client, which took 1.2 cores for 250 transactions a second. They now speak the protocol directly, which takes 0.3-0.5.
