# SQL over HTTP: the transaction travels to the data

A till with the extension holds the volume for a round trip, so tills 20 ms away share about 50 sales a second. The aim was 2,000 a second on a
300 MiB store, and a p99 of 120 ms at 300 a second, with libSQL's clients unchanged.

## The roofline

A sale takes 0.15 ms on a local file, and sales on one database are serial: about 6,000 a second at best. Everything between two sales counts
against that as much as the SQL does.

A till that waits for each answer offers one sale in 20 ms plus a commit of about 50 ms. So **40 such tills cannot offer more than about 570 a second**,
whatever the node does. The 2,000 need 140 requests in flight or more. The runs below have 240, which is six for each till.

## The design

- **A writer is an ordinary transaction in a turn on the whole volume.** The edge already runs a node's waiters one on top of another, without waiting for
  LSNs. So there is no new protocol, no owner and no lease, and the extension's turns mix in by themselves. The commit is strict, since SQLite does not say which
  pages it took from its cache. If it is refused, the node runs the request again.
- **A connection names its cache by LSN and checksum**, and computes the name that its own commit will have. If the next turn brings that name, SQLite keeps its
  pages and statements. A lost commit's name never comes, so nothing has to be undone.
- **One request is at most one commit.** With a commit for each transaction in it, the second could be saved after the first was lost, unless each waited
  for the store: 10 s for a script of 200 statements. Several *requests* in one commit would save more, but a consumer could no longer tell sales apart. That was not built.
- **Readers use snapshots, on other connections.** A report of several seconds must not stop the tills.
- **Busy volumes go to their sequencer.** A turn costs no round trip there, and the two fail together, so routing needs no failure detector. Quiet volumes stay at their edge,
  or sequencers would have to cache every volume. A node learns that a volume is busy from the gaps between the LSNs that its own clients get.

## What each step gained

`fencepost bench --scenario stores --stores 1 --sql-over-http --round-trip-ms 20 --flat-out --tills 240`: 8 nodes, 300 MiB, a store 20-80 ms away, release builds without LTO.
Each figure is one run of 8 to 12 s on 32 cores that other work kept at a load of 58 to 76. The three runs of the last step show the noise.

| step | sales a second | nodes' CPU for a sale |
|---|---|---|
| Each request's SQL on a thread of a pool (93a0364) | 814 | 2.9 ms |
| One thread for a volume's writers, which also sends the commit | 1,314 | 2.0 ms |
| The connection keeps 32 MiB of the pages that it read and wrote, to compare commits with | 1,726 | 1.7 ms |
| 64 MiB of them, and the engine's credits, which were added in between | 2,359, 1,619 and 1,908 | 1.1 to 1.3 ms |
| The same without routing: each node runs its own tills' SQL | 1,269 | 1.2 ms |

- The pool was the first guess, as it is the simplest. But each sale then woke three threads in a row, and the pool dealt sales out to five threads with cold processor caches.
- Asking the node for the old pages looked free, since they are in its memory. But it applies every commit that is not durable yet to make each page, and there are over a hundred.
  Taking them from SQLite's journal would need no memory. It was left alone because SQLite does not journal free pages, and a wrong old page is silent corruption.
- Routing gained less than expected, because one turn serves up to 48 waiters, and these nodes are on one machine. It should gain more where a turn costs a real round trip.
- The SQL thread now takes about 0.22 ms for a sale, and was running for half of the time. It is not known how much of the rest is the machine's load.

With 40 tills and one request each, it gave 529 a second. At 300 a second the p50 was 78 to 79 ms and the p99 111 to 113 ms, in two runs.

## Faults

`--scenario kill`, `freeze`, `cut` and `stop`, with `--stores 4 --sql-over-http --round-trip-ms 20 --hot-mib 30 --largest-mib 20 --median-mib 5 --trials 3`:
about 16,000 commits each, and no wrong answer or total. Each loss of a sequencer left about 35 sales with an unknown outcome. A stop left 7, and none
without the delaying proxies, which accept connections for a node that is gone.

That is the price of routing: the results of a relayed request die with the node that ran it. The edge could look for the commit's id and run the request again
if it is not there, but could still not return the rows of one that was saved. It reports the id instead.

## What the real clients taught

- Python's client keeps its baton after an HTTP error, so one lost transaction broke the connection for good. An expired stream now accepts `ROLLBACK`.
- It also keeps a baton while it is idle. So a stream without a transaction lives in its baton, and never expires.
- JavaScript's sends `BEGIN TRANSACTION READONLY`, which SQLite takes for a transaction's name. It also drops the last part of a URL without a final slash.

## Bounds

- `rusqlite` panics when SQLite is out of memory while it reads a value, and a panic stops the node. The crate calls SQLite directly.
- SQLite's heap limit is for the whole process, so one client would fail everybody's statements. An allocator of our own counts for each connection.
- The progress handler was expected to bound time, and does not. A `WITH` of 100,000 tables outlasted its request in the parser, so the allocator keeps the deadline too.
  `instr`, `replace` and `trim` are quadratic within one instruction, so they have stand-ins that check their arguments. A stand-in for `LIKE` would stop it from using indexes,
  so its pattern is limited instead.

## Places and threads in 0.5

[The manual](../docs/sql.md#limits) has the limits that a program meets. These keep one kind of work from shutting out another.

| what | limit |
|---|---|
| memory for sorts, caches and changed pages | 256 MiB for a request, or a third of that budget if that is less. With two thirds of it in use, new requests get 4 MiB at most. The first request to find no room goes on all the same, unless it leaves a transaction open. |
| open transactions, and streams with stored SQL, on a node | 1,024. So that one volume cannot shut out the others, it may hold at most half of the places that they leave free. The same goes for the memory of those that do not write. Tokens that only read are counted apart, and together get half. |
| readers that run at once | 8 for a volume and 64 for a node, and as many again for tokens that only read. Others wait. A writer that waits for its turn takes neither such a place nor a thread. With a token that writes, `BEGIN`, `COMMIT`, `fencepost_id` and `describe` have as many places of their own. |
| writers that are long or interactive, and run at once; the same for cold ones that fetch their pages | One for each 3 MiB of the budget for SQL, up to 512, and an eighth of that for a volume. Others wait. |

SQL that takes over 8 ms starts again on a thread of its own, and a reader then has a lower priority than the rest of the node. One call of a function, such as `instr` or `trim` near its limit,
cannot be interrupted, so a thread may go on for a second or two after its request has been answered. Such a thread keeps no writer waiting. It counts against its volume's limit of readers, but not the node's.

A node passes over a home whose memory for SQL is full, or whose limits are lower than its own. It takes about 3 s to leave one that has lost the bucket, or whose connection alone has died.
`query_duration_ms` leaves out all waiting, except for pages.
