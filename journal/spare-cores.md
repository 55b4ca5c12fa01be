# Late feeds get only spare cores

**This design is not in the product,** which has [a pace](late-feeds-pace.md) instead. Its last form showed no gain in the stampede at the peak, and left late feeds silent for longer than 0.6.
It also had the node close slow subscribers in frames: `slow_subscribers_in_frames_are_all_served` failed in seven runs of seven, which we did not trace.
[The patch](patches/spare-cores.patch) applies to e5940b4c, and has the change to heartbeats too. The bounded queue stays, and has not run the stampede by itself.

## The problem

When 6,000 subscribers return at the peak, sales wait for seconds. A study by a model traced that to the wait for a core: in the first second, some 60 threads of the nodes stood in the run queues, and each loop waited longer than it ran.
0.6 sent backlogs from threads at nice 10. Many of those together weigh as much as several ordinary ones, and they also did flushes and cache misses, so they could not be lowered further.

A prototype ran whole connections under `SCHED_IDLE`, and took the p99 on eight cores from 5.3 s to 0.16 s. Nice 19 reached 0.8 s.

## Why the prototype could not stay

An idle thread has a weight of 3 against 1,024. On a full machine it may stand still for a second, at any instruction, and a process cannot raise it again without a privilege. A feed's task takes these on its way:

| lock | who else needs it |
|---|---|
| A replica's state, for each item | every commit and read of that volume |
| The caches of blocks and slices, and the table of flights | cache misses |
| A young chunk that is being read | misses in the same chunk |
| The queue of fetches, and a link's questions | misses, and commits |
| A connection's budgets | all requests |
| Tokio's queues and timers, whenever it wakes a task | everything |

The prototype also demoted a connection's current feeds with its late ones.

## The design

There are two tools, in `bucket/src/`. Long SQL can use the second as it is, by `Host::pace`.

- **Work without locks runs in the idle class** (`spare.rs`). That is the unpacking of a late feed's blocks. An ordinary thread hands each job over and delivers its result, so the idle thread wakes no task.
  Such reads have a priority of their own, `Spare`, and so flights of their own: no miss, warming or merge joins one. A reserve thread does overdue jobs, if need be a second time, for up to a quarter of its time.
- **All other work takes turns** (`turns.rs`). It runs at ordinary priority, a few milliseconds at a time. For each millisecond an idle thread is woken, and if the system has not run it within 0.5 ms, all turns pause for 8 ms.
  That paces the reads, the sending on every face, and the decoding of rows. So the system says when a core is free, and no thread with a lock is ever demoted.

Each tool has half as many cores as the node's pool has threads, which follows a cgroup's quota. A feed is late from when a cursor leaves the window until it is at the head again.
Late reads have at most 16 MiB in flight, and merges no longer wait for them. The wait for a turn no longer counts towards the 60 s after which a read ends its feed.

An idle thread still allocates. The node's allocator keeps its free blocks by thread, and mimalloc's usual paths take no lock. Its rare ones, such as reserving an arena, and the kernel's lock on the address space are left, and we did not measure them.

## The profile

On two nodes with cores to spare, catching up on 1.66 million events took about 3.4 CPU seconds on the pool and 1.2 on idle threads. That is 2 µs for each event that is sent, spread over encoding, copying and counting, with no function above 3%.
So sending, and not unpacking, is what has to be paced.

## What failed

The first form gave a turn whenever an idle thread had run at all, and only to a feed's reads, by an estimate of their sending. `--scenario stampede --no-restart --scale 1 --warmup 20 --seconds 5` on 32 quiet cores of an AMD EPYC:

| | p99 while catching up | level after | the pools' threads that ran, and that waited |
|---|---|---|---|
| 0.6 | failed | 14.7; 14.1; 15.1 s | 8, and 14; the background's 7 to 10, and 17 to 25 |
| The first form | 8.2; 9.0; 6.5 s | 11.3; 12.4; 10.6 s | 11, and 14 |

We had guessed that idle threads would hardly run on a full machine. The 128 of them waited nearly all the time, and still got 3 to 5 cores, and each empty job let loose milliseconds of other work.
That an idle thread has run says little. That it has run *at once* does. And a sender with a shelf full of commits needs no further read, so it must be paced itself.

The second form had the probe, and paced the senders. But a read paid after its end, for its sending too, and reads could ask for 4 ms at once against a sender's 1.
These are single runs, with `--warmup 15 --seconds 4 --behind 40`, which were stopped about 70 s after the subscribers' return:

| the probe's limit; the pause | the worst second's p99 | the p99 from the sixth second on | level |
|---|---|---|---|
| 0.5 ms; 8 ms | 1,900 ms | 85 to 116 ms | not by then |
| 0.15 ms; 8 ms | 487 | 77 to 84 | not by then |
| 0.5 ms; 25 ms | 394 | 76 to 84 | not by then |
| 0.15 ms; 25 ms | 411 | 76 to 83 | not by then |

Sales were safe, but the pools used five more cores than usual while little was sent. As we read it, reads took most turns, and the crowded shelf threw their commits away.
The first seconds' burst came from reads that had not paid yet. So a read now pays first and only for itself, reads ask for 1 ms at once, and a sender for up to 4.

## A heartbeat that came by chance

`subscribers_catch_up_although_their_node_is_always_late` then took 60 s against its limit of 40, and 18 to 42 s on six other seeds. We guessed at the cap on reads, but the time went after the subscribers had caught up.
A feed counted as current only if no new commit was waiting at the very moment of its tick. It now first delivers what has just come, and then looks again.

## Measurements of the present form

On the same 32 cores, 0.6 and 970036e8 ran `--scale 1 --warmup 30 --seconds 15` in turn. No sale failed, and no answer was wrong. That commit has all other changes of 0.7 so far too.

| | p99, ms | the nodes' CPU for a commit, µs |
|---|---|---|
| 0.6 | 89.3; 82.0; 87.4 | 208; 189; 209 |
| 970036e8 | 88.1; 84.8; 83.8 | 212; 203; 196 |

**The stampede misses its targets.** It ran once, with `--no-restart --scale 1 --warmup 20 --seconds 5`, while the host withheld more CPU than in any other run. It was stopped about 55 s after the subscribers' return, so it has no audit and no time until level.
Each second's p99 rose to 6 s within 27 s, and then to 24 s. In three seconds, over 1% of sales failed. We did not record on which volumes.
In the fourteenth second the pools ran 10.5 threads while 11 waited, and the idle threads ran 4. So this form lets too much through, where the second let too little be sent.
We cannot say that it is better than 0.6 there: that failed 21,190 to 59,992 sales, but its backlog was gone after 16 to 19 s.

Our guess is that a read costs far more than the 0.3 ms that it pays, and that much is still read in vain. The next things to try are to charge reads by their measured time, to make them wait for a crowded shelf, and the pause of 25 ms.

## What is left

An independent test, by a model, ran the second form on a node with two cores of a machine that stayed full, at 200 sales a second. Of 2,000 feeds from LSN 0, the median got one batch and then nothing for 93 s. 600 feeds caught up in 39 s, against 14 s in 0.6.
No sale failed, and their p99 was 0.33 s against 0.97. The floor is simply less than such a crowd needs to stay level. A floor that grows with the wait has not been tried.
In one run of the present form, on a less busy machine, 787 of the 2,000 got through their backlog in 70 s, against 738 in 0.6. The longest silence was 36 s, against 10, and the sales' p99 0.22 s.

Nothing has run under a cgroup's quota. The pages that a late feed loads for its events, and snapshots of rows, are not paced by their own cost.
