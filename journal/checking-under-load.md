# Checking every answer at the peak, with a lean generator

A five-minute run has 18 million commits and 100 million feed events, and the generator shares 32
cores with the nodes and the store.

## The checker keeps hashes, and replays afterwards

| option | cost | verdict |
|---|---|---|
| Replay the feed during the run | 8 GB of pages in the generator, and answers held until the feed reaches their LSNs | Not built: it spends the cores that are being measured. |
| Keep each commit's bytes, replay afterwards | About 740 bytes a commit, so 13 GB | Not built. |
| Keep hashes, and read the history back afterwards | Below | Kept. |

Reading the history back also proves that it survived the run's faults and compaction, and a replay
holds only one volume at a time. A subscriber keeps a cursor and a sum of its events' hashes. The audit
keeps the running sums of the true history, so any range of a feed is checked by one subtraction.

Measured in a release build, on one thread of a busy machine, with 18 million commits that read 5
pages and patched 3:

| step | cost | in a run at the peak |
|---|---|---|
| record a commit, without hashing its pages | 351 ns, 64 bytes | 1.2 GB, and a third more for retries |
| check a feed event | 86 ns | 0.03 cores |
| audit a commit, timed on 900,000 of them | 7.1 µs | 130 core-seconds, after the timed part |

What it gives up: a wrong hash says which pages and which LSN, not which bytes. A conflict on a
provisional base is checked for being final, not for its cause, since a lapsed turn is a cause that
clients cannot see. The checksum chain is computed by the same code as in the nodes; the conflict rule
is restated.

## One thread for each connection

The first generator ran on one work-stealing runtime (`1c4ee83`). Its profile was 44% kernel, nearly
all socket writes and wake-ups, and about 2% page hashes. We had expected the hashes to matter.

These are single runs of `--scale 0.25 --nodes 2`, which loads each connection as the peak does on 8
nodes, at load averages of 60 to 90.

| generator | CPU seconds for each 1,000 commits | cores at the peak, by extension |
|---|---|---|
| one shared runtime | 0.103 | 6.2 |
| a runtime for each thread, writers and subscribers together | 0.086 | 5.2 |
| the same, writers and subscribers apart | 0.074 | 4.4 |

Lightly loaded connections batch less and cost more: 0.20-0.25 on the shared runtime at `--scale 0.1`
on 8 nodes.

Sharing threads between writers and subscribers (`48b0839`) was also wrong. In a stampede, subscribers
kept the thread, sales started 3 s late at p99, and commit p99 seemed 59 times its usual. Apart
(`bbe6e65`), sales were 7 ms late and the ratio was 1.7. The generator's report of its own lateness is
what showed it.

Sales are started by a plain thread that sleeps 0.4 ms, as Tokio's timers round up to a millisecond.

## Bytes for each page written

We first reported the bucket's growth during the timed part. In short runs it came out negative,
because the slots that loaded the volumes were still being collected. The figure is now the whole
bucket, less the least that the loaded pages can take. That can only be too high.

## The outside check, when retention destroys the evidence

The [outside check](../tests/independent/README.md) reads each log back at the end, and retention is
set for the whole store. So a consumer at LSN 0 keeps its first eight volumes whole, and their rules stay
as strict as before. Retention works on further volumes, one opened every 3 s. A guard's cursor follows
the recorded log there, so every answer can be judged, and any `expired` past that cursor is a violation.

| first try | what happened | now |
|---|---|---|
| Late consumers chose cursors next to the oldest LSN. | They held most history back: 2 `expired` in a run, which failed as too few to judge by. | They choose anywhere. |
| The audit waited for a read at LSN 0 to expire. | It never does: the empty state needs no history. | It reads at LSN 1. |
| Ten `expired` answers counted as enough. | One trim gave 104, and the audit could supply them all with no client racing. | Two trims and a refused save must come before the audit. The clients, not the audit, wait for a pass. |

## When is a request's last byte sent?

A run on six virtual machines, with power losses and partitions, broke the limit of 10 s once: a commit
of 6.5 MB got `unavailable` 13.6 s after the recorder's last write had returned. Its node had one core,
and writing had already taken 3.8 s. The record cannot show when the body arrived.

So we sent 178 such bodies under the same load, each refused as soon as it was parsed. When the write
returned, about 3 MB were still in the sender's own buffer, and took up to 2.5 s to leave. After that the
node never needed more than 0.3 s. The recorder's clock was starting early, by up to about as long as the write took.

With at most 16 KiB unsent (`7929a42`), the same seed, load and faults gave no violation. But 2.5 s does not explain the 5 s
that the first run needs, and a node that read slowly could then have put its own clock off. So that change was taken
back, and the node was changed: it had started its 9 s only after reading and decoding the body, and now starts them when the
request arrives. The next run on virtual machines was clean, with its slowest large commit at 8.2 s. Its faults were
rebuilt from the logs, and its nodes were less overloaded, so the test of a slow body in `refusals.rs` is the firmer evidence.
