# Loading a cold node by shard

## The problem

When all nodes restarted empty at the peak, subscribers were level after 65-73 s, and 650,000 sales were refused. Nodes rebuilt about 19,000 volumes one by one, each from some twenty segments. Each block had a task, a flight and a question of its own. Three windows, a pace and a count of lone reads queued that work, and none reduced it.

In a profile at a quarter of the peak, the first nine seconds took the nodes 46 CPU seconds. Zstandard had 3 of them, and the kernel's clearing of new memory 10.

## The design

- **One queue** (`history/src/fetch/queue.rs`). Its signal is the bytes in flight. Misses go first, then reading ahead, feeds that are behind, and merges. It replaces the three windows, the count of lone reads, the pace of feeds and the budget for questions to readers.
- **A line for each shard** (`engine/src/pages/loads.rs`). A lone chunk starts at once. A shard has two loads of small volumes in flight, and further ones gather for the next. A load looks each volume up by blocks and not by pages, joins the ranges of all its volumes, and paints on the pool.
- **Small spans share a flight**, so twenty blocks cost one task and one job of decoding. That serves feeds too.
- **Feeds that wait at the same place of a volume share a turn.** Their reads then meet in the same flights, however small the cache is.
- **A young segment of up to 64 KiB comes whole with its index.** A lone miss on a quiet cluster saves a round trip.
- **A miss keeps its state readable** while it waits, and the chunk is loaded as of that state. See [the bug](bugs/slow-loads-served-no-miss.md).
- **Peers' caches are asked in one way** (`readers::ask_cache`), for pages and for blocks. The failure detector and one patience replace three timers.
- **Memory and disk make room by one rule** and to one level: the longest idle volumes leave first.

## Measurements

Old and new ran side by side on four cores each, once for each row, without link-time optimisation. **Other work kept the machine's load at 50 to 116 and took part of those cores**, so only the comparison within a row means anything. No answer was wrong. The new builds also had the changes to the commit path that had landed by then, so the gain of this work by itself is not isolated.

| `--scenario stampede` | level after, s | refused sales | bucket reads |
|---|---|---|---|
| `--scale 0.1 --nodes 4 --behind 20`: the queue and shared flights; loads had one volume each | 13.1 to 10.0 | 17,963 to 7,163 | 6,448 to 6,146 |
| the same with gathering and small segments, and the client's frames | 15.2 to 9.0 | 18,070 to 11,020 | 6,037 to 4,924 |
| the same with misses that keep their state readable, at the highest load | 16.0 to 13.8 | 39,564 to 41,071 | 8,301 to 7,813 |
| 150 shops in SQL with rows, `--nodes 3 --behind 30`, with all of the above | 16.2 to 13.3 | none | 8,655 to 7,523 |

At a tenth of the peak most reads are a fixed cost: the takeover, and one read of each young segment of 64 shards. In the third row the kernel had over half of the nodes' time in the first 8 s.

**The full peak is not measured.** In the one try, at a load of 106, sales failed long before the restart, so subscribers had missed only 3.8 million events. They were level after 17.6 s with 4.5 reads each, and no answer was wrong. That says nothing about the target of 8 s.

## Wrong guesses

- **We expected volumes to gather by themselves.** With only the queue's bound, 4,058 of 4,109 loads had one volume, because a busy node takes starts no faster than it loads. They gather only with a limit for each shard. A session also hid all but 256 of its waiting starts, and now shows 4,096. On 400 nodes a node has about one volume of each shard, so there only the cheaper single load counts.
- **A shared flight first had one outcome.** A read that had joined it for one block then failed because another block's segment had been merged away, and a commit was answered with damage. Two of 1,500 seeds showed it. Each block now has its own outcome.
- **Small segments first went into the readers' copy.** A new sequencer then found its heads there, and did not notice that the bucket had lost the segment.
- **We took the simulator's 439 refusals of 600 cold volumes for the window's fault.** With the queue 239 were left, and 147 with small segments. Each volume there needs an upload of its own, and 722 reads of a second each do not fit into 8 s on 96 connections. Clients' reads now get 160.

## Not done

- A load still asks the sequencer once for each volume. The questions leave together, but each answer has the shard's list of segments.
- Exports, and the reads that a node makes for others, still pass the older caps in `fetch/budget.rs`.
- The log's blocks are not sent as they lie. In the profiles, new memory cost a cold node far more than encoding events did.
- Clearing new memory is the largest single cost, at about 1.2 s a GB. A node at the peak touches all of its cache, much of it for copies of segments and decoded blocks that are read once.
- The queue orders fetches, not the sending of what feeds have fetched. Once the misses are served, feeds compete with the backlog of sales for the processor.
