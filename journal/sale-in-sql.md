# The path of a sale in SQL

A sale cost the nodes about 2,200 µs, of which SQLite had a tenth. Over half went to the way between the socket and the proposal: HTTP and JSON, passing to the home, waking threads, and copying pages. The aim for that part was 235 µs. **It was missed:** these steps take it from about 1,130 to 790.

## How it was measured

Two builds ran side by side under one generator, on four cores each: `bench --scenario stores --sql-over-http --rows --median-mib 2 --largest-mib 16 --hot-mib 32 --stores 150 --nodes 3`, at 785 sales a second, for 11 s. They had frame pointers and no link-time optimisation. Stages are from `perf`. No answer was wrong.

**Other work kept the machine's load at 35 to 160**, and so emptied the CPU's caches between sales. One build took from 1,040 to 1,810 µs. Only figures of one pair compare, and differences under a tenth are noise. The later build also has that hour's changes to links and commits.

| nodes' µs a sale, one pair each | before | after |
|---|---|---|
| Tills at their own nodes | 1,970 | 1,510 |
| `--at-home` | 1,620 | 1,150 |
| One shop, 200 tills, flat out | 1,430, at 860 a second | 860, at 1,450 a second |

| by stage; means of two pairs under `perf` | before | after | aim |
|---|---|---|---|
| HTTP, JSON and the runner | 388 | 188 | 55 |
| Passing to the home | 90 | 66 | 5 |
| Sleeping and waking, of all the node's threads | 278 | 243 | 25 |
| SQLite and its journals | 174 | 141 | 120 |
| Pages and the session | 152 | 105 | 15 |
| The diff | 48 | 41 | 15 |

## One thread

A sale woke a writer's thread three times. Now it runs on the task that read it, under the allowance that already bounded SQL: 3 ms, no block over 128 KiB, 128 KiB of stack, and no wait. A run that is refused anything is dropped, and starts again on a pool.
That is judged by the refusal and not by the error, as SQLite reports some failed allocations as other things. Open transactions always use the pool, since they cannot start again.

- The time is the thread's own. By the wall clock, a node that is short of cores would run every sale twice.
- A row that neither loops nor allocates is stopped by the watchdog, within 0.2 s. That was a task, which a node's only thread could not have run, and is now on the thread that notices pauses.
- After such a run its volume uses the pool for 1 s, and the whole node for ten times the run's length. So long SQL takes a tenth of those threads' time at most.
- Stackful coroutines would keep the work of a long run. They were not built: one that moves to another thread invalidates the addresses of thread-local variables, which the compiler may have kept.

With small connections, it took a sale's sleeps from 7.4 to 3.1 and the kernel's time from 575 to 450 µs. The total fell by only 3% in that pair, whose cores were full.

## Small connections

A writer kept each page that it had seen twice, in SQLite's cache and for the diff. Ten shops of 2 MiB held 41 MiB, and now hold under 4. A connection is cut to 64 pages after each request, and the diff takes old pages from the replica.
A shop with three or more unsaved commits keeps its cache, and the pages that it wrote, or each read would apply all those commits.

- Keeping no page cost 27 µs more in reads than keeping 64.
- The old pages are in SQLite's journal too, and hot. But its cache may differ from the file for a freed page, and a diff against that would corrupt the volume.
- Journals take one block a page in place of four, and an account tells the node's count only each 256 KiB. With the reuse of blocks below, journals fell from 42 µs to 17.

On one node, at 760 sales a second, 2,000 shops of 1 MiB took 1,490 µs with a p99 of 91 ms, and 200 took 1,240. Rows, compaction and the kernel had the difference.
Two nodes with 2,000 each were tried twice, and never finished their cold start. In the run that was profiled, page faults were the largest cost. That needs a quiet machine.

## JSON, and the way to the home

`libsql-hrana`'s tagged types build each value twice. Plain structs, and answers written without Serde's search for escapes in names, took JSON from about 130 µs to 65. A request that starts a stream and plainly writes is now decoded only at its home, which leaves 50.

A call between nodes was an HTTP request with a proof and a card. It is now one write and one read on an upgraded connection that the asking task has to itself. The kernel has over half of what is left.
HTTP/2, or one shared connection, was not built. Two nodes exchange a few hundred calls a second, so writes would seldom merge, and a large answer would delay the sales behind it.

## The allocator

mimalloc had 245 of 1,660 µs, mostly in reading the link of a free block that had left the cache. Each thread now keeps a stack of blocks for each size up to 8 KiB (`fencepost/src/allocator.rs`). jemalloc has such stacks built in.

| CPU against mimalloc with stacks | each pair | three nodes' peak memory, against 2,485 MiB |
|---|---|---|
| mimalloc alone | 1.33, 1.10, 1.10 | not compared |
| jemalloc as it comes | 1.15, 1.12 | 1,560 |
| jemalloc with huge pages, keeping freed memory for 60 s as mimalloc does | 0.97, 1.11, 1.23, 1.32, 1.01 | 1,830 |

The first two pairs had an earlier form of the stacks, linked through their blocks. Divided by the generator's CPU in the same run, the last row is 1.01 to 1.13. So the stacks stay. If a quiet machine finds jemalloc within 3%, take it: it needs a quarter less memory, and no unsafe code of ours.

## What gained nothing, and what is left

Comparing pages in vectorised blocks of 128 bytes took as long as before: 1.2 µs for a page from memory, and 0.17 from the cache. Most of the path is like that, and is bound by misses.

Nodes with one thread for requests in place of four took 5 and 10% less, so a thread for each group of shops would not close the gap at this rate. Measure a dense load on a quiet machine before redesigning further.
