# The runs on 400 nodes

[Performance](../docs/performance.md) has the current figures. These are the runs that led there, the bad ones too. Each is one run, and none had a wrong answer.
Unless a row says otherwise, the hosts withheld 2.5-5% of the CPU. That varied from run to run, so a small difference between two rows proves nothing.

| what had changed | failed | lanes | p99 of all but the contended, ms |
|---|---|---|---|
| Release 0.2 | 27,000 saved a second, of 60,000 | 6 | |
| [Relays](relays.md) and the [new planner](planning.md) (1e19953) | 6 | 22 | 345 |
| The same build again | 954 | 31 | 475 |
| Peeks | 0 | 20 | 223 |
| [Admission](admission.md) and paced puts (e672a46) | 0, and 64 in the warm-up | 20 | 205 |
| A shorter gap between slots, and relays that dawdle are left (33aa509), for 5 minutes | 0 | 20 | 241 |
| Links that lose packets are kept (9832281) | 0 | 20 | 208 |
| d174cdd, on a quiet day: 1.8% withheld, but 22% from one hub | 0 | 20 | 248 |
| [A shorter queue for turns](turns.md#a-queue-that-drew-everybody-in), a planner that leaves slow hubs, one pacer, and a gap of 13 ms (62e382f9): 1.0%, and 13% from one hub | 0 | 20 | 125 |

In the third row, hubs on starved hosts rationed, and the planner took that for a lack of lanes.

The last two rows differ in their hosts too, so they do not show what the changes gained, and none was run by itself on 400 nodes.

## What the machines allow

A program that only echoes 300 bytes over TCP ran beside the run of d174cdd. From edges to hubs its round trip was 2.1 ms at p50, 21 at p99 and 53 at p99.9. To the worst hub it was 9 and 82 ms.
A commit makes two such trips, to its hub and to the bucket, on top of about 82 ms at p99 for the wait and the overlapping puts. So a p99 of 100 leaves no room for one busy host among the 20 with lanes.
Hot volumes' p99 at the till was 104-136 ms for two thirds of them, and 177 or more for the rest. On a quarter of that layout, with the echo at 1.7 and 6.9 ms, the same build had a p99 of 98, and 218 on contended volumes.

## The gap between slots

A commit waits for its slot to leave, and each slot is a paid write. 948b6f3 aims at 42 commits a slot, with a gap of 7 to 14 ms. On 400 nodes the p50 of ordinary
volumes went from 74.6 to 73 and 71.9 ms, and commits for a write from 40.5 to 39.1.

On one machine, three runs each of 948b6f3 and release 0.2, in turns:

| | p99 | p99.9 |
|---|---|---|
| `--scale 0.25 --tail`, 0.2 | 96.0, 94.8, 81.6 | 447, 459, 94 |
| The same, 948b6f3 | 85.9, 86.7, 86.3 | 103, 101, 106 |
| `--scale 1`, 0.2 | 90.5, 86.1, 86.1 | 162, 100, 95 |
| The same, 948b6f3 | 115.8, 122.2, 90.9 | 154, 581, 123 |

With the slow tail, 0.2's two bad runs moved shards while they were timed. Its third did not, and beat every new run. So the gain is steadiness only.
At `--scale 1` the new build is worse in all three runs. The worst of them waited least for its host, so the host was not to blame.

The cause was the limit on what a slot carries, then 512 KiB. A busy lane's large batch did not fit, so the next slot waited for it, and meanwhile gathered a batch
that was larger still. 62e382f carries 1 MiB and aims at 39 commits a slot. Three more runs each, in turns with 0.2:

| | p99 | p99.9 | commits a write |
|---|---|---|---|
| `--scale 0.25 --tail`, 0.2 | 92-95 | 448-489 | |
| The same, 62e382f | 84.2, 84.6, 84.6 | 93, 122, 107 | 37 |
| `--scale 1`, 0.2 | 85.7, 91.6, 84.2 | | 63 |
| The same, 62e382f | 3,967, 86.5, 83.3 | 9,429, 121, 96 | 53 |

In the first run at `--scale 1`, 510 sales failed. It waited longest for its host, and nothing else is known of its cause.

## A relay that dawdles

One run had a few failures in most seconds with no fault at all, after waits of 15-22 s. A node asks for no turn while its relay is late, and a relay that kept
sending without catching up was never left. That cause was inferred, and not traced. Since 33aa509 such a relay is left, and the three runs at the peak after it had no failure.

## Failing machines

When a tenth of the machines were cut off, with two lanes among them, healthy nodes had a p99 of 2.5-3.8 s for 8 s, and 6 sales failed. The second takeover came after 4 s.
Bucket reads rose from 200 to 7,000 a second, and stayed there for 7 s after the network healed. Shorter first turns and a calmer planner followed. The next run had
a p99 of 2.1 s and no failure on healthy nodes, but no lane was on its failing hubs, so it does not show what those changes gained.

With 62e382f9 and two lanes among the machines that were cut off, one sale failed on healthy nodes. A few waited until the network healed, for up to 11.2 s, and the cause was not found.
Reads peaked at 4,700 a second twice: 4 s after the cut began, and at the healing. On a quarter of that layout (145577d3), with one lane cut off, none failed and the longest wait was 1.9 s.

## The small layout

| build, with hubs capped at 160 Mbit/s | lanes | failed in 30 s | p99 of all but the contended |
|---|---|---|---|
| Release 0.2's engine | 6 | 23% | |
| d41cbd1 | 16 | 20 | 2.1 s |
| With a calmer planner and paced puts | 9 | 3,360 | 3.4 s |
| 9832281 | 7 | 382 | 7.5 s |
| The same planner with `--min-lanes 16`, and the shorter queue for turns; two runs | 16 | 7,183; 27,396 | infinite |
| [A learned capacity](planning.md#a-learned-capacity-and-shunned-hubs) (36103820), with the changes of 9d754654 | 16 | 0, and 68 in the warm-up | 124 ms |
| fc6e5746 | 16 | 0, and 882 in the warm-up | 224 ms |
| 8854d63, which [stops carrying sooner](fewer-mechanisms.md) and judges hubs by round trips | 16 | 0, and 9 in the warm-up | 630 ms |
| On other machines, for 20 s: 8854d63 without the change to carrying (8485050) | 13 | 0, and none in the warm-up | 874 ms |
| Then, on the same machines, 8854d63 again | 16 | 0, and 3 in the warm-up | 390 ms |

With `--min-lanes 16` the lanes were there, but the shards were dealt unevenly: three hubs sent 21-25 MB/s, and the median one 4. The first guess was that followers had left
their relays. Counting bytes by kind showed that they had not.

The run of fc6e5746 had busier hosts than the one before: 1.3% withheld against 0.8%, and a generator that was 6.7 ms late against 3.3. It also had the new pacer and shaper.
Which of those made it worse was not separated.

After the run at 630 ms we suspected 8485050, and ran the pair. It does not bear that out, and it does not show a gain either: in the run without the change, a host withheld 34% from one edge, and
the planner shunned three hubs although none was idle. Over five runs on 16 or 13 lanes, the p99 rose with the CPU that the hosts withheld: 124, 224, 390, 630 and 874 ms at
0.8, 1.3, 1.4, 1.6 and 2.2%. The builds differ too, so a regression since 36103820 is not ruled out.

After five idle minutes with 16 lanes, and then the peak within 20 s, e672a46 had 3 failed sales and a second with a p99 of 1.25 s.

## Twice the peak

9832281 saved 77,112 commits a second of 119,239, and fell from 93,000 to 69,000 within 30 s. The hosts withheld 14%. One machine was lost, so 3,812 volumes were unchecked.
The edges' median CPU was 1.54 busy and 0.36 withheld, of 2 cores. Their links to sequencers were late, and 263 detours were logged. An edge received 18 MB/s
where it had received 5, and the bucket was read 12,300 times a second where it had been read 190. So **a shortage of CPU at the edges still makes more work**:
admission watches the lanes' links, and not the edges' processors. `--scale 4` was not run, as this had already failed.
