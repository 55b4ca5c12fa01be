# An independent check of cursors and feeds

A model that had written none of them tried [cursors by shard](cursors-by-shard.md), [quiet volumes](quiet-volumes.md), [the pace of late feeds](late-feeds-pace.md), [scouts](scouts.md), [the planner's moves](bugs/lanes-stay-on-starved-hubs.md) and [the fixes to log buckets](check-of-log-buckets.md).
It used the real programs as separate processes, at fa57f144, and read the code for leads. The first runs were of a development build, and the others of a release build.
The machine had a load of 50 to 200 on 32 cores. So nodes were nearly always late, the times are rough, and most figures are from one run.

**No feed skipped a commit or a new volume, no cursor went back, and in a running cluster retention passed none.** But the pace starves small reads, and feeds of quiet volumes depend on those.

[Its scripts](patches/check-of-cursors-and-feeds.patch) are kept as a patch.

## Finds, worst first

| | what was done | what happened |
|---|---|---|
| 1 | A feed of 2,000 volumes with one commit each caught up on a late node, while 20 subscribers replayed busy volumes there. | **It got 161 commits in 40 s,** and each of the others 62,000. Alone it takes 2.2 s. A feed has 8 turns at once, and each waits for a whole round of others' turns of up to 2,048 commits. Beside 600 late subscribers and 40 that kept reconnecting, two feeds of 300 volumes were not level after 240 s. |
| 2 | A feed of 30,000 quiet volumes was current, at 500 sales a second. Then 20 subscribers replayed for 40 s. | **Its lag grew by a second each second,** to 38 s, on a node that used under half a core. Waking a volume seems to wait in the same queue. Without quiet volumes the lag stayed under 0.1 s. With no replay, a late node alone gave lags of up to 18 s at 2,000 sales a second. |
| 3 | A log bucket was emptied. The next was emptied as soon as `log-buckets` exited with 0, a second later. | **The lane was `damaged`.** The command had shown three as `whole`, and added that a lane "has yet to move there". The manual warns of this, but the exit code does not. |
| 4 | `backup` was paused for 30 s after it had read the consumers, under a retention of 2 s. | **The recovered consumer got `expired`.** Its cursors were near 100, and history began at 374. `backup` and `recover` had exited with 0. It needs no spills. |
| 5 | Four hubs ran two lanes, at 2,400 sales a second. One lane's hub at a time shared 0.08 cores with three busy loops, for 20 s. | **In 8 spells of 10 the lane stayed throughout,** beside two idle hubs, and 68,834 sales failed. The manual says about three seconds. [Only one of four hubs can be shunned](#why-lanes-stayed-on-starved-hubs). |
| 6 | `fencepost consumers` listed four consumers of 108,000 volumes, on nodes of 4 GiB. | It failed for lack of memory. The list has room for about 390,000 cursors there, so it cannot show a consumer of a million. |

Finds [1 and 2](bugs/small-reads-queue-behind-large.md), [3](bugs/log-buckets-succeeds-too-soon.md), [4](bugs/stalled-backup-expires-a-consumer.md) and [6](bugs/large-consumers-cannot-be-listed.md) have since been fixed. Find 5 is a known issue.

Smaller ones:

- A subscriber that lacked a few dozen commits waited up to 87 s for the first, behind 300 replays, and 138 s under a quota with pauses. That is the queue of find 1.
- A volume keeps its place among the awake until it is level. With 8 places, 24 busy volumes and a reader that could not keep up, 71 of 124 volumes got nothing in 90 s. Without quiet volumes all had been served by then. By default there are 8,192 places.
- A node of 0.6 that was killed stays listed when 0.7 starts on its disk, so `upgrade --finish` needs `--gone`.

Finds 1 and 2 spoke against turning quiet volumes on for smaller feeds. Nothing was found against turning spills on for all.

## The records

Three nodes ran with `--many-volumes` of 3 to 100. Writers made, wrote, forked, deleted and recreated 800 to 2,100 volumes. A consumer, three workers, feeds over HTTP, saves by hand, paged listings and a backup ran beside them.
Nodes were killed, stopped, paused, cut off from the bucket and emptied. The bucket was down, hung, lost answers or carried out puts late, also for consumers' objects alone. Consumers were killed, stopped and frozen.

The checker held all that was delivered, every read of cursors and every listing against what writers and savers had been told. It read the commits after saved cursors, and compared the cursors of a recovered cluster.

| run | faults | commits | events | result |
|---|---|---|---|---|
| A retention of 2 s | 14 | 19,781 | 39,589 | held |
| The same, with one node that lacked the option | 26 | 31,346 | 63,369 | held |
| From the real 0.6 to 0.7, back, up again, and `--finish`; then faults | 6 | 17,933 | 53,928 | held |
| The same with that retention | 11 | 21,046 | 42,481 | held |
| Rows from snapshots, to lone sinks and workers, twice, once with that retention | | 11,843 rows | | Each row was in one file, and none was missed. |
| `tests/independent`, with spills, quiet volumes, scouts, SQL and that retention | | | | All 78 checks passed. |
| `tests/independent --log-buckets`, on MinIO | 16 | 11,181 | 64,811 | All 31 checks passed. |

**The checkers can fail.** A consumer was moved on behind its back, and another was removed. That gave commits that were never delivered, cursors that went back, and cursors that retention had passed.
A deleted Parquet file, and a changed price in the model of the scouts' test, were caught too. No fault was planted for the checks of listings and of gaps under the pace.

Two of the tester's own checks were wrong, by its own judgement. Only the second has had [another reader](bugs/stalled-backup-expires-a-consumer.md#a-recovery-could-lack-a-cursor-from-just-before-its-time):

- The first two records expected `follow` without a consumer to bring commits from before its start. It now starts before the first commit.
- A check asked each recovery for every cursor that was saved before its time, and failed five times in 53 recoveries. The two that were measured lacked one save, made 27 and 47 ms before. A round reads the consumers before it takes its time, and the manual promises only commits. The check was left as it is.

## What else held

- With default settings, consumers and workers of the command and of Python went from 98,000 to 106,000 volumes and through kills, and got all 16,000 commits.
  A run to 200,000 from the first commits was too slow to judge: each of six feeds got 200 to 500 volumes a second, and four were still behind at its end.
- These gave the same with and without the option: a damaged and mended shard, 30 volumes in trouble, an erasure that waits for a consumer, `diverged` after a recovery, deleted and recreated volumes, `sink --once`, and workers that start at the heads.
- A missing or corrupt spill is `damaged`, and retention drops none of that consumer's commits. The backup keeps its copy, which mends it. Removing the consumer deletes its spills.
- 53 recoveries passed `verify` while spills were replaced, and two backups with `--keep 2s` were killed and paused.
- No late subscriber got a gap, with or without a quota of half a core. Sales beside them had a p99 of 0.11 to 0.26 s while no node was paused.
- No lane flapped, and none moved while all hubs were starved. In a fresh cluster a starved hub lost its lane after 6, 6 and 9 s. Once it kept it for all 60 s. No sale failed in those four runs.
- Sixteen scripts of the check of log buckets ran again, and thirteen passed. One wipes buckets although it is now told to keep them, and one shows the documented refusal while the main bucket is down. The third led to find 3.
  A sequencer that was only paused during `--salvage --gone` or `--main --gone` lost nothing.
- `bench --scenario lose-log --scale 0.03` ran six times without an error. The one that was lost is still unexplained.

## Scouts

With scouts, 294 answers of cold shops equalled a local SQLite's, and so did the shops' contents. Of those, 66 came while nodes and the bucket failed. The batches had triggers, failing constraints, savepoints and new tables.
The table has the range of three rounds. Only its last row's two sides ran at the same time.

| | without | with |
|---|---|---|
| One cold shop of 600,000 items: the median | 1.8-2.0 s | 0.4-0.6 s |
| 16 of them at once: the median | 2.1-2.9 s | 2.0-3.4 s |
| Their CPU; reads | 2.1-3.8 s; 810-960 | 4.0-4.9 s; 1,140-1,240 |
| 48 shops of 30,000 items at once: the median | 1.0-1.2 s | 1.3-1.5 s |

So scouts may be the default. A crowd of cold shops on full cores gains nothing, and pays about a fifth in time, and 60 to 100 MiB on each node.

## Not tried

A million volumes, an idle machine, the peak, more than four hubs, tokens and TLS, Kafka and web hooks beside these faults, and scouts on a node of 1 GiB.
Spills were tried only on the stand-in. The pace was not compared with 0.6, whose one run ended early.

## Why lanes stayed on starved hubs

This is from the logs of find 5 and from `sequencer/src/plan/hubs.rs`. It describes the code before [the fix](bugs/lanes-stay-on-few-starved-hubs.md).

With three to five hubs, only one can be shunned. Another gets that place only when the first is pardoned.

- That comes about 20 s after the first one's own spell: 10 s until its lateness has faded, and then ten looks. That fits spells 2 and 5.
- No hub is pardoned twice in 600 looks. One was shunned a second time in spell 6, and no lane moved in the four spells after it.

In spell 1 the list was empty, and the hub was shunned only when its spell was over. It ran the planner itself. That is unexplained, and so is the lane that stayed for 60 s in a fresh cluster.
