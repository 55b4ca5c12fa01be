# Relays, excerpts and peeks

## The problem

On 400 nodes the cluster made 27,000 commits a second of 60,000. A commit of a hot volume left its sequencer once for each of about 58
followers, so a quarter of the commits made most of the bytes, and the busiest sequencer sent 92 MB/s. On 100 nodes with 8 lanes and no cap
(f0e1e97's engine, one run) 9% of sales failed, and the busiest sent 35 MB/s.

All real runs below are on virtual machines whose hosts withheld 3-5% of the CPU, and up to 45% on the worst machine. A packet cost 25-60 µs
of CPU in the tunnel between them. Each figure is one run.

## Who sends a commit to its followers

| option | the busiest sequencer, on 100 simulated nodes with 8 lanes | with hubs of 20 MB/s |
|---|---|---|
| The sequencer, to all | 46.9 MB/s; 9,400 packets a second | 10% failed |
| Writers' nodes pull what they lack when a transaction begins (7e1d3dc, removed in 46cc223) | 48.5; 10,000 | 13% failed |
| **Ten followers share one relay, and a grant brings only its own pages** | **16.0; 6,100** | none failed |

Pulling saves no bytes, because a replica needs every commit sooner or later. Pulling single pages would, but it needs a version for each
cached page, and was not built. Relays have a price: where links had room, the p99 of ordinary, hot and contended volumes was 125, 172 and
389 ms with them, and 113, 155 and 326 without. The cluster as a whole sends about half as many frames again.

Passing all of an edge's traffic through one hub was rejected by arithmetic. A hot commit would still go to 27 of 32 hubs, and each hub would send 22 MB/s
to its edges on top of that.

On the 100 real nodes, relays took the busiest sequencer from 35 to 21 MB/s, and no sale failed. On 400, together with the [new planner](planning.md),
the cluster made 60,001 commits a second, and the busiest node sent 23 MB/s.

Relays alone would not have been enough. A grant brought every commit that its node lacked: about 18 queued ones, and those that a relay had not
delivered yet. At 250 grants a second that is 5 MB/s for each hot volume, a third of the old fan-out. An *excerpt* has only the writes to the
turn's pages, about 2 KB by estimate. A transaction that reads another page costs one more round trip, and its volume then gets whole grants for 5 s.

### What failed

- **Relays that pushed.** With no window, they filled a thin edge's link, and its own shops' p90 rose to 16 s. Now the follower asks for each frame
  of 64 KiB. That still failed the test, as four volumes kept 256 KiB in the queue. A follower that is catching up now also rests three times as long as each frame was queued.
- **A late reply from a shard's old lane** looked like a shorter history, and 11 replicas dropped their caches in one run. It is now ignored.
- **A planted fault that vouches for commits which a relay has not brought** went unnoticed at first, since a failed relay was left before any heartbeat was due.
  The seeds now vary that patience. A fault that answers a copy in doubt with a peek was not caught in 1,500 seeds, and only a script covers that rule.

## Turns on hot volumes

With fan-out gone, hot volumes without a contended page still had a p99 of 0.6 s. A round trip to the sequencer took 7 ms on average, with a long tail. A quarter of
the transactions read the most popular page, so it was held three quarters of the time.

A small model of one volume, with the measured round trips, gave the p99 of the wait for a successful attempt (three seeds):

| rule | model, ms | 400 real nodes: p99 of hot volumes; of all but the contended |
|---|---|---|
| Every retry holds a turn | 205-331 | 593; 345, and 1,075; 475 |
| A turn that others wait for ends after 12 ms | 148-241 | not built |
| The first two turns hold nothing, but still queue (7140669, removed in b00ec6d) | 136-256 | 908; 402 |
| Eight such tries, each brought by the refusal of the last | 99-137 | |
| **Peeks: six such tries, with no queue** | | **358; 223** |

The first guess was that not holding pages would be enough. It gained nothing on real machines: each loss cost two round trips, and the third try
queued as before. Peeks raised the attempts for a commit from 1.12 to 1.20. In the model, more than six peeks, or another rule for when pages count as contended, changed nothing.

Peeks through the bucket cost two of its round trips each, and five fault tests failed with calls of up to 17 s. A node on a detour now takes a turn at once.
A peek that was waiting when its link failed was still asked again through the bucket. A cut-off edge's slowest call took 2.3 and 3.7 s in two runs of five, against a limit of 2 s.
Since 5c0f474 a peek ends with its link, and in eight runs the slowest took 1.1-1.5 s. The two failures were not traced, so this may not be their only cause.

When a tenth of the nodes were cut off, each held the contended pages for its 500 ms in turn. A first turn on some pages now lapses after 60 ms.

**The contended page depends on the hosts.** With round trips of 7 ms its p50 was 220-330 ms and its p99 about 1 s. With 3.4 ms, on a quieter day, they were 127 and 337. Each of 40 nodes has a waiter, so a round is 40 hand-overs of a
round trip each, and one slow machine delays all. Passing the turn from node to node would about halve that, and was not built.

## Segments left in bursts

A merge is one put of up to 64 MiB, and answers queued behind it. Such puts are now spread over up to 6 s, and a flush over 0.4 s (`bucket/src/pacing.rs`).
The median hub's fullest second fell from 33 to 26 MB/s, and the busiest's from 60 to 34. The p99 of all but the contended went from 223 to 205 ms, but
[admission](admission.md) changed between those runs too. The stand-in now reports a put's p99 of 390 ms, since it counts these.

## Excerpts grew with the wait

Counting a capped hub's bytes by kind showed excerpts of 100 KB, and 3-6 MB/s of them on a link of 20. An excerpt starts at the state that its node last named, and a
node names one only when a waiter joins. So a node that waits now names its head every 200 ms. In `peak capped-hubs` on `tiny`, seeds 0 and 1, the hot volume's p50 under the cap
went from 689 and 895 ms to 413 and 295, and its p99 from 11.3 and 10.8 s to 9.9 and 7.3. With slow round trips and no cap, the hub sent 3% less.

## Fewer frames, huge pages and threads

Relays' frames and the requests for them were about half of an edge's packets. Four runs of 20 s followed each other on 100 nodes that were laid out like a quarter of the 400.
The worst host withheld 9-14% of its machine's CPU, and that machine set the tail, so the p99s prove little.

| | an edge's packets a second; busy cores | p50; p99 of all but the contended, ms | feeds' p50; p99 |
|---|---|---|---|
| a frame every 20 ms | 2,396; 0.92 | 63.6; 112 | 8.5; 36 |
| and no huge pages | 2,560; 0.89 | 63.5; 110 | 8.9; 39 |
| and one thread for each edge node | 2,599; 0.93 | 61.6; 104 | 8.3; 36 |
| and a frame every 40 ms | 2,061; 0.83 | 61.8; 97.5 | 18.3; 50 |

The longer gap is kept: it saves a fifth of the packets and a tenth of the CPU where CPU gives way first, and feeds of hot volumes pay 10-14 ms for that.

The first touch of a huge page stalled a thread for 7 ms on these machines, and took a tenth of the nodes' CPU while their memory grew. Two earlier runs without huge pages had 93.5% and 94.2% of commits within 100 ms at the node,
against 91.2%. But the client's p99 did not clearly gain in either trial, and doing without cost 8% more CPU in [a pair on one machine](cpu.md). So that default stays, and so does the number of threads.
