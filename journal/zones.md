# Nodes know their zones

## The problem

Nothing placed work by zone. A lane could lose all its heirs with its sequencer, a busy shop its standby with its home, and two thirds of a hot volume's followers had their relay in another zone.
A study of costs, by a model, put the traffic between zones at seven times the price of the busy CPU. When a lost zone came back, that second had 27 times the usual reads on 400 real nodes, and 2,300 on [the worst day](worst-day.md).

## What a zone decides

A zone is a name that a node sends as an added field when it links to a lane. Release 0.6 ignores it, and counts as naming none. Every rule is a tie-break that such a node does not meet, so a cluster without names makes the same choices as before.

| choice | rule | why not otherwise |
|---|---|---|
| A new or moving lane | Among equally good hubs, one in the zone with the fewest lanes. | Load and slow hubs come first, as they cost every second and a zone is seldom lost. |
| Uneven zones | After a minute, lanes go to idle hubs until no zone has two more than another. | At once, they would meet a returning zone's cold caches, and each move pauses a lane. |
| Heirs | The other zones take turns. | With most watchers in one zone, that zone could take the lane whenever it lost the others. |
| Witnesses | The same, but one is in the sequencer's zone. | An heir hesitates while most sequencers are slow, unless a watcher is missing too. That one is. |
| A standby home | A node in another zone takes the place of one in the home's. | |
| A home | It lets its place lapse after 32 requests in a row from other zones. | A node cannot choose a near home for itself, since two homes would take turns. |
| Relays | Each zone has its own. | |
| Siblings | Those in the asker's zone are named first. | |
| The readers of young segments | Unchanged. | One for each zone would treble the bucket's reads and the decoding in a stampede. |

The rules for witnesses and for siblings rest on these reasons, and have no test of their own.

**A lane that has lost all its heirs** waited 5 s for a ring through the bucket. [An earlier attempt](bugs/lost-zone-on-400-nodes.md) let every node ask a sample then. Now only hubs do, and they stand in line after the last heir. That needs no zones.

## A zone's return

We listed the simulator's reads by key. In the second after the return, nearly all were of young segments. By the code, every cache on a returning node has a gap, and the node began to recover them all in one tick, whether or not a client wanted them.
It now starts a sixteenth of those in each second, the most recently used first. A miss still starts its own at once.

## Figures

The simulator ran `peak zone --zones named`, or `unnamed`, which cuts off the zone with the most lanes for 40 s. Each row is one run of seed 0. No sale at a healthy node failed, and no answer was wrong.

| | lanes lost | MB/s between zones | the longest sale at a healthy node, ms | the contended volume's p99 in the cut | reads a second: usual; at the return |
|---|---|---|---|---|---|
| 40 nodes, `--min-lanes 6 --scale 0.02`, unnamed | 2 of 6 | 18.6 | 1,436 | 996 | 72; 252 |
| Named, and recoveries not yet paced | 2 of 6 | 6.5 | 1,311 | 105 | 74; 265 |
| 400 nodes, `--layout large --min-lanes 21 --scale 0.0125`, unnamed and not paced | 8 of 21 | 24.6 | 1,721 | 1,155 | 285; 656 |
| Named and paced | 7 of 21 | 6.3 | 1,871 | 143 | 288; 636 |

The gain in bytes and in the contended volume's p99 is presumably the relays'. At this light load each of 400 nodes follows few volumes, so that run had no large burst to remove, and does not explain the real one's 27 times.

The worst day ran once with each of two release builds without link-time optimisation, on 32 quiet cores: `--stores 2500 --interactive no --node-arg=--cache-size=4GiB --seconds 8 --warmup 12 --behind 1`.

| | failed in the cut | the longest sale at a healthy till | reads in the first seconds of the return | p99 in those 8 s |
|---|---|---|---|---|
| Before | 415 | 10 s | 1,512; 1,783; 548; 451; 130 | 1,505 ms |
| After | 0 | 2,746 ms | 173; 1,473; 1,046; 257; 130 | 209 ms |

**The first row is no fair baseline.** Its sales already failed before the cut, after so short a warm-up. An earlier run without zones had 2,906 ms and no failure. So zones did not clearly shorten the wait on eight nodes, where every node watches every lane anyway.

Of 142 MiB/s between its nodes, 104 crossed zones. With eight nodes no volume has relays, and the benchmark spreads each shop's tills and subscribers over all zones, so no placement could do much better.

## What is left

- **The worst day's return still has a second of 1,473 reads,** against a usual 130 to 270. All the zone's tills come back at once there, and each miss starts its volume's recovery. That was read from the code, and not traced.
  Fetching the missed commits from a sibling's memory would spare the bucket.
- The cut itself has seconds of 3,000 reads, as the other zones load the lost homes' shops. Only busy shops have a standby.
- The status does not show a node's zone.

## Its independent check

A model that did not write it ran six nodes, with a network namespace for each zone. It cut a zone off, froze it, and killed it with its disks, also beside nodes of 0.6 and nodes without a zone.
Its records of 11,853 sales, 6,224 reads, 6,064 page commits and 24 feeds held, and the longest sale at a healthy node took 1.5 s. So zones are [in the manual](../docs/operations.md#zones).
