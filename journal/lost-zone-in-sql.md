# A lost zone, as tills see it in SQL

## The problem

On [the worst day](worst-day.md) a zone is cut off, and its shops get new homes. No sale should fail, and none at a healthy till should wait over 3 s.

A scratch build printed the steps of each request that took over a second. It ran `--scenario worst-day` with 140 to 280 shops on six nodes, on four cores of a busy machine.
A late sale of an ordinary shop waited for these, one after another:

| step | time |
|---|---|
| The lost home is suspected, or the lost sequencer replaced. | 0.4 to 0.9 s, or 1.3 to 1.8 s |
| The new home fetches the shop. | 0.4 to 1.5 s, or more |
| It searches for the sale's id, at a low priority. | up to 1 s |
| The till has given up at 3.3 s, and tries a node in the lost zone, which says nothing. | 3.3 s, and at times twice |

The last step made the longest waits, of 6.8 s. It can also use up a till's 10 s.

## Changes

- **A node that is cut off says so.** When a peer or a sequencer falls silent, it tries the bucket. If that is lost too, and most of up to 15 [hubs](bugs/edge-behind-nat-is-cut-off.md) do not answer, it refuses new SQL at once.
  The price is that a client which knows only that node gets an error after 3 s, and no longer rides out a cut of up to 8 s. A bucket that fails for all is still waited for.
- **A node that comes back forgets which homes have failed it.** It had run the next request of each such shop itself, on a cache that was behind.
- **The search for an id has a live read's priority.**
- **A writer's first miss brings all of a shop of up to 4 MiB.** It took three misses in series to decide that.
- **Only a hot shop has a standby.** A backlog made ordinary shops count as busy, so that a second node fetched each, and some then moved again, in the middle of the cut. Hot now means 25 commits a second as a mean over 5 s.
- **A standby leaves a new sequencer's first seat to the home.** Its declined request made it the first to ask, so a takeover could move a shop whose home was healthy.

## What a healthy till waits for

With those changes, af82fe8a failed no batch at full size, and a healthy till waited for up to 4.3 s. We traced `--stores 280 --nodes 6 --interactive no --seconds 3 --warmup 10 --behind 3 --cut-for 12`, on six cores of a busy machine and without link-time optimisation.

| step | ends after the cut, s |
|---|---|
| The lost home is suspected. | 0.45 |
| The lane has a new sequencer. Nothing can be fetched before, as only that knows the segments. | 1.45 to 1.55 |
| The new home's load of the shop gets its turn. | up to 6.1 |
| The load itself | 0.2 to 0.7 later |
| For a sale that was saved just before the cut: the search for it, and its replay | 0.25, and up to 1.3 later |

**Loads waited for each other, with CPU to spare.** A load takes three or four round trips to the bucket, and only an eighth of the cache could be in flight. The day's caches are small on purpose, so that was two shops.

| build | the longest wait at a healthy till, s | the longest wait for a shop's pages, s |
|---|---|---|
| Before | 4.1; 5.4 | 2.7 in the second |
| The same with a cache of 400 MiB, to see what more in flight gains alone | 3.6 | 1.1 |
| Misses may have a thirty-second of the memory in flight, up to half of the cache, and [replays read the present](bugs/replay-reads-the-past-page-by-page.md) | 3.3; 2.5 | 1.1; 0.7 |
| The same with later commits, and the six cores mostly to itself | 2.7; 2.4 | |

In the second row, the four last sales that we looked at were all waiting in runs that read the past. A node with the default cache has as much in flight as before.

With interactive sales under a plain `BEGIN`, that small day's hot shop was behind before the cut, with a p99 of 1.3 s. 1,945 of its sales then failed, and none of the other shops'.

Half of the 3 s goes before the takeover. To fetch in that time, nodes would need a list of segments and a choice of homes without a sequencer. We did not build that.
A request that has entered a lost node before that knows it still gets no answer. Its till gives up after 3.3 s, and until then its shop has one till fewer.

## Uneven homes

The first node to need a shop is its home, so [half of the hot shops could have one](cpu-of-an-interactive-sale.md#what-stands-in-the-way). No sequencer sees all shops, but each node knows its own.

| option | verdict |
|---|---|
| Choose the first home by load. | Nobody knows yet that the shop is hot. |
| A count of hot shops, as a new field of the question. | A second rule beside that for lateness, which could undo it, and no help from a sequencer of 0.7. |
| **Add the node's other hot shops to the lateness that it reports.** | Built. 300 commits a second count as 20%. |

A move then happens only if the home's other shops outweigh the standby's, so each makes the load more even, and goes to a warm node. In the simulator, a node first gave five shops to one standby, whose figure was 2 s old, and that passed them on: 14 moves for six shops. So it now waits 3 s before it gives the same node another.
Two shops on one node stay if all other nodes have one.
The price is that a lone shop on a starved node needs 38% of lateness, and not 8%, to move to a standby that has a hot shop of its own.

On 400 nodes, full homes had kept their shops for 8 to 20 s, and one shop went back and forth at 25, 5 and 9% of lateness. The home and the standby of a hot shop now ask every 2 s, and not every 10. The margin is 8 points, and not 4.

A node with time to spare could take the standby's place from the home's own zone, and then kept it for five minutes. Zones now count first.
