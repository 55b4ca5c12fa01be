# A shop has a home

## The problem

SQL over HTTP ran at whichever node got it, and a busy volume's writers were passed to its sequencer. So each node with a till warmed the whole shop,
the hot shops' SQL ran on the hubs, and a shard's move left its shops cold. One shop of 300 MiB took 4.5 GiB on eight nodes.

## Which node

Only the second option was built. The choice rests on reasons.

| option | for | against |
|---|---|---|
| Rendezvous hashing over the members | No state and no questions. | Nearly every sale of a quiet shop takes a hop. A node that joins or restarts takes shops from warm nodes. It picks nodes that cannot be dialled, are far from the tills, or are hubs. Nodes fetch the members' list at different times. |
| **The first node that needs the shop, listed by its sequencer** | The home has some of the shop's tills, and homes are spread as tills are. A restarted node takes nothing back. | One question for each node and volume in use, every 10 s. A job that visits idle shops could become the home of them all. |

For that last case, a home stops renewing its place when another node has passed it 32 requests since its own clients' last. A node that made a shop and then had
no requests of its own lost it after 40 s. One that got every third request kept it. Until then such a node does run all those shops' SQL.

A volume of up to 1 MiB that is not busy has no use for a home: one miss fetches all of it, and the hop would cost more than the copy.

## Exactly once

The old fence was the tenure: a request's sender waited for the sequencer's takeover. A home can now fail while the sequencer stays.

The first idea was that each run looks, inside its turn, for its own id among the commits since it was sent. That stops a second commit. But if the second run ends with a
constraint error or a rollback, it leaves nothing to find, and a woken home could save a sale that its client was told had failed. An empty commit as a marker would put failed
sales into the history. A count of the volume's homes in each turn would end other nodes' turns at each suspicion.

So the sender has the sequencer refuse that one id, and the tenure covers later sequencers. A request that goes well pays nothing for it. The bound of 65,536 commits lets the sequencer forget the id.

## Figures

All are single runs of release builds on a shared machine, with a load average of 40 to 120 on 32 cores. The later build of the runs with `kill` also has rehearsals, as has that of the second table.

| `bench --stores 1 --sql-over-http` | before | after |
|---|---|---|
| `--scenario stores --seconds 20`: p50, p99 | 65, 106 ms | 63, 100 ms |
| nodes' memory in all; the largest node's | 4,597, 829 MiB | 2,289, 789 MiB |
| nodes' CPU for 1,000 sales | 5.1 s | 3.8 s |
| `--scenario kill --trials 3`, which kills the sequencer: pauses | 0.75, 1.85, 2.27 s | 0.89, 2.33, 2.19 s |
| sales with an unknown outcome; wrong answers | 49; 0 | 20; 0 |
| nodes' memory in all | 4,275 MiB | 2,492 MiB |

The benchmark also counts a sale as unknown when its till's own node is killed. The 20 were not traced. Homes do not shorten a takeover.

To fail the home itself, a script sent 300 sales a second to a shop of 300 MiB through the five other nodes, with a bucket of 20-80 ms. It compared every answer with the tables.
Two nodes held the shop, and four held none of it. No answer was wrong or unknown.

| fault | longest gap in answers, without and with ids | slowest sale | refused as `OVERLOADED`, of 6,300 |
|---|---|---|---|
| The home is killed. | 0.06, 0.13 s | 0.12, 0.25 s | 0 |
| The home is frozen for 7 s. | 0.40, 0.40 s | 0.63, 0.74 s | 0 |
| It is also the sequencer, and is killed. With ids. | 1.07 s | 1.36 s | 157 |
| The same, frozen. | 1.83 s | 2.74 s | 118 |

The refusals come from the limit on waiting writers: the whole backlog of a takeover now reaches one node.

## What is left

- An interactive transaction is lost with its home, and a `COMMIT` that was on its way there stays unknown. It may outlast a tenure, so a permit cannot fence it.
- A saved sale that used `random()` or the time cannot be replayed. Without an id its code is `OUTCOME_UNKNOWN`, though the message has its LSN. Sending a seed and a time with the request would end that.
- A shop whose requests all reach one node has no standby.

## A side effect in the simulator

The first version had one more task on each node, which only slept. That changed the simulator's random schedule, and `steady_with_starved_hubs` then missed its p99, with 373 ms against 150: no lane left
its hub. The simulator runs no SQL. Entries are now swept on use, which gives the old schedule back, so the planner's miss on that other schedule is still there.
