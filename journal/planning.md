# Planning lanes, and moving shards

## The problem

On 400 machines with default settings the cluster made 27,000 commits a second of 60,000. Six lanes refused half of the load while 26
hubs had none. The logs showed three causes.

- The planner weighed accepted commits, by a model of their followers. Rationing lowers those, and by itself could ask for only six lanes.
- Lanes were dropped after 12 quiet looks, so they were gone when the load came. On one machine, shards moved while the run was timed.
- A move waited behind a running flush, which put three shards at a time through the full link. That took 8 to 12 s in the simulator.
  Only then did the nodes read the new lane's manifest and dial it.

## What to weigh

| option | |
|---|---|
| Commits, with a factor for followers and bytes | The old way. It gave the peak 6 lanes, and each change of the fan-out would need a new model. |
| The machine's own counters | Not built. They include the node's work as an edge, say nothing of shards, and the simulator has none. |
| **Frames and bytes, counted in the sequencer** | Built. Relays arrived minutes later, and the planner needed no change. |

Frames do not add up like commits. Every node is pinged and answered however few shards a lane has, so more lanes make more packets, and a
planner that follows packets alone can run on to one lane for each hub. The price in writes is the other bound: about 75 a second for each lane.
So packets call for no lane with under 2,750 commits a second. On 400 nodes that bound is what gives the peak 22 lanes.

## When to grow

The end of a rise is unknown. Planning 10 s ahead of a 20 s ramp would end at up to 33 lanes, and pay for them until the next shrink. So a guess
may take half of the hubs, and only a measured load gets more. A lane's aim is under half of what a machine carries, so a rising load may pass
its lanes by half before the next step. With 1.35 in place of 1.5, the ramp of the planner's test no longer took two steps, and 1.5 stayed.

A bulk load also gets half of the hubs at most, for its first two minutes. Otherwise loading would set the number of lanes for the trade that follows.

## A lane that is full below its aim

| option | |
|---|---|
| Add lanes while any rations | Not built. They are dropped once all is calm, so the overload returns every ten minutes. |
| Learn one capacity for the cluster | Not built. One weak host would put a lane on every hub. |
| Learn a capacity for each hub | Not built. Idle hubs stay unknown, and the dealing of shards gets harder. |
| **A strain on the full lane's shards** | Built. They count as three lanes. If all lanes are full, their number triples. |

That alone was wrong on busy hosts. Hubs there ration by chance, when their host withholds CPU. One run on 400 nodes ended on 22 lanes, and the next
on 31, with 23 commits a write and no better p99. The likely cause is a strain that was set under a light load, and then multiplied the peak. So now:

- Only rationing counts as full. Slow links did too.
- While at most a quarter of the lanes are full, refusals do not count as load, and a full lane first tries an idle hub. It is split only under a steady load.
- Strains are a trial. If the cluster saves no more with them, they are taken back and not tried again for that load.

The first version wanted three full looks in a row. A link near its limit is full only now and then, so the simulator's `tiny` rush with hubs of 20 MB/s
stayed on 3 lanes, with an ordinary p99 of 913 ms. With a count that fades slowly, a strain of three lanes in place of two, and the quicker moves, it
ended on 5 lanes with 111 ms.

Hubs that are all capped at once look like hubs that were always thin. Only the past tells them apart: the same lanes have just carried this load steadily.
Six calm looks were too few for that. One lane on a thin hub was full at each flush, 8 s apart, and was excused each time: its p99 stayed at 825 ms. It now takes ten in a row.

The backlog after a fault looked like a rise, and got 400 nodes three more lanes. Lanes that have fitted their load for 15 s now wait as long before a small change.

## A learned capacity, and shunned hubs

Strains, their trial and the try on another hub were removed in 36103820. On thin links they left 9 of 16 hubs idle, since only rationing counted as full, and a split that saved
nothing at once was taken back. They were meant to tell a thin link from a busy host, and the two are now measured apart:

- Queues that stand in the links of over a quarter of the lanes show a capacity, which holds for all hubs. This is the option rejected above. One weak host no longer sets it, as that takes many lanes.
- Every hub measures how late its timers fire. One that stands out is shunned.

On the real small layout that gave 16 even lanes and no failure after the warm-up, where there had been 7 lanes and 382 failures ([the runs](fleet-figures.md#the-small-layout)).
Finding the capacity took about 30 s of the warm-up, and sales failed meanwhile.

Shunning has not shown a gain on real machines. In two runs a hub from which its host withheld 10% and 13% kept its lane. Stalls of under 2 ms do not make a timer late, which may be why.
No start from the fewest lanes has been run on 400 real nodes.

## Round trips as a sign of a slow hub

The worst real hub's round trips took 9 ms at p50 and 82 at p99, against 2 and 21 for the rest. `peak --late-links` gives the simulator's hubs such delays, at random for each
segment. Neither timers nor queues then show the hub, as on the real machines. That the real delays were of this kind is a guess.

Each lane now counts the round trips that take 10 ms more than their link's quickest, and reports the share on its median link. The slow hub had about 40%, and the others 6%.
The table has the ordinary p99 in ms on three seeds of `steady --min-lanes 4 --scale 0.02 --warmup 24 --seconds 8`.

| signals | `--late-links --starved-hubs 1` | `--starved-hubs 3`, which withholds CPU time |
|---|---|---|
| Timers and queues, as before | 145, 170, 162. The lane stays. | 93, 92, 91 |
| Round trips alone | 99, 102, 96 | 236, 92, 92. Lanes are handed to starved hubs that were idle. |
| **Timers and round trips** (89468b6) | 99, 102, 96, after one hand-over | 91, 93, 93 |

So round trips replace the queues, but not the timers: they say nothing of a hub with no lane, and a single lane has no other to be compared with.
The first version shunned a sound hub among 400 idle nodes, where every round trip of the first lane was late and none of the others'. The cause was not traced.
Round trips now count only from two commits a second for each link. Five idle minutes on 400 nodes then shunned nobody.
With late links and no slow hub, two runs of 90 s on six lanes shunned nobody. **The gain is shown only in the simulator.**

## Two faults behind loosened tests

36103820 loosened four checks of the planner. Two only followed from larger commits in the test and from the new rule, and now ask for the exact number. Two hid faults (8f13f17):

- Links that were slow under any load lowered the capacity again and again, down to an eighth of the aim, and that was kept for weeks. A capacity is now taken back if
  queues stand all the time in the smaller lanes while none refuses anything. Slow links that do cause refusals still lower it.
- A full lane whose idle hubs were all as weak tried one after another, until a third were shunned, and then stayed full. Now, after the second, the other lanes take on its shards.
  That needs room in them, so with under about ten lanes at their aim it still tours.

Both are shown only by the planner's own tests.

## A first rush on thin hubs

These were tried in the simulator, on seed 0 of `rush --layout small --warmup 5 --seconds 5` unless a row says otherwise. No sale failed in any run that was finished.

| option | |
|---|---|
| As it is | The worst second's p99 was 3.2 s. On `tiny` with hubs of 20 MB/s, 3 seeds of 8 were over 1 s, by up to 129 ms. |
| Plan for the thinnest links at the first queue in a rise (878e75b, removed in 1f3cfa3) | 2.2 s, and the ordinary p99 stayed under 200 ms after the first move. But that left 8 nearly full lanes, which taught no capacity: hot volumes' p99 was 300-550 ms. |
| Take one lastingly full link for all, and call a new lane's hub again while the first call waits | 2.8 s. With `--min-lanes 8` both builds stayed on 8 lanes, with 1,633 ms. Not kept. |
| Count late round trips beyond a third as a queue | With `--min-lanes 8` it stayed on 8 lanes too, with 1,374 ms. No change on `tiny`. Not kept. |

So the target is still missed on thin hubs. One lane is full within two seconds of a cold start, and eight lanes stay nearly full without teaching a capacity.
On ordinary links it is met. In one run of `rush --layout large --warmup 30 --seconds 5`, on 89468b6, 400 simulated nodes went from 6 lanes to 15 and 22. None of 901,447 sales failed, and the worst second's p99 was 540 ms.

## Moves

| option | |
|---|---|
| No compaction: the gift points into the giver's log | Not built. A log would have readers in two lanes, and its floor would wait for both. |
| Compact only the moving shards | Not built. The floor could not rise, so a successor would find commits of shards that have left or come back. The other shards' tails are small, and are put at the same time. |
| The receiver trusts the giver's word that the manifest is stored | Not built. It saves one round trip of five, but the bucket would no longer be the only authority. |
| **Link first, compact first, and load heads beside the giver's write** | Built. |

The steps that safety rests on are unchanged, so the model check of moves is too. What a giver foretells is used only if its stored manifest says the same.

A flush now runs beside the keeper, so that a gift need not wait for one. That made a new way to lose commits: the end of a flush ended the quarantine of
every sound shard, also of one that had arrived meanwhile and whose commits it had not written. A flush now names its shards, and a script tests it.

## Figures

| run | before | after |
|---|---|---|
| 400 real nodes, the peak, with relays and the new planner but the old moves | 27,000 a second on 6 lanes | 60,001 on 22 lanes, with no move in the timed part. The busiest sent 23 MB/s in 10,650 packets a second. 32.8 commits a write. |
| 8 nodes on a busy machine, `--scale 0.25 --tail` | 35 shards moved while it was timed | None moved. 4 lanes, and 49 commits a write. The machine was too busy for its times to mean anything. |
| 100 simulated nodes with hubs of 20 MB/s, with relays | 6 lanes; 19% of sales failed | 13 lanes; none failed once they were there, 13 s after the ramp began. Hot p99 168 ms. |
| simulated, on a store like S3: the longest sale while one lane splits into eight | | 897 ms |

Still weak: a first rush on hubs that are far thinner than the aim. Nothing shows their limit until a link is full, and relief then takes about 4 s.
Later rushes meet the strains. On the simulator's `tiny` layout with hubs of 20 MB/s no sale failed, but the worst second's p99 was 1.0 to 1.4 s on three seeds.

## Mechanisms

Removed: the weight by followers, the factor for rationing with its cap of six lanes, the hold after rationing, and the separate counts of looks for commits and for bytes.

Added: the look ahead, strains, their trial, the try on another hub, the hold when many are slow, the wait after a fault, the cap for bulk loads, and the lanes that a large cluster keeps.
