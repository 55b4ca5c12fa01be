# The peak in the simulator

On 400 real nodes with default settings the cluster made 27,000 commits a second of 60,000, and on 100 nodes with thin hubs over half of
the hot sales failed. The simulator's tests under load showed none of that. They fixed the number of lanes, and had no limit on the
store, no processors, and a client that only resembled the real one. `fencepost-sim peak` adds those.

## Choices

- **The benchmark's own traffic.** Volumes, arrivals and sales come from `fencepost_bench::traffic`, so the two cannot drift apart.
- **The client's decisions, not its sockets.** The whole client would need gRPC on virtual time, and its tasks and random numbers
  are its own. So its deadline, pauses, retry budget and turn lengths became one type without I/O, beside the queue of starts and the
  choice of node. The loop that calls them is written again, in `sim/src/clients/till.rs`.
- **A processor holds tasks back.** A queue on the way in and out would delay frames, but no timer, and the engine judges its peers by its timers.
- **Real rates.** A thinner trade with thinner links would be quicker. But the planner and the credits have thresholds in commits and
  bytes a second, and those were under suspicion. `tiny` has fewer volumes at the same rate each.

The costs are estimates from [the profile of a commit](cpu.md), not fitted to runs on separate machines.

| work | µs | from |
|---|---|---|
| a frame; each of its packets | 10; 5 | a write to loopback took 15 |
| 1,000 bytes | 8 | replicas, links, the lane, compaction and page faults took 73 for about 8 KB sent and received |
| a client's call | 35 | sessions, answers and HTTP/2 took 56 for two, and system calls some more |
| a feed event | 4 | 16 for 5.8 |
| the client's run of a sale | 110 | the generator took 111 |
| an HTTP request; a new connection | 80; 150 | guesses |

## Beside real machines

Both ran the engine of f0e1e97. Each simulated figure is one run of seed 0, and no setting was fitted to these results. No answer was wrong.

| run | real | simulated |
|---|---|---|
| 400 nodes, default settings | 27,000 a second on 6 lanes. Some hot volumes made none. The busiest sent 92 MB/s. | 25,500 on 6 lanes, after a warm-up of 30 s. Some hot volumes made none. The busiest sent 75 MB/s, and about 90 in its fullest seconds. |
| 100 nodes, default settings | 5 or 6 lanes. 11-18% of all sales failed, and over half of the hot ones. | 6 lanes, 19% and 71%, after the real warm-up of 60 s. After one of 30 s: 4 lanes, 64% and 97%. |
| 100 nodes, 16 lanes | 13,800 a second. 37% of hot sales failed. | 13,809, and 28%. |
| store reads in an overload, on 400 nodes | from 300 to over 10,000 a second | 3,000-8,300 in the seconds after a move, and 28,500 in the worst second |
| takeovers of full sequencers | up to 17 of one lane in two minutes | two in 50 s |
| one slow machine of the store | no recovery in 100 s | A full lane stops until the machine thaws, and then recovers. |

So it shows the shortage of lanes well. It is milder on takeovers, and it does not show how a slow machine of the store is kept slow.

It leaves out, or changes:

- TCP's acknowledgements and congestion window. Each frame is a packet, also when a queue would have made TCP join several.
  The queue's 250 ms are a guess.
- Loading. Volumes hold zeros, so warming costs little, and a run starts on one lane. Working sets are a quarter of the benchmark's, a node
  keeps 24 MiB of recent commits, and there is no disk cache. That keeps 400 nodes in one process.
- A lock or task that can use only one core. On 400 nodes no processor was over 63% busy in any second.
- The faces' own bounds, and clients' pings. A client notices a dead node at once, and still reaches one that is cut off.

## What it showed

- **Asking for credits fills the way in.** On 100 nodes and one lane, links' delay stood at the 250 ms of the sequencer's queue while it
  sent a third of what it could. The limit fell to its least, and 600 sales a second were saved. After 6 s the lane took that delay for the
  links' own, and the limit rose from 1 MB to 139 MB in 4 s. This rests on the limit of 25,000 packets, and on frames not being joined.
- **The planner can stay at one lane for good.** `tiny` with hubs of 12 MB/s refused 71% of hot sales beside nine idle hubs.
- **More lanes alone are not enough.** With three times the lanes after any rationing, 100 nodes reached 16 lanes, and 27% of hot sales still failed.
- **A move waits for compactions through the full link.** It took 8 s on 100 nodes, and 11.6 s on 400.
- **A frozen machine stops a lane that has just rationed.** Its slots carry nothing then, so one hung put blocks it. No node took the lane until
  the machine thawed. Always carrying two batches halved the failures, but the lane still stopped: a quarter of the keys were frozen.

## 1,000 nodes

These are two runs of seed 0 on 66db74c, in the simulator only. The first took 24 minutes on a shared machine, and over 30 GB of memory.
The trade rises for 7 s, so the start is three times as steep as the morning's rush. No sale failed, and no answer was wrong.

```sh
fencepost-sim peak steady --layout huge --warmup 21 --seconds 5
fencepost-sim peak steady --layout huge --scale 0.25 --warmup 21 --seconds 8
```

| once the lanes are there | the peak | a quarter of it | target |
|---|---|---|---|
| saved a second | 59,918 | about 15,000 | |
| lanes | 23 | 11 | |
| p99 of ordinary, hot and contended volumes, ms | 97, **102**, 126 | 95, 95, 112 | 100, 100, 400 |
| commits a write | **34.3** | **18.0** | 35 |
| the busiest node's MB/s and packets a second | 27.7; 10,439 | 12.8; 5,717 | 35; 12,000 |
| its processor | 13% | 6% | |

**The rise gives way first.** The six lanes that a quiet cluster keeps fell behind from 39,000 sales a second. Three of the lanes rationed. The busiest hub
then handled 19,000-22,000 packets a second of the 25,000 that its link carries, with 50 of 90 MB/s and a quarter of its processor. So packets were nearest to their limit, though
no run has raised that limit alone. There were 12 lanes after 7 s and 23 after 16 s. For 13 s hot volumes' p99 was 0.9 s or more, and at worst 7.8 s.

The first move also makes every node link to five new lanes: 32,000 dials and 7,000 reads of the bucket in one second.
Under a lighter trade it is the price that gives way, since packets then call for twice the lanes that the writes pay for.
Twice the peak, and faults under the peak, have not been run on 1,000 nodes.

## What went wrong

An interface gave a segment its place in the receiver's queue for the moment when it would leave the sender's. With a limit on every
interface, one full sender would so have held up all others' packets to that receiver. A segment now joins both queues at once.

The first audit ran while the links were still limited, and could not read history back through hubs of 0.1 MB/s. The limits now end before it.

Store requests were first counted where they were sent. Those of nodes that were cut off never arrive, and made 147 reads a second look like 536.

## 1,000 nodes again, for 0.5

`peak steady --layout huge`, with default settings and one run each. The trade rises in only 4 or 5 s, since the audit's records fill the memory.

| `--scale` | memory; time | result |
|---|---|---|
| 0.2, `--warmup 15 --seconds 5` | 9 GiB; 2 min | None failed, at a p99 of 100 ms on six lanes. |
| 0.7, `--warmup 15 --seconds 4` | 32 GiB; 7 min | 224 sales failed in the first four seconds. Hot volumes' p99 was then 0.8 to 3.5 s for eight more. After 18 s it was 99 ms, on 15 lanes. No wrong answer. |
| 1, `--warmup 12 --seconds 3` | stopped at 38 GiB | It saved 49,000 to 54,000 a second on six lanes, and caught up on twelve. It was not audited. |

**The hubs' packets still give way first**, while the planner is still adding lanes. The busiest took in 20,000 to 24,000 a second, of the 25,000 that its link carries, at 60% of its bytes and 30% of its cores.
Next come the moves: the step from 8 lanes to 15 raised the p99 to about 1.5 s for three seconds.

## The layouts and targets of 0.5

| layout | hubs, which may carry lanes | other machines | the bucket's machines | sales a second |
|---|---|---|---|---|
| `tiny`, the default | 10 of 2 cores | 10 of 2 cores, 3 nodes each | 4 of 2 cores | 2,400 |
| `small` | 16 of 2 cores, at 20 MB/s | 12 of 4 cores, 7 nodes each | 4 of 2 cores | 15,000 |
| `large` | 32 of 4 cores | 184 of 2 cores, 2 nodes each | 32 of 4 cores | 60,000 |
| `huge` | 64 of 4 cores | 468 of 2 cores, 2 nodes each | 32 of 4 cores | 60,000 |

| scenario | what happens | target |
|---|---|---|
| `steady` | Nothing. | None fails, and p99 is 150 ms but for contended volumes. From `large` on: 100 ms, and 400 for those; 35 commits a write; 35 MB/s and 12,000 packets a second at any node. |
| `rush` | Five idle minutes, then the peak within 20 s. | None fails, and no second's p99 is over 1 s. |
| `cut-off`, `power-loss` | A tenth of the hubs and of the other machines fail for 12 s. | On the others no sale fails or takes over 2.5 s. At most 5 times the usual reads of the bucket. The usual p99 2 s after. |
| `zone` | A third of all nodes are cut off for 12 s, from their clients too. | No sale on the others takes over 3 s. At most 10 times the usual reads. A p99 of 250 ms from 5 s on. |
| `partition` | The same cut, but clients lose those nodes too, and two sequencers and the standby of one are among them. | The same. |
| `frozen-store` | One machine of the bucket is frozen for 10 s. | A p99 of 500 ms. The usual p99 5 s after. |
| `capped-hubs` | For 30 s hubs can send half of what the busiest did. | 45% are saved, of all sales and of each hot volume's. No takeover. The usual p99 5 s after. |
| `stampede` | Subscribers leave for 10 s. They return as all nodes restart with empty caches. | No sale fails or takes over 10 s. A p99 of 500 ms from 10 s after the restart. |

A p99 counts as usual up to 1.25 times the one before the fault. A test whose target the engine still misses is expected to fail. If only some seeds miss, it goes through seeds until one does. A miss past the test's ceiling is a real failure.

| part | how it is modelled |
|---|---|
| Links | 90 MB/s and 25,000 packets a second each way, with a queue of 250 ms. |
| Processors | A node pays for each frame, packet, byte, request, call and feed event, and its tasks wait while it is behind. Hosts withhold the cores for 5-25 ms twice a second, unless `--quiet-hosts` is given. |
| The bucket | Keys are spread over its machines, each with a link and a processor. Requests count when they reach it. One that is dropped loses its connection. `--tail` makes 1% of them 200-800 ms late. |
| Clients | One beside each node, which knows seven more. Its queue of starts, retries, turn lengths and choice of node are the Rust client's own code. |

In the rows, `p99` is that of ordinary volumes, `taken` counts takeovers, `conns` new connections to the bucket, and `MB/s` and `pkt/s`
(sent), `in/s` (packets received) and `CPU %` are the busiest node's. On a busy machine, `steady` took half a minute on `tiny`, 6 minutes on `small` and 20 on `large`.
With a small `--scale`, 1,000 nodes take seconds.
