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

- **A node that is cut off says so.** When a peer or a sequencer falls silent, it tries the bucket. If that is lost too, and most of up to 15 peers do not answer, it refuses new SQL at once.
  The price is that a client which knows only that node gets an error after 3 s, and no longer rides out a cut of up to 8 s. A bucket that fails for all is still waited for.
- **A node that comes back forgets which homes have failed it.** It had run the next request of each such shop itself, on a cache that was behind.
- **The search for an id has a live read's priority.**
- **A writer's first miss brings all of a shop of up to 4 MiB.** It took three misses in series to decide that.
- **Only a hot shop has a standby.** A backlog made ordinary shops count as busy, so that a second node fetched each, and some then moved again, in the middle of the cut. Hot now means 25 commits a second as a mean over 5 s.
- **A standby leaves a new sequencer's first seat to the home.** Its declined request made it the first to ask, so a takeover could move a shop whose home was healthy.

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
