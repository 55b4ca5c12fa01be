# Where a node's memory was

## The problem

With `--cache-size 1GiB --feed-window 64MiB` a node should stay within 1,600 MiB. `fencepost bench --scenario
stalled --scale 0.25` showed 2,207 MiB on the worst node.

## How we looked

A throwaway allocator recorded a backtrace for each MiB allocated, and printed the live ones beside the resident
size. We suspected the stalled subscribers, the disk cache and merges. On a sequencer with 200 subscribers, feeds'
buffers had about 20 MiB and the disk cache 8. Live memory was 850 to 900 MiB, within the cache and the window.

The excess was on sequencers, and came in the first seconds, while the volumes were loaded. The lane held the
burst twice over, since it kept one flush's commits until the next. Its copy of young segments filled the unused
page cache meanwhile. The allocator then kept all of that for a minute, beside the pages that came next.

## What each step gave

Three nodes on an 8-core VM, with 14,000 volumes and 6,000 subscribers (`--scale 1 --rate 0.03`), so every cache
is full. One run each. The peak is the kernel's, over the whole run, loading included.

| build | peak | in the timed part |
|---|---|---|
| Freed memory goes back near the limit | 2,626 MiB | 1,678 |
| The young copy makes room for the lane's commits, a large flush is forgotten at once, and an eighth of the cache is left for gaps | 1,822 | 1,638 |
| At most 40 chunks in flight, and young segments read through all nodes, not only the sequencer | 1,514 | 1,514 |

A short purge delay would also return the burst, but buffers would pay for a first touch again and again, which is
the largest cost of a cold node on these VMs. So the delay stays, and a thread purges only near the limit.

On a 32-core VM with eight nodes, the worst node had 1,429 MiB at `--scale 0.25` before the last step, and 1,411
after it. With 14,000 volumes (`--scale 1 --rate 0.1`) it had 1,489.

## An export

An export straight after an import held 1,039 MiB. The commit was not compacted yet, and on that path decoded blocks
filled their cache. They now stay packed.

After 3 million commits an export still had 550 MiB resident, with 130 live. One run each on 8 cores, or four for the default:

| change | peak |
|---|---|
| none | 533-577 MiB |
| a purge after 1 s | 506 |
| requests of at most 512 KiB | 543 |
| half the reads in flight and half the threads, at three quarters of the speed | 465 |
| no transparent huge pages | 448 |
| **mimalloc built without its large pages**, two runs | 341-382 |

A purge cannot help, as the memory is not free: each thread holds a page of 4 MiB for each size from 84 to 512 KiB. Without those pages,
anything over 64 KiB is rounded up to a multiple of that. So the cache of blocks counts the rounded size, and a young
slice is 252 KiB. At the peak it took 0.265-0.277 CPU seconds for 1,000 commits in four short runs, against 0.262 in one without.
One of the four, on a host that withheld CPU, failed 1.7% of its sales. We did not find out why.

## What is not bounded by the sum

Pages do not make room for a lane's commits, so a burst on a node whose page cache is full can add up to 192 MiB
(512 in the runs above) for each lane, and the segments being made of them. Requests in flight have limits of their own, which add up to
more than the fixed part. Neither case was measured.
