# Runs that wait for the bucket

## The problem

SQLite asks for a page from inside a statement, so a run waits for the bucket on its thread. [Cold shops so took](bugs/cold-shops-stall-warm-ones.md) the places and the threads that warm shops need.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Drop the run at each miss, fetch the page without a thread, and run again. | No thread ever waits. But a scan would take the square of its time, and a transaction that is open in a turn cannot start again. |
| A pool of its own for runs that may wait. | A run must be sorted before it starts. Every statement of an open transaction may wait, so warm ones would queue in that pool too. |
| Wait for 20 ms at most, and then start again in such a pool. | A cold request would run three times, and a crowd of them would still hold the 16 threads of a node that is short of memory. |
| **Trade the place for a berth at the first wait.** | It is one call where all waits pass, and it drops no run while berths are free. |

Each kind of run has 8 berths even while memory is short, and prefetch runs have 16. There are up to 512 while the node has memory for more threads.

A brief run that met a miss also used to send all volumes' runs to threads for ten times its length. So a crowd of cold shops made warm ones cost more. Now only a run that was too long does that.

## Figures

A debug build on four cores of a busy machine, one run each. The bucket hung for 3 s, and 0.7's warm sales waited for it.

| | the warm shop's longest sale |
|---|---|
| Beside 12 cold shops with 12 tills each | 0.22 s |
| Beside 24 cold shops, on a node of 224 MiB | 0.05 s |

## What is left

- While a kind's berths are all taken, a run that cannot start again waits in its place. With short memory, 24 such transactions on cold shops still hold up the other writers that need a thread.
- A read from the node's own disk needs a berth too, unless it is in a turn. So with short memory it can queue behind cold shops.
