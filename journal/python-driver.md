# A Python driver for SQL over HTTP

Django and SQLAlchemy could reach a volume only through the extension, whose transactions hold the shop until they are in the bucket. Django's sale made 16 a second there, and 10 from 20 ms away.
[Concurrent transactions](concurrent-transactions.md) run on a node, so frameworks need a driver that speaks to one. PyPI's `libsql` makes two requests for each statement, rounds long integers, takes one node, and leaves an unknown outcome to its user.

`fencepost.dbapi` is that driver, and `fencepost.sqlalchemy` and `fencepost.django` rest on it. It entered [the manual](../docs/python-over-http.md) after [an independent check](check-of-the-python-driver.md).

## A transaction that fails with its node

Only a request of its own commits, and a stream is dropped after any failed request. So no `COMMIT` follows a gap, which is how other drivers [save half a sale](../docs/known-issues.md).

The driver then replays the transaction's statements on a new stream, and goes on only if every result is the same. A node does the same for a silent client, and the same argument makes it serializable.
It was added for failovers, and turned out to matter more for Django's `TestCase`, which keeps one transaction open for a whole class, and so meets a node's limit of 5 s.
Where ids come from a busy shop's home, a replay gets others, and the program gets `RolledBack`.

## Settling a `COMMIT`

| option | for | against |
|---|---|---|
| Replay under the same id. | It needs nothing new. | If the results differ, the first sending may still be on its way, so nothing is settled. |
| Commit an empty transaction under the id, as a fence. | It needs no word from the stream's holder. | If the fence's own answer is lost, `ALREADY_SAVED` may mean either, so it needs a note and a look at the log. Feeds get empty commits. It does not hold on a volume that does not exist yet. |
| Look for the id, and send `COMMIT` again. Built. | It saves nothing of its own, and commits a sale whose request was lost. | Other nodes first wait for a frozen holder. A test with such a sale takes 9 s. |

The first version [never settled while the holder stayed frozen](bugs/driver-waits-for-a-frozen-holder.md). A replay after a `COMMIT` keeps its id too, in case a proxy has sent that twice.

An id needs an LSN. A process's connections share the last that they saw, and ask for a new one after 30 s, so a busy till pays no round trip for it.
An id makes a commit even if no row changed, so a transaction that has only read ends with `ROLLBACK`. It also counts as a write, so a deferred transaction sends it with its first write.

## A lone write takes two requests

One request could run `BEGIN`, the id, the write and `COMMIT`. But if its answer is lost, the row count and `RETURNING` are lost too, and `create()` would have to raise for a row that is saved.
So a lone write is an ordinary transaction, which the driver runs again by itself. That is nearly free where transactions are concurrent, and slow on a busy shop that is kept serial.

| writes a second, 40 tills, one run of 4 s | one request | two, concurrent | two, serial |
|---|---|---|---|
| `INSERT ... RETURNING` | 726 | 694 | 17 |
| `UPDATE` of one row | 737 | 682 | 17 |

## Django's functions in SQL

Django's backend for SQLite registers some 30 functions in Python. The new one inherits from it, so that both store the same values, and has compilers that write those in SQL.

- **Dates.** SQLite's functions keep milliseconds, so they get whole seconds, and the fraction goes apart.
- **Time zones.** A node has no table of them. A `CASE` over a zone's changes would repeat its operand hundreds of times, and a subquery is refused in an index. So a query brings its zone's changes as two texts of fixed-width records, and a row takes two look-ups. Years from 2100 on use an earlier year with the same calendar. All 599 zones agree with `zoneinfo` on both sides of each change in 33 years, and at 200 other moments.
- **`StdDev` and `Variance`.** The mean of the squares loses all digits beside a large mean, so the values go through `json_group_array`, and the mean is taken first. A window function inside that subquery was refused as a misuse of the aggregate.
- **Regular expressions and hashes** cannot be written in SQL. They raise `NotSupportedError`. Nodes could get those functions, but an index on one would keep the extension off its table.

## Figures

`benches/django_sale.py --seconds 8`, with 40 tills in 40 processes, three nodes of a release build, and a bucket of 20-80 ms. Tills and servers shared 8 cores of a busy machine.
PostgreSQL 15 waits 50 ms for a synchronous receiver of its log. No audit was wrong, and no sale failed on Fencepost.

| sales a second, and p99 in ms | nearby | 20 ms away |
|---|---|---|
| Serial | 16; 2,612 | 8; 5,405 |
| Concurrent | 254, 559 and 532; 2,708, 118 and 114 | 220, 219 and 223; 209-233 |
| PostgreSQL | 666, 658 and 668; 99-104 | 213, 215 and 216; 222-230 |
| Concurrent, with best sellers (`--zipf 0.8`) | 548; 113 | 228; 224 |
| PostgreSQL, with best sellers | 47, with 13 deadlocks; 5,280 | 96, with 1; 2,534 |

These nodes were of c8d948f0, where a URL chose concurrent transactions. Now `--mode concurrent` does. The run of 254 had one stall of about 3 s, as eight test suites started on the machine's other cores. It was not traced.

With `--mode concurrent --seconds 5`, on a later build with the reservation, it made 508, 525 and 498 from nearby, and 230, 236 and 233 from 20 ms. The rest of the machine had a load of over 100.
So the target of 500 has no margin on these 8 cores. A sale then took 74-79 ms, of which 9 are the CPU of its till and its nodes.

A sale is five requests and one put. With 20 ms for each request and 50 for the put, 40 tills could make 267 a second if nothing took any CPU, and 800 from nearby.

A request costs a till 0.2-0.3 ms of CPU, of which about two thirds are in `http.client`, and most of that in parsing headers. A sale's five are about a quarter of its CPU, and the rest is Django's.
Sending the headers and the body in one write gained nothing that three runs could show: 205-246 µs against 202-254. A parser in C could save a tenth of a sale's CPU, which is not worth a dependency.

## Tests

| test | result |
|---|---|
| SQLAlchemy 2.1's suite for dialects | 1,287 pass, 534 are skipped, most for want of schemas, and 18 are known failures. `python/suites/sqlalchemy` gives each reason. |
| Django 5.2's tests, in all apps that have models, but for GIS, PostgreSQL, uploads and translations | Some 13,000 ran on serial transactions. 28 are known failures, 19 of them for regular expressions and hashes. `python/suites/django` gives each reason. |
| A relay that loses, cuts or repeats one chosen request or answer | `test_dbapi_lost_requests.py` |
| Twelve tills of four kinds while each node is killed, paused or cut off, with an audit of all that they were told | `test_dbapi_faults.py`. Its long form saved 19,446 sales through 54 faults, and rolled back 1,206. No outcome stayed unknown. |

CI runs SQLAlchemy's whole suite and six of Django's apps, and `scripts/test-frameworks` runs all. Ten faults were planted in the driver, one at a time, and tests caught each.

## What is left

- Django's backend imports `sqlite3`, because its base class does. It opens no database there. The driver and the dialect need no such module.
- Each savepoint takes a request, and so does its release. They could ride with the next statement.
- With every transaction forced to be concurrent, two of Django's test classes failed with `RolledBack`. They probably outlasted 5 s, and got other ids in their replay. A lone client now stays serial.
- A till that restarts cannot give its own id, and there is no form for asyncio.
