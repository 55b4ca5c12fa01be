# Puts follow the bucket, and lanes the load

## The problem

The gap between puts was 7 to 13 ms on any bucket, so one that takes 3-8 ms gave a p99 of 18.6. A tenth of the peak ran on three or four lanes, and paid for each. And a sale in SQL went to the bucket 3.3 times.

**Every real run below shared its cores with other work, at a load of 60 to 160.** Counts of lanes, writes and bytes are fair. Latencies are not, and the targets for them have yet to be checked on a quiet machine. Each figure is one run, and no answer was wrong.

## The gap

A busy lane starts seven slots in a put's median time, since no more can carry one batch. A quiet one starts half as many. `--lane-puts` bounds both.

| option | |
|---|---|
| A fixed share of the put's time, also when quiet | Not built. By arithmetic, a bucket of 100 ms would get 25 ms, and its p99 would rise from 146 to about 165. So quietness alone gives at most 13 ms. |
| Close a slot at a count of commits | Not built. It needs no measured rate, but the count would have to follow the put's time too. |
| Delete the short gap for hot volumes | Not built. It [had gained](overlap.md#one-hot-volume) a quarter on one hot shop, and we found no single rule that gives both. **It stays as a case of its own, with two constants.** |
| The median of the last 15 puts | It had measured queues. It wavers by about a seventh, so the estimate now steps by 3% towards each put. A queue lengthens the gap by the same rule, and the measure of queues is gone. |

At `--scale 0.125 --nodes 2 --latency 3-8`, side by side, the median went from 22.8 to 13.6 ms. The one lane made 390 writes a second in place of 134, which is 19 commits a write in place of 55. At the budget, a lane's slots cost about $6,500 a month at $0.005 for a thousand puts.

The early flush after 600 slots would have come every 1.2 s on such a bucket. It now goes by the time that reading them would take.

## What a slot carries

Lanes of SQL sales and of page sales have similar bytes a second, so a bound for each slot cannot tell them apart. The bound is 4 KiB for each commit. Few copies leave a batch open to keys that hang, so the last two slots in its reach carry it anyway, and so does every slot for a while after a put has gone unanswered.

120 shops over HTTP on three nodes went from 20.2 to 4.7 KB a sale to the bucket, and from 19.3 to 9.4 between nodes, at a p99 of 110 ms against 108.5. **That pair also differs in the stamp for the proposer, in SQLite's splitting a page alone, and in compaction**, so this change's own share is not known. Page sales sent as much as before: 4.6 KB against 4.6.

## The number of lanes

Two rules gave a tenth of the peak its extra lanes, by the code: loading the volumes could take half of the hubs, and a ramp was planned for at up to four times its height. Lanes then stay for ten minutes.

- No lane is added before the lanes are short. A rising load then gets half as many again as it needs, and at most twice what it has. The morning rush of the planner's test still takes two steps.
- Bytes call for no lane with under 1,000 commits a second, which replaces the cap for bulk loads. Loading at a tenth and an eighth of the peak took 7.6 to 10.3 s, against 8.8 to 10.2. A larger load, which now stays on few lanes, was not timed.
- The learned capacity of links is now a setting. Without it, lanes that refuse commits are split, and merge again after ten minutes. **Links that only queue, with nothing refused, no longer get lanes by themselves.**

| `--scale 0.1` | lanes | commits a write |
|---|---|---|
| before | 3 | 25.1 |
| after | 2 | 36.3 |
| with `--burst 3`; `--move-hot 5`; `--nodes 24` | 2; 2; 2 | 45.1; 38.3; 36.0 |

The last row ran at a load of 160. Sales failed in two of its runs, and no old build ran beside them.

Two first versions were wrong. Growing by the last look let one burst double the lanes, so the lower of two counts. And splitting every lane that refuses added a lane to nodes that were short of CPU, which two tests of the simulator caught. Now a lane under an eighth of its aim is not split, and none is while most hubs are late.

## Not merged

Shunned hubs and misplaced lanes keep their own signals. So do nodes that are far behind, the slow start, the hesitation and the mailboxes' pace: [some had gained by themselves](fewer-mechanisms.md#tried-and-kept), and one name for two signals is no merge. Pacing mailboxes by the cluster's size, as searches are, would slow a lone one eightfold on 400 nodes, and let 39 on 40 nodes read six times as often, by arithmetic.

## The rates that follow

These follow from the constants of 0.5, with the default `--lane-puts`.

| puts a second of a lane with | if a put takes 100 ms | 50 ms | 14 ms or less |
|---|---|---|---|
| up to about 3,000 commits a second | at most 70 | 77 | 250 |
| 6,500 or more | 70 | 140 | 500 |
| most of its commits on volumes that have 400 a second or more | 160 | 320 | 500 |

The last row [now also has volumes that are reserved](locks-and-ids.md#the-gap-between-puts). Large commits add to that, as 2 MiB are sent at once. While its network has room, a sequencer sends a small commit to the bucket [up to eight times](../docs/architecture.md#slots-overlap), and one of several KiB once or twice.
