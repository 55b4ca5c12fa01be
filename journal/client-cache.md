# Clients keep their pages, and are sent changes

## The problem

On a hot store of 300 MiB, 40 tills of release 0.1 made [1.7 sales a second](stores-benchmark.md). A sale reads about 42 pages, and learns each
number from the page before. On a busy volume the tip is never durable, and the extension kept nothing that it had read at a tip. So
every sale fetched all its pages again, one round trip each, while 39 tills waited.

A turn is serial, so the volume's rate is one over the time from one commit to the next. 800 a second leaves 1.25 ms. SQLite needs
0.15-0.25 ms of that, and each message between processes took 0.1-0.2 ms here, nearly all of it in waking a thread.

All figures are single runs of `fencepost bench --scenario stores --stores 1`, without link-time optimisation, on a virtual machine of 32 cores
at a load average of 25-100. They show which step mattered. [Performance](../docs/performance.md) has the figures of a quiet machine. Times inside a
turn come from timestamps that a scratch build wrote to one file.

## The design

A client names its cached state by LSN and checksum, and each attempt brings the commits since. The checksum is a chain over all
commits, so a name fixes every page. That made one rule enough for takeovers, imports and buckets that are put back: a name that the node does
not find is dropped. Provisional commits stay in the attempt's view, and are applied to a page only when it is read.

| option | why not |
|---|---|
| Apply provisional commits to the cache at once | It is safe, as the name would not match. But every till would be cold after a takeover. |
| A persistent map, with a version for each attempt | An update touches about 600 pages. Copying them is 2.4 MB inside the turn. Reasoned, not built. |
| Send page numbers, and fetch | That is 0.1 with a better hit rate. Each sale changes the pages that the next one needs. |
| A message for each write | A turn brings about 1,800 writes. They are packed into one field for each commit. |

## What each step gained

| step | flat out | what the timestamps said |
|---|---|---|
| The cache alone (f15f152), with nodes that [warm themselves](warming.md) | 200-230/s | After 18 s a sale still missed 3 pages, at 0.35-0.45 ms each. |
| Fetch the whole volume behind the sales; the till's thread runs its own connection (6a03253) | 473-490/s | No misses after 8 s. The turn was held 0.54 ms, and handing it on took 1.45. 13.5 GB in 40 tills. |
| Fetch only the trees that are read at random (792b4f8) | the same | 3.1 GB in 40 tills. |
| Previews (ca57929), on 40 MiB | 450-570/s before, 666 and 731/s after | The tills then wait for the store, and hardly for the turn. |
| Updates of 2.75 MiB, not 0.75 (e0f61e7) | cold: 300/s was never reached in 10 s before, and held from 2.4 s after | See the wrong guesses. |

The two parts of the second step are one commit. By itself, running the connection on the till's thread took a miss from about 0.53 to 0.37 ms,
in two pairs of runs. It takes two of a miss's four wake-ups away.

Before previews, one hand-over within a node took, in µs: commit to node 300, next seat 130, packing 125, node to till 465, decoding and applying 375,
the sale 625. From another node it took 750 more. About 1,000 of that grew with the 220 KB of 40 unseen commits. A preview moves them to the time
in which the till waits anyway: the node sends the tip of its last grant when a till begins, and again with each grant. One worker thread in each
node, in place of four, changed nothing (468 against 448).

A notice from the sequencer to the node that is next in line would also cover the first till of each grant. It was not built: with a short queue the last
grant is only about eight commits old.

## When to fetch ahead

| rule | result |
|---|---|
| Always | 800 tills of ordinary stores would hold 40 GB for misses that cost each 1 ms in 60. Not built. |
| When misses times queued commits pass 100 ms | It began after 30 sales of a till. A slow volume has few commits queued, so the signal was weakest when it mattered. |
| When a till that misses has queued 50 ms for its turns, or is far away | Kept. |

A sale appends to the right edge of three trees, and reaches into three others at random. A miss off the right edge marks its tree, and a
task walks that tree. That is a quarter of this database. A distant till then fetches the rest, since one miss costs it 20 ms.

12 tills 20 ms away made 43 sales a second, and a lone till had a p50 of 98 ms (57a2245).

## Wrong guesses

- **That one cache would suit the page API unchanged.** With many transactions of one client on one volume, each was sent all commits since the cached state.
  A backlog then cost its length squared, and `--scale 0.25` collapsed. Only two transactions of a volume now use the cache (3d0342e).
- **That 768 KiB was ample for an update.** A new index has full pages, so each sale splits some and changes 40 KB. Forty such commits did not fit, and came as
  page numbers. The till dropped the very pages that it needed, and missed 10 to 25 in each turn. For half an hour I blamed the speed of fetching ahead, and then the
  machine's page faults. A trace of system calls, with every update exactly at the limit, gave it away.
- **That 8 tills on a store of 1-2 ms would show the hand-over.** They waited for the 14 ms between puts, so the gap that I measured was idle time.

The property test found one fault before it could be reached: a page that a view had set aside missed the changes of a later preview.

## Left

- 40 tills that each wait for a commit cannot pass 40 divided by the time of a commit, whatever the turn costs.
- Each till applies every other till's commits, so the tills' CPU grows with their number squared: 2.3 ms a sale for 40.
- A store of 2 GiB has 350 MB of such trees, and 40 tills take 15 s or more to fetch them.
