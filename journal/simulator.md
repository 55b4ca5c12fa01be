# The simulator

## The problem

The models check the design, and tests on real processes see only a few interleavings a minute. The
code itself needed millions of them, with pauses of minutes, and each failure had to be repeatable.

## Decisions

**The real engine, at its seams.** The engine takes tasks, clocks and randomness from `Host`, and
I/O from `Bucket`, `Network` and `DiskCache`. The simulator replaces those four and nothing else.
Driving only the pure sequencer would have been cheaper, but 10 of its 12 entries in
[bugs-found.md](bugs-found.md) lay wholly in the code around it. `turmoil` was not tried: it stands
in for sockets, below a seam that we already had.

**A scheduler of our own, on Tokio's paused clock.** Tokio's queue runs tasks in the order of
waking, which never tries the other order. Its `watch` channel also wakes receivers in a random
order that only an unstable option can seed. About 100 lines keep the ready tasks in a sorted set
and draw the next from the seed. A test runs 40 seeds three times each and compares the traces.

**Few kinds of fault in each run.** A third of the seeds draw just two kinds, and the tuning is
drawn too, so that shards move and segments merge within seconds.

**Errors are violations too.** A healed cluster may not answer `unavailable`, and a sound bucket is
never `damaged`. Every bug that a seed found showed as such an error or as a stale heartbeat. None
was a lost or wrong commit.

## What a run reaches

Counted over seeds 21,000 to 35,999. A seed costs about 60 ms of CPU.

| event | times | share of seeds |
|---|---|---|
| a lane is taken | 91,826 | 100% |
| a flush | 276,247 | 96% |
| a step of a merge | 247,141 | 71% |
| a transaction is chained in a turn | 154,274 | 48% |
| a link goes through the bucket | 18,771 | 44% |
| shards are given to another lane | 13,966 | 36% |
| a lane is handed over | 5,500 | 20% |
| a streamed upload is committed | 6,674 | 16% |
| a read meets retention | 7,614 | 6% |
| a pause of minutes | 279 | 2% |

It does not reach overload, since its loads are small, nor limits on bandwidth or CPU. Tasks switch
only where they wait, so a race between two locks within one poll is left to the process tests.

## Planted faults

All 21 are caught, at 6968d6b. The seed is the lowest that failed when the run stopped.

| fault | seed | how it showed |
|---|---|---|
| acknowledge-out-of-order | 26 | `damaged` |
| take-any-412-for-our-own-put | 17 | an acknowledged LSN is past the head |
| delete-the-ending-fence | 25 | a delivered LSN is past the head |
| claim-without-confirming-the-walk | 679 | an LSN that a client had seen is past the head |
| trust-a-404-for-a-segment | 0 | `damaged` |
| serve-a-stale-head | 35 | checker: `Fresh` |
| do-not-wait-the-lease-out | 346 | checker: `Fresh` |
| skip-at-the-windows-edge | 0 | checker: `Feed` |
| heartbeat-overtakes-commits | 2 | checker: `Fresh` |
| apply-a-retry-twice | 4 | checker: `Once` |
| refuse-a-resend-at-once | 690 | checker: `Refused` |
| report-a-conflict-before-its-cause-is-durable | 0 | checker: `Justified` |
| report-an-unknown-outcome-as-refused | 97 | checker: `Refused` |
| accept-a-provisional-base-of-another-tenure | 16 | checker: `Serializable` |
| accept-a-chained-commit-out-of-place | 16 | checker: `Serializable` |
| leave-reads-out-of-the-conflict-check | 0 | checker: `Serializable` |
| keep-cached-pages-that-were-cut-off | 5 | checker: `Serializable` |
| raise-the-floor-after-a-failed-flush | 156 | `damaged` |
| adopt-an-old-gift | 11 | a healed cluster does not answer |
| sweep-segments-that-can-still-be-published | 9 | `damaged` |
| let-retention-pass-a-cursor | 0 | a named consumer gets `expired` |

The first simulator missed three of them in 1,500 seeds, by when it had passed 10,000 seeds with
no wrong commit. So a clean run had meant less than it seemed to. What was added:

| missed | why | added |
|---|---|---|
| do-not-wait-the-lease-out | A stale head shows only for some 100 ms, and only if the old sequencer is alive. | A client that asks every node right after its commit, and a fault that isolates a sequencer while its reads come late. |
| refuse-a-resend-at-once | The transaction's next attempt conflicted with the stray copy, and hid it. | Clients that give up when told to run again. |
| raise-the-floor-after-a-failed-flush | Every outage hit slots too, which ended the lane first. | Outages of one folder, and longer ones. The first 4,000 seeds with these found a real bug. |

The causes in that table are by reasoning: the additions were made together.

## A wrong guess

The test of the bounded patch chain first demanded that ten times the patches cost at most twice
the bytes. The cost is not even monotonic: 15, 96, 45 and 25 KB after 300, 3,300, 12,300 and 42,300
small patches. The bound is one block for each segment, and young segments are fetched in chunks.
With default tuning, one page patched 3,000 times with 1,000 random bytes cost 2.8 MB to read cold,
which is about its whole chain. The test now uses small blocks, a fixed limit, and a control with
one huge block that must exceed it.

A second test holds the bound at default tuning: four times the patches may cost twice the bytes, by the
larger of two reads. It failed with 110 KB against 247 KB. That was put down to the cost's sawtooth over the
LSNs, and the test was changed to take the largest of sixteen. An independent reader found this less strict,
since it raises the short history's cost too.

The failure was real. A read fetched the last block of the page's chain from every earlier segment, up to
32 KiB where the page has 4. Now a chain that spans blocks gives its last commit a new block, which starts
with the fold. That stores at most one more page for a chain of over 32 KiB.

| the two-read test, seeds 0 to 39 | after 3,000 patches | after 12,000 | highest ratio | seeds over 2 |
|---|---|---|---|---|
| before | 101-213 KiB | 155-379 KiB | 2.95 | 3 |
| after | 90-144 KiB | 101-161 KiB | 1.74 | 0 |

The test has its two reads and their timing back, and runs again with sixteen.

## The long run

Seeds 0 to 100,049 ran on the engine of `78138e5`, in 29 parts on 4-core VMs, with no failure. The run before
it, on `eaceafc`, had one, which is in [bugs-found.md](bugs-found.md).
