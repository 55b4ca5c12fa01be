# The stampede: who refuses, and what is left

`fencepost bench --scenario stampede --scale 1` should be level in 8 s, with no sale refused, none waiting over 5 s, and 3 reads a subscriber. **It still misses all four.**
No sale is refused as `overloaded` now, but sales of hot volumes run out of time.

Later work found [why sales failed](bugs/backlog-fails-its-sales.md), and took in both commits that are left out below.

## Causes, and what was changed

| found | how we knew | change |
|---|---|---|
| The node that was up first got every client. They went back over 13 s, and each volume was loaded again. | Of four nodes, one loaded 3,201 chunks and the others about 1,550. | Once all nodes have failed, calls wait for a probe. When a spare serves it, it asks the first node again (`client/src/retries.rs`). |
| The client took a cold node for an overloaded one, and shed its whole backlog. | At a quarter of the peak, 78,000 refusals came within four seconds, as sales were recovering. | A queue may grow for 20 s after an outage (`client/src/starts.rs`). To excuse only a rising rate left 35,000 to 270,000 refusals. |
| Each node read a hot volume's first misses alone. | 3,000 lone reads, and 9,300 reads of uploads. | Two misses at once load a volume of few chunks. That left 1,150 and 4,200. |
| A chunk searched each recent commit once for each of its pages. | A profile. | Each list leaps to the other's next page. |
| Loads waited for the flush of the inherited log, which waited a second after the takeover. | Their question took 1.1 to 1.6 s. | That flush starts when it is awaited. Large loads still wait 0.6 s. |
| Feeds that were behind shared the pool with sessions. | Warm nodes saved 128,000 sales a second, and 43,000 to 53,000 once subscribers came. | A backlog is sent from the background threads, so the kernel puts sales first and no signal is needed. |
| The client decoded, hashed, queued and copied each event. | A profile. | It decodes an event once, as it is read. |

The queue of fetches may also have 256 MiB in flight, up from 128, and checkpoints wait behind it. Apart from the counts above, **no change's gain is isolated**.

The generator changed too. It dropped sales as `not_sent` past 250,000 unanswered ones, which is 4.2 s of the peak. It now offers up to a million, and kills all nodes at once.
That is harder on the nodes, but a backlog over 250,000 used to count as failures. So these counts of failed sales cannot be compared with earlier ones.

## Measurements

32 quiet cores of an AMD EPYC, release builds with timers added to the loads, one run for each row. No answer was wrong.

| 6e03f52d | level, s | failed | largest backlog | p99.9 on ordinary volumes, s | reads a subscriber |
|---|---|---|---|---|---|
| `--scale 1` | 21.6 | 62,252 | 549,000 | 20.8 | 6.7 |
| also `--warmup 20 --seconds 2 --behind 30` | 11.6 | 2,292 | 376,000 | 11.7 | 3.9 |
| also `--connection-each` | 13.3 | 21,925 | 430,000 | 16.2 | 4.9 |
| 1,500 shops in SQL, with subscribers of rows, 60 s behind | 19.3 | 0 | 21,000 | 6.4 | 41 |

Nearly all of those failures were starts that the client had not sent by their deadline. A hot volume has 24 places in the client's line, which is seconds long,
so it probably gets little until the other volumes' backlog is gone. Ordering that line by age gained nothing in one pair at `--scale 0.3` on 8 cores, where no sale failed either way:
hot volumes' p99.9 was 7.3 s in both, and level took 7.5 and 8.3 s. The planner also handed a lane over every 3 s. With the full history, 12,500 reads were of slices that the readers' copies had lost.
In SQL the target is 15 s. There 35,000 reads of pages went to the bucket alone, probably for the old states that rows are decoded from.

Six earlier runs had the second row's options, the old generator, a draft of the client's rule, and the first, fourth and last changes above.

| variant | level, s | `not_sent` | `overloaded` | reads |
|---|---|---|---|---|
| none | 13.8 | 219,841 | 270,271 | 5.4 |
| A: the early flush, twice the misses in flight, and one start at a time on a quiet volume | 12.3 | 188,219 | 35,528 | 5.0 |
| A, large volumes first, and more starts sent ahead | 11.4 | 141,938 | 71,256 | 5.3 |
| A with the usual window, large volumes first, and twice the starts of a shard | 11.4 | 170,256 | 41,495 | 8.4 |
| A, large volumes first, and `--settle 10` | 5.6 | 125,027 | 0 | 0.9 |
| A with four times the misses, no siblings and 8 threads | 11.8 | 173,820 | 70,646 | 8.9 |

One start at a time cut attempts from 1.23 to 1.18 a sale, but drained no faster. Large volumes first did not shorten the hot volumes' backlog. Neither was kept.
In the two rows with over 8 reads, nodes read 20,000 more small ranges for themselves, so more in flight is no cure.

## The roofline

Lanes run 2.5 to 4.3 s after the kill, of which about 1.7 s is the old processes' exit and the new ones' start. Loading 21 GB of replicas then takes about 130 CPU seconds with 50 s of history.
In a profile at a quarter of the peak, a third of that is clearing new memory, a quarter decoding, and the rest is flat: sockets, copies and tasks.
Clearing costs 1.0 s a GB where the virtual machine's host must supply the memory, and 0.04 where it need not.

By estimate, 8 s of sales need 100 CPU seconds, the least decoding of the full history 60, and 24 million events with their checks 65.
That is 7 s of all 32 cores after the takeover. So 8 s is out of reach while the generator shares the machine, and 5 s needs loads at twice their speed or more.

## Not built

- **The log's blocks as they lie.** Clients would decompress what nodes do now, on the same machine, which saves an estimated 20 CPU seconds of 225. It would also make the stored format part of the clients' contract,
  and the index does not say which blocks hold shifts or large commits.
- **Loading only the pages that sales ask for.** The 13 sales that wait for a replica touch nearly all of its 16 blocks.
- **One node decodes a volume, and its siblings copy it.** That would save an estimated 30 to 50 CPU seconds, and is the next thing to try. A copy must then wait for its source's load without holding a connection.
- **Fewer mechanisms.** The read budgets keep one volume's export from delaying another's, and the cap on listings keeps a lost lane from delaying other shards. The fetch queue does neither, so both stay.

## Volumes that outgrow memory

0.4 and a build with the first changes ran side by side on four cores each, once, at `--nodes 2 --pages 512` with caches of 256 MiB, at a load of 100.
At `--scale 0.04` with a disk, p99 was 88 and 90 ms, at 398 and 402 µs a commit, and the two nodes' peak memory rose from 964 to 1,197 MiB.
At `--scale 0.02` without one, 0.4 failed 1,424 sales at 928 µs, and the new build none at 855.

## Why hot volumes ran out of time

We found two causes in the client, by reading. 2df8fc3e changes both. **It is not in the release**, since no run showed a gain, and it had had neither a review nor the fault tests.

- A start that has waited for 11 s ends its try, and the next try joins the queue's end. So a longer backlog fails its oldest sales. In that commit it keeps its place, unless its node is mute or the client has left that node.
- Starts of a full shard are set aside in one queue, where a hot volume gets one window for each pass. In that commit each shard has a line for busy volumes and one for the others, and they take turns.

One pair ran side by side on four cores each, at `--scale 0.2 --nodes 2 --warmup 12 --seconds 2 --behind 30`. Hot volumes' p99.9 fell from 7.8 to 7.0 s, and level from 9.2 to 8.3 s, but reads rose from 4.8 to 6.1.
That is within the noise, and no sale failed in either. **The change has not run at `--scale 1`.**

Three of the changes above were also switched off singly, in pairs at `--scale 0.18 --nodes 4 --warmup 10 --seconds 2 --behind 15` on a busy machine. The same build's backlog lasted from 12 to 29 s, so these decide nothing.

| with; without | the backlog's end, s | reads a subscriber | failed |
|---|---|---|---|
| Two misses load a volume | 12.3; 12.2 | 6.3; 5.1 | 0; 0 |
| The same again | 29.1; 22.0 | 7.2; 6.0 | 19; 0 |
| The early flush | 15.3; 12.3 | 3.7; 3.7 | 0; 0 |
| Checkpoints wait | 16.5; 30.1 | 4.4; 6.7 | 0; 0 |

## The backlog after an outage

With the bucket away for 30 s at `--scale 0.25`, 334,000 sales wait in the generator. They drain at about 35,000 a second, against 15,000 new ones. So a usual p99 after 3 s would mean failing them.
Late in the outage the nodes use 0.14 cores, and the generator 0.5.

About 52,000 sales fail after the bucket is back. With 3cb9a66b, which also starts the oldest sale first, 31,000 did, but the backlog drained a little more slowly. That is one run each, at loads of 45 and 67. It too was left out.
