# One task for a link, and a stamp for the proposer

## Links

Each end of a link had a reader, a writer on a task of its own, and a timer for every frame. The node's end had five locks. Now one task on the loop reads and writes, a frame gets a timer only if the socket is full, and the state has one lock.

- Messages still pass through a Tokio queue, since SQL threads send too, and dropping it is how a lane closes a link. In a dense profile, the own functions of links and transport took 0.8% of the nodes' time, and the sequencer's 1.8%.
- Watching a link from a second task was not built. Aborting a task takes effect later, so a report could have put a closed link back among the routes.
- A link through the bucket stays on the pool, as reading it makes requests.

This step was not timed by itself.

## The stamp

A proposer keeps its proposal, and the sequencer sends back only the head. The first try, 6dc0b518, was undone because `peak::power_loss` missed its p99 after the fault.

That tail is not the stamp's. The four seconds that are judged are those in which tills return to the nodes that lost power. Those have no pages, so their first sales on the contended volume wait for 140 ms to 1.1 s of warming. In both traced runs the slow second was the one of those fetches. That is near 1% of the sales, so the figure jumps with the schedule: 95 to 106 ms on seven seeds, and 174 on one. **Any change of the engine can still make that test fail.**

The stamp's gain was measured only [together with other changes](group-commit.md#what-a-slot-carries).
