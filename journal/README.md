# Journal

Each entry has one decision: the problem, the options with their numbers, and what failed. Entries
describe the code when they were written. The [manual](../README.md#manual) describes it now.

Each bug has a note of its own, and [their index](bugs/README.md) sorts them by cause.
The fixes of 0.8 had [fourteen independent checks](checks-of-0.8.md). The first fixes of 0.7 had [two independent checks](first-checks-of-0.7.md), and its manual had [a second reader](second-reader-of-the-manual.md).
See also what the fixes [of 0.5](cost-of-fixes.md) and [of 0.6](cost-of-0.6.md) cost, the last checks [of 0.4](final-checks.md) and [of 0.5](outside-check-of-0.5.md), [where the manual disagreed with itself](disagreements.md), [what became of its warnings](warnings.md) and [of 0.5's weaker promises](promises-settled.md), [what steers load](load-mechanisms.md), the second reading of [loosened tests](loosened-tests.md) and of [four faults](faults-of-the-sql-tests.md), [tests with their fixes taken out](fixes-taken-out.md), and [the leads that are left](open-leads.md).

## The log and its commits

- [The design family](design-family.md)
- [The plain design, and its three failures](plain-design.md)
- [Lanes: how commits reach the bucket](lanes.md)
- [Planning lanes, and moving shards](planning.md). **Replaced in part:** the planner [no longer looks ahead, or learns a link's capacity](group-commit.md#the-number-of-lanes).
- [Slots overlap, so a commit is faster than one put](overlap.md). **Replaced in part** by the next entry: the gap between puts, and what a slot carries.
- [Puts follow the bucket, and lanes the load](group-commit.md)
- [The log on two of three buckets](log-buckets.md), and [what a salvage is](salvage.md)
- [One task for a link, and a stamp for the proposer](links-on-the-loop.md)
- [Turns: 300 commits a second on one page](turns.md)
- [Refusals that must be true](true-refusals.md)
- [Judging a base that is far behind](old-bases.md)
- [A checksum on every put](put-checksums.md)

## Overload and failure

- [Staying up at the peak, and past it](overload.md). **Replaced in part** by the next entry: the client no longer sheds a start after 2 s.
- [The client's waits: an outage is not an overload](client-waits.md). **Replaced in part** by the next entry: the queue's trend is no longer judged.
- [The client's queue is bounded, and refuses on arrival](bounded-queue.md)
- [Late feeds get only spare cores](spare-cores.md). **Taken out again.**
- [Late feeds go at the pace that sales allow](late-feeds-pace.md)
- [Chained turns](chained-turns.md)
- [Thin networks](congestion.md). **Replaced in part:** [credits and cursors](flow-control.md) took the place of its valve.
- [Relays, excerpts and peeks](relays.md): fan-out and hot pages on 400 nodes
- [Credits and cursors](flow-control.md). **Replaced in part** by the next two entries, and the client [has no budget of retries](client-waits.md) now.
- [Admission without asking](admission.md). **Replaced in part** by the next entry: the slow start and the gate for nodes that are far behind are gone.
- [One credit and one pacing for a link](link-credit.md)
- [One queue for pages and SQL](one-queue.md)
- [Fewer mechanisms](fewer-mechanisms.md): what each gains by itself. **Replaced in part:** the two entries above removed some that it kept.
- [A failure that other volumes do not feel](failover.md). **Replaced in part:** its order for a backlog [is gone](one-queue.md).
- [Nodes know their zones](zones.md)
- [Busy volumes, and starved nodes](busy-volumes-and-starved-nodes.md)
- [Slow is not dead: failure detection and takeovers](failure-detection.md)
- [A lease needs a second clock](second-clock.md)
- [A throttled store is not a dead one](throttling.md)
- [A slow or frozen part of the store](frozen-store.md)
- [What a node does when its store or host is set up wrongly](real-stores-and-hosts.md)
- [No request takes a node down](bounds.md)
- [One client or node must not spoil things for the others](neighbours.md)
- [Budgets that fit the machine, and clients that never let go](budgets.md)
- [Admitting whole transactions](whole-transactions.md)
- [Runs that wait for the bucket](cold-runs.md)
- [A lost zone, as tills see it in SQL](lost-zone-in-sql.md)
- [A restart of all nodes: where the time goes](restart-of-0.8.md)
- [Three times capacity, in SQL](three-times-capacity.md)

## Stored history

- [Whole pages or changed bytes](whole-pages-or-changed-bytes.md)
- [The shape of the tiers](tiers.md). **Replaced in part** by the next entry: not every level stores a commit twice.
- [Fewer copies of each commit](fewer-copies.md)
- [Splitting an overfull page alone](split-pages-alone.md)
- [Running SQLite's own tests on the nodes' SQLite](sqlites-own-tests.md)
- [Shifts: moved bytes are not sent](shifts.md)
- [How catch-up reads are shared](catch-up-reads.md). **Replaced in part:** [one queue](cold-loads.md) took the place of its windows, and of the pace of feeds.
- [A damaged shard must not hold its lane](quarantine.md)
- [Upgrades node by node](upgrades.md), and [retention for a prefix](retention-by-prefix.md)
- [An erasure ends with a roll call](roll-call.md)
- [`erase` proves that deleted rows are gone](proof-of-erasure.md), and [the gaps in erasing and access that stay open](limits-of-erasing-and-access.md)
- [A dead pod leaves the list on its supervisor's word](dead-pods.md)
- [Packaging, and narrower tokens](packaging.md)
- [Format 6, and who may write it](format-6.md), and [the code for old programs that went, and that stayed](old-programs.md)
- [The scripts of earlier bugs, run on 0.7](earlier-bugs-in-0.7.md)
- [Listings and cold reads among a million volumes](million-volumes.md), [writes past 2 GiB](wide-writes.md), [shops of 32 GiB](large-shops.md), and [reads that take minutes](reports.md)
- [Collection compares, and erasing has a command](collection-compares.md)
- [Rotation, subjects and a till's token](keys.md)
- [A backup beside running nodes](backup.md), and a faster `verify`. It replaced the copy for which all nodes had to stop.
- [Forks](forks.md), and [SQL in the past and over all shops](past-and-status.md)
- [A restore uploads before its turn](bugs/stuck-restore-stops-a-shop.md)
- [A restore's turn of 120 s](bugs/restore-outlasts-its-turn.md). **Replaced** by the entry above.
- [Bounded memory for commits of tiny writes](tiny-writes.md)
- [Freezing the format, and what a first day's use changed](format-freeze.md)

## A node's caches and CPU

- [The path of a commit: its buffer, its machine, its loop, and the steps to them](commit-path.md). **Replaced in part:** a busy loop [no longer pauses](p99-and-wake-ups.md).
- [Plain frames for the Rust client, and one cursor for a connection's feeds](frames.md)
- [Where a node's memory was](memory.md)
- [Warming volumes of any size](warming.md). **Replaced in part** by the next entry: chunks are loaded by shard.
- [Loading a cold node by shard](cold-loads.md)
- [The stampede: who refuses, and what is left](stampede.md)
- [What an idle volume costs](idle-volumes.md)
- [Cold shops: rehearsals, and when to warm](cold-shops.md). **Replaced in part:** likely pages are [only for interactive transactions](homes-that-move.md#likely-pages-are-back), and rehearsals are now called prefetch runs.
- [A disk cache that stays current](disk-cache.md). **Replaced in part:** memory and disk now [make room by one rule](cold-loads.md#the-design).
- [The CPU cost of a commit](cpu.md). **Replaced in part:** a node now has [a loop](commit-path.md#the-loop), and the Rust client [plain frames](frames.md). Its ticks [were removed](fewer-mechanisms.md).
- [The path of a sale in SQL: one thread, small connections, cheap calls and the allocator](sale-in-sql.md)
- [SQL near the loop, and side loops](sql-near-the-loop.md)
- [The CPU of an interactive sale on the worst day](cpu-of-an-interactive-sale.md)
- [A release build that is optimised by a profile](profile-guided-build.md)

## Interfaces and clients

- [The HTTP and gRPC faces](faces.md). **Replaced in part:** the Rust client's sessions and feeds now use [plain frames](frames.md).
- [Turns over HTTP](http-turns.md)
- [The Rust client](client.md). **Replaced in part** by [plain frames](frames.md) and [its new waits](client-waits.md).
- [Clients keep their pages, and are sent changes](client-cache.md)
- [One page cache for a process](shared-page-cache.md)
- [New tills on a cold shop](cold-tills.md)
- [Metrics and the status page](status.md)

## SQL

- [SQLite: writers that wait, on a tip that is not durable yet](sqlite.md). **Replaced in part** by the next entry: a plain driver no longer sees that tip.
- [Unsaved commits: shown only to those who can be told](unsaved-commits.md)
- [SQLite: what a VFS is not told](sqlite-edges.md)
- [Two SQLites on one volume: a list of what they agree on](two-sqlites.md), and [one rule for their conversions](one-rule-for-conversions.md)
- [One `exp` on every node](portable-mathematics.md)
- [Refusing indexes on rounded values](bugs/rounded-index-differs-between-sqlites.md). **Replaced** by the entry above.
- [Read-ahead that follows the b-tree](read-ahead.md)
- [A `connect` that cannot lose an update](python-connect.md)
- [A Python driver for SQL over HTTP](python-driver.md)
- [Python's blocks do not nest](blocks-do-not-nest.md)
- [The extension refuses, and does not inspect its host](extension-rules.md)
- [Traps of drivers that a refusal would not cure](traps-that-stay.md)
- [The search for a segmentation fault](segmentation-fault.md)
- [SQL over HTTP: the transaction travels to the data](sql-over-http.md). **Replaced in part:** a sale now runs [on its request's thread](sale-in-sql.md), and in a quiet shop [without a turn](no-turn.md).
- [Deferred transactions, silent clients, and queues that starve other volumes](deferred-transactions.md)
- [SQL: which results are final, and which settings last](sql-final-results.md). **Replaced in part:** only clients that [opt in](unsaved-commits.md#sql-over-http) get provisional results.
- [An SQL transaction that is sent again applies once](transaction-ids.md), and how a commit records its origin. **Replaced in part** by the next entry: ids no longer last for a fixed time.
- [An id carries its base](ids-with-a-base.md)
- [A shop has a home](homes.md), and how a request is recalled from one that falls silent. The next entry moved those rules into one crate.
- [What became of an SQL request: pure machines, modelled and simulated](outcomes.md)
- [One machine for an SQL stream, and forwarding in the simulator](stream-machine.md)
- [One tokenizer for SQL](one-tokenizer.md)
- [Interactive transactions side by side](concurrent-transactions.md)
- [The locks, ids and waits of concurrent transactions](locks-and-ids.md)
- [Concurrent transactions beside other writers, and by default](concurrent-by-default.md)
- [Keeping `BEGIN IMMEDIATE` a lock](latches.md). **Replaced** by [exact locks](exact-locks.md).
- [How long to wait for a silent client](patience.md). **Replaced** by the next entry.
- [Locks that depend on a transaction's text](exact-locks.md)
- [Keeping `BEGIN IMMEDIATE` a lock when the sequencer changes](locks-across-failover.md)
- [A quiet shop takes no turn](no-turn.md). **Replaced in part** by the next entry, which has a simpler test for quiet.
- [A sale's threads and turns: hot shops, fewer mechanisms, and why the CPU target is missed](sale-threads-and-turns.md). **Replaced in part** by the next entry, which brings likely pages back.
- [Homes that move, threads that grow, and the most on one machine](homes-that-move.md)
- [SQL waits, and is then refused cheaply](sql-waits-and-is-refused.md)
- [The worst day, and why the chain in SQL failed on 400 nodes](worst-day.md)
- [Changing every shop, and an index that is built aside](jobs-aside.md)
- [Undoing a change in every shop](revert.md). **Replaced in part** by the next entry: the undo is no longer sent as SQL.
- [`revert` proves its undo](revert-proves-its-undo.md)
- [A gate that goes by the chance of a deadlock](gate-by-risk.md)
- [Applications that nobody tuned](untuned-applications.md)
- [Losses and wrong answers that stay, after another look](losses-that-stay.md)
- [The cost of an interactive sale, and why hot shops still fall behind](cost-of-a-sale.md)
- [Near clients pass distant ones](passing-slow-clients.md)

## Feeds

- [Named consumers in the bucket](consumers.md)
- A million shops under one consumer: [cursors by shard](cursors-by-shard.md), [a feed without a replica for each](quiet-volumes.md), and [scouts for a cold sale](scouts.md)
- [Cursors that name their state](cursors-with-checksums.md). **Replaced in part:** a copy now comes from [a backup](backup.md), and needs no node to stop.
- [Telling consumers that the bucket is a copy](put-back-consumers.md)
- [`follow --exec`: a pipe cannot acknowledge](follow-handlers.md)
- [Rows from pages](rows.md)
- [Rows that travel with their commit](attached-rows.md)
- [A feed of rows that is behind](late-row-feeds.md)
- [A feed of many volumes' rows](row-feeds-of-many-volumes.md)
- [A replica and a sink that survive `kill -9`](replica-and-sink.md)
- [Sinks as workers, hung workers, and skips](sink-workers.md)
- [A sink to Kafka and web hooks](kafka.md)
- [The sinks and the migrator as libraries](tools-as-libraries.md)
- [A replica that no reader holds up](replica-wal.md)
- [Each commit is decoded once](kept-rows.md)

## Testing and measuring

- [Model checking the protocol](model-checking.md)
- [Assertions in the core](assertions.md)
- [The simulator](simulator.md), and [the peak in it](simulated-peak.md)
- [One build for all planted faults, fuzzing, and the time of CI](tests-of-0.5.md)
- [Fault tests on real processes](process-fault-tests.md)
- [Bugs that the tests found](bugs-found.md)
- [The stand-in store](stand-in-store.md)
- [Checking every answer at the peak, with a lean generator](checking-under-load.md)
- [Measuring the real job: SQL sales on store-sized databases](stores-benchmark.md)
- [A fair benchmark for SQL sales, before making them faster](fair-benchmark.md)
- [One command for a benchmark on hundreds of machines](fleet.md)
- [The chain in SQL, on separate machines](chain-in-sql.md)
- [The runs on 400 nodes](fleet-figures.md)
- [Winning the p99 back, and what is left of the CPU](p99-and-wake-ups.md)
- [What limits a node's rate, and is anything slower than in 0.4?](limit-of-a-node.md)
- [Measuring 0.5 against 0.4 on a quiet machine](speed-of-0.5.md)
- [0.5 on 400 nodes](fleet-of-0.5.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [An independent check of concurrent SQL](check-of-concurrent-sql.md)
- [An independent check of concurrent SQL under faults](check-of-concurrent-sql-under-faults.md)
- [A second check of concurrent SQL](second-check-of-concurrent-sql.md)
- [A third check of concurrent SQL, with the Python driver and `revert`](third-check-of-concurrent-sql.md)
- [An independent check of the Python driver](check-of-the-python-driver.md)
- [An independent check of log buckets](check-of-log-buckets.md)
- [An independent check of cursors and feeds](check-of-cursors-and-feeds.md)
- [An independent check of chained turns](check-of-chained-turns.md)
- [An independent check of large volumes, zones and three other changes](check-of-large-volumes-and-zones.md)
- [An independent check of head office's commands, and of deploying](check-of-head-office-and-deploying.md)
- [The independent record of 0.7](record-of-0.7.md)
- [SlateDB beside 0.4 and 0.5](slatedb.md)
- [An hour of shops](an-hour-of-shops.md)
- [What the fixes of 0.8 cost](cost-of-0.8.md)
- [The figures of 0.7, beside 0.6 and its peers](figures-of-0.7.md), and [those of 0.5](figures-of-0.5.md)
- [The figures of builds between 0.2 and 0.5](earlier-figures.md)
- [Measuring release 0.2 against 0.1](round-figures.md), and [the figures of 0.1](figures-0.1.md)
- [6,000 consumers that start at once](many-consumers.md)
- [The baseline](baseline.md)
- [Bottlenecks at the peak](bottlenecks.md)
- [0.8 on 400 nodes](fleet-of-0.8.md)
- [Where the time of the worst day goes](worst-day-of-0.8.md)
