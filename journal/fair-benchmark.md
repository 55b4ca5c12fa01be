# A fair benchmark for SQL sales, before making them faster

A profile of a sale showed that part of its cost came from the benchmark. Its shops were freshly packed, its subscribers of rows took every byte too,
and each till had a connection pool of its own. Its tills also gave no ids, so they left out work that a careful till asks of every node, and could not settle an unknown outcome.
Mending that moves the figures by itself. So it was done first, and releases are now compared under one generator, with `--binary`.

## What each mend changed

All runs are on the nodes of `add47d6f`, with `--scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32 --stores 200 --nodes 4 --seed 7 --warmup 8 --seconds 25`.
That is 953 sales a second, and 7.1 deliveries for each. None failed, and no answer was wrong. Temporary switches turned each mend off.

Other work kept all 32 cores busy. Runs in turn differed by 10-20% with no change at all, and CPU a sale *fell* as the load rose. So each group ran at the same time, once, and only rows within a group compare.

| load | variant | nodes, µs a sale | generator, µs | put in the bucket, KB |
|---|---|---|---|---|
| 97 | The generator of `add47d6f` | 1,936 | 507 | |
| | Lean JSON and the new check of rows, with no other mend (*base*) | 1,985 | 473 | 20.1 |
| | Base, and rows alone | 1,953 | 429 | 19.6 |
| 71 | Base | 2,158 | 497 | 19.8 |
| | Base, and shared connections | 2,124 | 415 | 19.5 |
| | Base, and ids with 1% of repeats | 2,209 | 506 | 20.2 |
| 130 | Every mend but the grown indexes | 1,800 | 323 | 19.9 |
| | Every mend | 1,818 | 327 | 23.2 |
| | Every mend, and `--at-home` | 1,643 | 318 | 23.3 |
| 113 | The generator of `add47d6f`, for 15 s | 1,746 | 455 | |
| | Every mend, for 15 s | 1,858 | 323 | 22.9 |

Shorter runs in turn, with `--network`: rows alone took the clients' bytes from 52-59 KB a sale to 19. Between nodes a sale took 20-26 KB in every variant, and no mend showed through that noise.
Groups at a load over 170, and two denser pairs (`--rate 2`, and `--stores 840`), fell seconds behind. Their subscribers got fewer events a sale, so they are left out.

### Grown indexes make a run heavier

We expected fewer bytes, as packed leaves split at nearly every line. That holds for a shop's first sales only. Each split leaves room, and a calm spell follows, which is where a short run's quiet shops were timed.
These are the bytes that differ after each sale, offline with SQLite 3.40:

| sales | 1-20 | 21-100 | 101-500 | 501-2,000 |
|---|---|---|---|---|
| 2 MiB, packed | 8,044 | 3,776 | 4,985 | 5,221 |
| 2 MiB, grown | 3,542 | 4,861 | 5,208 | 5,267 |
| 8 MiB, packed | 17,634 | 5,247 | 3,630 | 5,196 |
| 8 MiB, grown | 3,814 | 4,908 | 5,478 | 5,541 |

Grown shops are near their lasting cost from the start. Making one of 190 MiB takes 7.1 s of CPU in place of 4.6.

## Decisions

- **Rows alone need no new option in the feed.** A feed of page numbers with rows is that already, in 0.4 too. But the old check asked only whether rows were *some* sale's, and left the rest to the bytes.
  Now the first delivery of an LSN is held against its basket, prices included. Later ones must have the same hash of every name and value. The audit then finds that sale at that LSN. This is stricter, and draws a basket once in place of seven times.
- **A pool for each thread.** One pool for the process would leave a connection's task on whichever thread opened it, and so wake another thread for most requests. It was not tried.
- **A till takes its id's LSN from its own last answer.** `fencepost_new_id()` is a round trip more, and 0.4 lacks it. The shop's latest LSN would flatter a node that is quick when the base is the head, so only a till that has had no answer takes that.
- **All sendings of a sale are one entry in the record.** An entry for each unknown outcome would let the audit pass as many stray commits. A test's proxy changes every fifth id, and the run fails. Two more lose requests and answers, and every sale counts once.
  Two kills of 0.4's busiest sequencer left 28 sales in doubt, and a stampede 270. All were settled.
- **A till waits 0.1 s from its second failure.** It used to spin on nodes that were down, which a stampede in SQL would have measured. It also moved to another node at every refusal, so overload scattered the tills.
- **`--at-home` places the tills,** and does not follow `Fencepost-Home`. The header names a peer's address, which a proxy hides.
- **The request is unchanged,** but for the id. A test holds the hand-written JSON against libSQL's Rust types, byte for byte. JavaScript's client sends another form, with `store_sql` and a `ROLLBACK` step, which is not timed here.

## The generator's own cost

The aims were 200 µs a SQL sale and 55 a page commit. Neither is reached.

**A SQL sale** fell by 29%, to 323 µs in these thin runs. Writers and subscribers have half each. By the symbols of a profile:

| part | share |
|---|---|
| Kernel, of which wake-ups are 10 points | 24% |
| Allocator | 15% |
| The Rust client decoding feeds and rows | 19% |
| reqwest, hyper and URLs | 7% |
| Tokio | 6% |
| The benchmark's own code, its checks and JSON | 11% |
| Copies and the standard library | 18% |

The next gain is probably in the client, which builds every row twice, as a message and then as a `Row`. An HTTP client of our own might save a tenth, by estimate, and would need TLS too, so it was not built.
`--network` adds to the figure, as the generator reads the list of all the machine's sockets. That was a fifth of its CPU on this shared machine. It now parses only the nodes' lines, which was not timed.

**A page commit** has about a fifth of its cost in the benchmark: 6% in hashing pages, and nothing else over 3%. Each thread of writers drew all arrivals and kept its own, which was 2.5% with two such threads, and grows with them.
Arrivals are now drawn once, and are the same as before. Side by side at `--scale 0.1 --pages 32 --nodes 4 --threads 8` and a load of 110, a commit took 93 µs in place of 97; both runs had a p99 of seconds.
Pages that a sale reads are hashed twice, for its new bytes and for the record. Sharing that hash would save about 1 µs, by arithmetic, and change the simulator's traffic, so it stays.
