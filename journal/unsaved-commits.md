# Unsaved commits are shown only to those who can be told

## The problem

A writer's turn began on the *tip*: the volume with the commits that are still on their way to the bucket. That is what gives one volume
[300 commits a second](sqlite.md). If a node dies, those commits can be lost, and COMMIT then fails. But a transaction need not end in COMMIT.
A till that found "order 7 is there" rolled back and closed, and SQLite lets neither call fail.

Three releases patched the ways out one by one: a false `SQLITE_NOMEM`, a `factory` for Django, and a search of `sys.exc_info()` in `close()`.
Each left the next way open, and the default stayed unsafe.

## The rule

A client sees an unsaved commit only if it has a call that can fail before it acts, or if it asks for that.

| client | what it does |
|---|---|
| A plain driver | Its turn waits until the tip is saved. `unsaved=1` opts out. |
| A turn over HTTP | The same, on the node. A writer with nothing to write just leaves. |
| A `with` block of `fencepost.connect` | Reads the tip. Every way out confirms. |
| That connection outside a block | A write runs on the tip, since `commit()` can fail. Rows, errors and [writes that change nothing](bugs/count-of-zero-on-a-lost-commit.md) confirm first, since nothing says that the program will ever end the transaction. |
| `transact`, in Rust and Python | Reads the tip, and confirms before it returns a value or an error. Python let `SystemExit` past, and now holds it too. |
| An attempt in Rust | Waits in the client, at its start and after a conflict. `with_unsaved_commits` opts out. The extension's wait is this one. |
| An attempt in raw gRPC | Unchanged: it has a result only when it is finished. |

gRPC was left because its attempts are what `transact` is made of. A wait on the node would slow every older client's `transact`, which is safe already.

Rust's attempts were left at first too, but a `?` drops one, and a drop cannot fail. The wait uses up a retry's short turn, so on a slow bucket an attempt could starve.
Each retry therefore asks for twice the last wait more. A panic in `transact` is not held back: it is a bug's report, and not an answer.

## Details that mattered

**Nothing tells a lost commit from a slow one.** The head just does not come. The prototype reused a reader's wait of one second, and then read the head instead.
By reading, `BEGIN IMMEDIATE` would then fail with "another commit came between" whenever the bucket took longer. Now the writer takes a new turn, which lacks a lost commit, and doubles its wait.
Busy timeouts and interrupts end that wait as they end any other.

**Exits.** An [earlier attempt](bugs/constraint-error-on-a-lost-commit.md) turned Ctrl-C into `database is locked`, and a retry loop saved the cancelled sale.
So `KeyboardInterrupt` and `CancelledError`, which come from outside and claim nothing, get out with the loss as their cause. All else is replaced, `SystemExit` included.

In `transact`, a held exception makes the function run again after any conflict. For an exit that a `SIGTERM` handler raised, a busy volume would then drop the signal.
So an exit confirms no pages: it runs again only if its state was lost.

**Two more holes, found by reading.** A block that ran `ROLLBACK` as SQL ended without confirming. And a program's authorizer could refuse the pragma that confirms, which was taken for success.

## What went

`fencepost_fail()` and the false `SQLITE_NOMEM`, and `close()`'s search for Django's exception. The code that interrupts cursors and keeps dropped errors stays, for those who opt in.

## What it costs

`benches/drivers.py`: 40 tills sell flat out in one shop, on three nodes and a bucket of 20-80 ms. Release build, three runs of 15 s, on 32 cores whose load from other work was 45 to 86.

| way | sales a second |
|---|---|
| `fencepost.connect`, in blocks | 716, 444, 437 |
| Plain `sqlite3` | 19, 17, 17 |
| The same with `unsaved=1` | 769, 613, 684 |

One sale for each put of 50 ms would be 20. So the wait's polling, every 5 ms, leaves little to gain.

## Tried and dropped: waiting only for pages that an unsaved commit wrote

A prototype of 16 lines began on the tip, and waited at the first read of such a page. It ignored the first page, which every commit writes, so it is an upper bound. One run of 8 s each, with 40 plain tills:

| transaction | waits for the tip | waits by page |
|---|---|---|
| A sale: lowers one item's stock, and adds a row to `sales` | 17 | 18 |
| Only lowers the stock of one of 20,000 items | 18 | 304 |

Every sale appends to the same last page, so a shop gains nothing. For the second kind it would be worth having, but a whole version is not simple.
It must compare the header field by field. And a lost tip would fail a statement halfway, where now the writer just takes another turn.

## SQL over HTTP

An open transaction was answered at once, and libSQL's Python client closes without a call that can fail. So a constraint error on a lost commit passed for "recorded already".

Here the node runs SQLite, and knows what each answer tells. So it need not wait before the turn, as a plain driver must.

| option | an interactive sale that only writes | one that reads a busy row |
|---|---|---|
| Hold every answer until the tip is saved | 16 a second | 16 |
| **Hold rows, errors and writes that change nothing, if the transaction read a page that an unsaved commit wrote** | 294 | 16 |
| Hold nothing, which is `sql/unsaved/` | not timed | 239 |

Batches made 762. These are from `crates/sql/tests/hot-shop.js` at a load average of 35 on 32 cores, except for the first row, at 90.
That row was measured by accident: SQLite calls `BEGIN IMMEDIATE` a write, and it changes no row, so at first every transaction waited. The tests had not seen that, as none sent `BEGIN IMMEDIATE` and a write together.
At a load of about 100, the opt-in made 196 and release 0.4 made 186, so it is the old speed. It misses 300 there: a sale holds the turn for three round trips to a Node process that has 40 tills.
Spreading the tills over eight threads gave 89 at a load of 90, and was dropped.

**Which pages it read.** SQLite does not say what it takes from its cache. So a request that seems to leave a transaction open first empties that cache, and the disk notes each read. Batches keep their cache.
If the guess is wrong, the reads are unknown and every telling answer waits. The set only grows, since a later query may read rows that an earlier write copied.
The first page always counts, for the schema, except for the bytes that count commits and pages. Otherwise each sale that grows the file would hold every query.

**A write that changes nothing waits too.** `INSERT OR IGNORE` says "it is there" as clearly as a constraint error does.

**The option is a part of the path,** because `@libsql/client` refuses a query that it does not know. A client that drops the last part of its URL gets the safe default.

**A `ROLLBACK` called a saved commit lost.** With links being cut, one got `STREAM_EXPIRED` 24 ms before the commit that it had seen was acknowledged. The node had asked whether that LSN exists, and took "not yet" for "never".
It now confirms a turn first, which settles all that is on its way. By default the question no longer arises, as nothing unsaved was shown.

**Still told early:** a write's count and its row's id. A program that sends a receipt with that id before `COMMIT` is wrong on a local file too.

`test_sql_unsaved.py` has the cases. With the wait and the confirming taken out, seven of its eight failed. The eighth is of answers that must not wait, and failed on the fault with `BEGIN IMMEDIATE`.
