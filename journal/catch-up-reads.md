# How catch-up reads are shared

## The problem

After a restart, 6,000 subscribers want the last minute of 14,000 volumes. That minute lies in about
ten segments of each shard, so reading each block alone would be some 150,000 requests. The target is
6,000.

## Options

`targets chain`, an example of `fencepost-history`: eight cold nodes in one process, requests of
20-80 ms, no commits meanwhile. One run each, on a busy 32-core machine.

| design | scale | store reads | read | time |
|---|---|---|---|---|
| Each node reads 4 MiB chunks for itself | 0.25 | 10,145 | 9.1 GiB | 4.3 s |
| | 1 | 44,669 | 35 GiB | 9.2 s |
| Through the shard's sequencer, first version (`a27b9d9`) | 0.25 | 10,671 | 17 GiB | 106 s |
| **Through the shard's sequencer** | 0.25 | 854 | 1.3 GiB | 1.1 s |
| | 1 | 1,833 | 4.0 GiB | 5.2 s |

The sequencer reads each chunk once and hands out compressed ranges. The asker decodes them, so the
sequencer only copies. Live reads of young segments go the same way, and usually find what the
sequencer has just written.

## What failed

The first version's 106 s looked like a cache that thrashed, since decoded blocks pushed chunks out. We
gave young objects a cache of their own, and it still took 88 s. The real cause was a deadlock. A
question held one of its node's turns at the bucket, and the answer needed one of the other node's.
Every node was both asker and answerer, so all waited out the timeout and then read for themselves.
Questions now have their own queue (`ded1248`), and a test floods two nodes with each other's.

Reads used to run to the end after their callers had timed out, so under overload the queue only grew.
They now stop with their last caller.

An export was not read ahead through real nodes, though it was in the example. Clients keep many reads
in flight, which arrive out of order. With that allowed for, an export of 2 GiB went from 125 to
255 MiB/s, and the node's peak from 971 to 407 MiB.

## The limit

The sequencer's copy must hold what the crowd wants: about 20 KB for each commit/s that its lanes
carry, for one minute of the log, and several times that if nodes also warm their pages. It gets half
of history's cache, and borrows what page images leave unused. Past that, each lost slice of 256 KiB is a request of its own. Warming all
volumes twice took 1,281 reads at scale 0.25, in a copy of 384 MiB, and 109,819 at scale 1, where it
does not.

The example has eight sequencers. `fencepost bench --scale 0.25 --scenario stampede --apart` had one,
on a machine so busy that commits were failing before the subscribers left. It made 496,000 reads and
never caught up. No answer was wrong. Spreading the answering of a lane's shards over several nodes
would multiply the room and spare the sequencer. That is not built.

At `--scale 0.1`, where one sequencer's copy is large enough, 600 subscribers caught up in 7.4 s with
105 reads. Commit p99 rose from 102 ms to 4.6 s meanwhile. The machine had a load of 90 and the
generator itself ran 630 ms late, so that run does not show how much of the rise is the nodes' own.

## On real nodes

`fencepost bench --scenario stampede`: eight nodes, all killed and restarted empty, on a shared 32-core
machine. One run for each row. No answer was wrong in any that finished.

| build | scale | return after | load | caught up | reads a subscriber | commit p99, usual and during |
|---|---|---|---|---|---|---|
| before | 0.25 | 0 s | 150 | stopped after 20 s with almost no commits | | failing before the restart too |
| `95faea8` | 0.25 | 0 s | 11-41 | 9.4 s | 9.1 | 96 ms; 53,348 commits failed |
| `95faea8` | 0.25 | 15 s | 60-77 | 11.4 s | 0.49 | 2.3 s; 4.3 s |
| `aed3d4b` | 0.1 | 0 s | 41 | 4.4 s | 6.6 | 93 ms; 5.3 s |
| `95faea8` | 0.1 | 10 s | 30 | 5.4 s | 0.42 | 96 ms; 126 ms |
| `95faea8` | 0.1 | 10 s | 19 | 5.0 s | 0.38 | 95 ms; 148 ms |
| with a pace (`79a0b8a`) | 0.1 | 10 s | 21 | 5.2 s | 0.45 | 120 ms; 178 ms |

The first row's machine was far busier, so it does not show how much the changes gained. They were made
together, from reading the code:

- A node made one call for each block, mostly on a new connection. Ranges now leave together.
- A live read gave up on a busy sequencer after 400 ms and added to the load by reading the bucket. It
  now waits while the sequencer is heard.
- The copy of young segments borrows memory. A larger fixed share would have left too little for pages.
- Busy volumes no longer wait to be warmed behind thousands of small ones.

Subscribers are not what delays commits after a restart. With none connected, the same seconds have the
same delays and about as many reads: nothing commits until the lane is taken, and then every writer
misses its pages. In a profile at scale 0.1, a fifth of the nodes' time was the kernel zeroing new memory.
The target for p99 is missed in every row, and the one for reads when the writers are cold too.

We guessed that a backlog takes the serving threads from commits, and paced each node to 250,000 archived
commits a second. It changed nothing that one run could show, and was removed. With warm writers the rise
is in the first two seconds, when 29% of the nodes' time is zeroing new memory.

## A cheaper cold node

In a profile of the stampede, most of history's time was on the serving threads. Each miss asked the sequencer
for the commits to its pages and decoded its own blocks, while a warming of the same volume waited in a queue.
Now a miss starts the warming and waits for it, as do later ones. Large reads keep blocks packed, and paint their
rows onto the pages, newest first, on a background thread (`10d6a79`).

On an 8-core VM at `--scale 0.1`, one run each:

| | before | after |
|---|---|---|
| stampede on 4 nodes: refused commits | 865 | 0 |
| `--warmup 0`, p99 over 45 s | 578 ms | 96 ms |
| `--move-hot 10`, p99 | 664 ms | 700 ms, with the readers below |

A moving hot set gained nothing. Each move brings 640 MB of pages into eight nodes, and the largest entry in
its profile is the kernel zeroing new memory.

**A pace, after all.** With warm writers, returning subscribers raised commit p99 4.1 times on that VM. The pace
that failed earlier was too high to bind. One that starts at 64,000 commits a second and follows the lateness of
the node's timers brought that to 1.9 and 1.6 in two runs, and lengthened the catch-up from 3.2 to 3.9 s. Its
slow start held back a lone replay too, so a lone feed is exempt.

**Who reads young segments.** We built both: the shard's sequencer (`a7438c2`), and a node drawn for each shard
from all that may carry lanes. One run each:

| | sequencer | drawn node |
|---|---|---|
| `--warmup 0` on 6 nodes of one thread, p99 over 10 s; 8 cores | 2,052 ms | 302 ms |
| `--warmup 0` on 8 nodes, p99 over 45 s; 8 cores | 96 ms | 174 ms |
| stampede at 0.25 on 32 cores: time; reads each; p99 | 8.1 s; 4.5; 2,302 ms | 8.1 s; 4.4; 2,904 ms |
| the same with `--settle 12` | 6.8 s; 0.70; 470 ms | 5.6 s; 0.25; 96 ms |
| store reads a second in the 10 s after the warm-up | 18 | 41 to 44 |

The 470 ms came in the last second, after six with a p99 of 95 to 97, and was probably shards moving. So the
drawn node wins clearly only where a sequencer has no thread or memory to spare. It pays by reading from the
bucket what the sequencer has just written.

With cold writers the targets for reads and p99 stay out of reach. Nothing commits for about a second while the
lanes are taken, and the first second alone has 1,700 to 2,100 reads, of a budget of 1,500. Five seconds later
volumes are warmed a second time, probably as clients go back from the first node that answered to their own.

## A cold cluster at the full peak

`--scenario stampede --scale 1` kills all 8 nodes at 60,000 commits a second. One run of each step, on 32 cores:

| build | what happened |
|---|---|
| `ab6afb7` | Commits fell to 15,000 a second, and to none after 50 s. The nodes held 25,000 connections to the store, and 62% of the machine was the kernel looking for a free port. |
| 384 ranged reads at once; a session holds starts back while 256 wait for pages (`46633bc`) | Full rate again 11 s after the kill. But clients had tried several nodes, so each cache was full of volumes that it no longer served. That ended warming and lending, and the subscribers' return halved the rate. |
| Idle volumes make room for warming; the pace starts at 24,000 (`9c07119`) | No commit was refused for the first 110 s of the catch-up. It never ended, though, and after 150 s the rate fell again, for a cause that I did not find. |

The lower pace was my mistake. A node's feeds get 39,000 new commits a second, so at 24,000 they only fall further behind. It is 64,000 again,
and with that (`e801aff`) they caught up in 44 s, with 4.4 reads each and a commit p99 of 108 ms against 90.

## Scans and lone reads

An export's peak was 1,024 MiB with the default cache. A small cache of their own for scanned rows left
it at 1,146 MiB, and neither fewer threads nor the allocator's settings brought it under 860. The cause
was that an upload not yet compacted was read at live priority, whoever asked. With that fixed the peak
was 497 and 515 MiB, and with an eighth of the block cache for scans instead of a fifth, 419 and 414 MiB.

A feed crossed an upload at 4 MiB a round trip. With uploads read ahead, a replay of a 2 GiB load and a
million commits ran at 110,000 commits/s, and at 423,000 after the load.

One cold read misses three times in a segment, and two misses made a crowd. So it fetched whole chunks:
2.8 MB after 3,000 patches of 1,000 bytes. A crowd now takes five misses on a chunk, or 128 on the node.
In the simulator the read costs 150 to 233 KB after 3,000 patches, and 152 to 229 KB after 12,000.

## The full peak again

With siblings and five threads, on 32 cores, one run each. The host was about an eighth slower than for the runs above.

| design | return after | caught up | reads each | commit p99 |
|---|---|---|---|---|
| in order of arrival | 12 s | 52 s | 3.7 | 143 ms |
| in rounds over the shards, and reading into the window (`22ac1ca`) | 14 s | 41 s | 3.2 | 2,769 |
| the same | 20 s | 46 s | 3.0 | 235 |
| the same, and a lost chunk is read again after 5 s; a busy machine | 20 s | 101 s | 65 | infinite |
| in order of arrival again (`cc769d1`), with the two changes below | 20 s | 53 s | 2.9 | 658 |

Rounds were meant to make all nodes want each segment at one time. They saved no reads, and were removed. A log of every
request showed why: 10,000 of 18,000 were single slices of chunks that the writers' warming had read, and the cache had lost,
before any subscriber came. The merges' usual reads are another 3,200.

A read used to end where the window had started before its wait for the pace. By then the window had moved on, and the feed queued again.
It now ends a quarter of the way into the window as it is after the wait.

**The time cannot be met on this machine.** In a profile an event of the backlog costs about 7 µs in nodes and the store, and 3.5 µs in the
generator. So 25 million take some 260 CPU seconds, or 17 cores for 15 s, beside a peak that leaves 8. The high p99s are of the five contended pages,
which fall behind first when threads wait for a core.

**A collapse, and its cause.** The fourth row lost three quarters of its rate, as one earlier run had lost half. The contended pages were 15 s behind when
the first calls timed out, and within four seconds store reads rose from 200 to 2,800 a second. A timeout made a client take its node for
failed, and move all its volumes to nodes where they were cold. That made more calls time out. This is read from the timeline and
the code, and the run was not repeated on a busy machine. Now a node that has just acknowledged a commit loses only the one shard, and the
pace falls to 8,000 when timers are 25 ms late (`e73d8d7`).

With four threads, on a host that gave a usual p99 of 101 ms, it was worse: 77 s, 5.2 reads each and a p99 of 8.6 s. So the lower pace does
not protect commits when the whole machine is short of cores.
